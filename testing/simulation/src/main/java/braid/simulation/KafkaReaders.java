package braid.simulation;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;

import braid.model.Feed;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The Kafka consumers of a run: some that come and go by themselves, and perhaps a group whose members crash. */
final class KafkaReaders implements Readers {
    private static final int LONE_CONSUMERS = 3;

    private final SimCluster cluster;
    private final Feed feed;
    private final int partitions;
    private final List<SimHost> clients;
    private final Consumer<String> log;
    private final List<SimHost> machines = new ArrayList<>();
    private final List<SimKafkaConsumer> lone = new ArrayList<>();
    private final List<SimKafkaMember> members = new ArrayList<>();
    private final List<SimKafkaMember.Team> teams = new ArrayList<>();

    /** Keeps their machines in {@code clients}. A group must see every change, so it needs a run that keeps them all. */
    KafkaReaders(SimCluster cluster, Feed feed, boolean withGroup, List<SimHost> clients, Consumer<String> log) {
        this.cluster = cluster;
        this.feed = feed;
        this.partitions = feed.layouts().get(0).streams();
        this.clients = clients;
        this.log = log;
        for (int i = 0; i < LONE_CONSUMERS; i++) {
            machines.add(cluster.newHost("consumer"));
            clients.add(machines.get(i));
            lone.add(consumer(i, cluster.random().nextInt(Math.min(2, partitions)), EARLIEST_TIMESTAMP));
        }
        if (withGroup) {
            teams.add(new SimKafkaMember.Team(feed, cluster.history.team("kafka", feed.id()), new long[partitions]));
            IntStream.range(0, cluster.random().nextInt(1, 4)).forEach(seat -> members.add(hire()));
        }
    }

    /** Crashes a member, or has a consumer seek: back a little, or to the beginning of any partition. */
    @Override
    public void disturb() {
        if (!members.isEmpty() && cluster.random().nextInt(3) == 0) {
            int seat = cluster.random().nextInt(members.size());
            log.accept("crashes: " + members.get(seat).host);
            members.get(seat).host.crash();
            members.set(seat, hire());
            return;
        }
        int seat = cluster.random().nextInt(LONE_CONSUMERS);
        SimKafkaConsumer before = lone.get(seat);
        before.stop();
        before.reading.onAbandoned();
        boolean goesBack = before.offset() > 0
                && cluster.history.loss() == null
                && cluster.random().nextBoolean();
        lone.set(
                seat,
                goesBack
                        ? consumer(seat, before.partition, cluster.random().nextLong(before.offset()))
                        : consumer(seat, cluster.random().nextInt(partitions), EARLIEST_TIMESTAMP));
    }

    /** Starts anew the consumers that have stopped, or that a restore may have misled without anyone's knowing. */
    @Override
    public void settle() {
        for (int seat = 0; seat < LONE_CONSUMERS; seat++) {
            SimKafkaConsumer before = lone.get(seat);
            if (before.isStopped() || before.reading.spansARestore()) {
                before.stop();
                lone.set(seat, consumer(seat, before.partition, EARLIEST_TIMESTAMP));
            }
        }
    }

    @Override
    public boolean isCaughtUp() {
        List<SimKafkaConsumer> ofGroup =
                members.stream().flatMap(member -> member.consumers.stream()).toList();
        long covered = ofGroup.stream().map(each -> each.partition).distinct().count();
        return (members.isEmpty() || covered == partitions)
                && Stream.concat(lone.stream(), ofGroup.stream())
                        .allMatch(each ->
                                each.isStopped() || each.reading.isCaughtUp(cluster.feed(feed.id()), each.offset()));
    }

    @Override
    public String toString() {
        return lone + " " + members;
    }

    private SimKafkaConsumer consumer(int seat, int partition, long offset) {
        return new SimKafkaConsumer(cluster, machines.get(seat), feed, partition, offset, write -> {});
    }

    private SimKafkaMember hire() {
        SimKafkaMember member = new SimKafkaMember(cluster, teams.get(0));
        clients.add(member.host);
        return member;
    }
}
