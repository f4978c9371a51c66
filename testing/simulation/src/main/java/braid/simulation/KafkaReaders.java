package braid.simulation;

import static braid.model.Invariants.check;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import braid.client.Start;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Position;
import braid.model.Stamps;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.Numbering;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The Kafka consumers of a run: some that come and go by themselves, and a group whose members crash. */
final class KafkaReaders implements Readers {
    private static final int LONE_CONSUMERS = 3;
    private static final long DECLARING_MICROS = 1_000_000;

    private final SimCluster cluster;
    private final Feed feed;
    private final int partitions;
    private final List<SimHost> clients;
    private final Consumer<String> log;
    private final List<SimHost> machines = new ArrayList<>();
    private final List<SimKafkaConsumer> lone = new ArrayList<>();
    private final List<SimKafkaMember> members = new ArrayList<>();
    private final KafkaTeam team;
    private CompletableFuture<?> resumption = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> acceptance =
            CompletableFuture.failedFuture(new IllegalStateException("Not asked yet"));
    private boolean settled;

    /** Keeps their machines in {@code clients}. The group must see every change if the run {@code keepsAll}. */
    KafkaReaders(SimCluster cluster, Feed feed, boolean keepsAll, List<SimHost> clients, Consumer<String> log) {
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
        team = KafkaTeam.of(cluster, feed, keepsAll);
        if (cluster.random().nextBoolean()) {
            hireTeam();
        } else {
            cluster.operatorHost
                    .loop()
                    .schedule(
                            cluster.random().nextLong(DECLARING_MICROS),
                            () -> declare(keepsAll || cluster.random().nextBoolean()));
        }
    }

    /** If the answer is lost or a refusal, the members start all the same, and are held to less. */
    private void declare(boolean atEarliest) {
        Futures.whenDone(
                cluster.operatorHost.loop(),
                cluster.operator
                        .groups()
                        .declare(team.name(), feed.name(), atEarliest ? Start.earliest() : Start.latest()),
                declared -> {
                    for (StreamStatus stream : declared.streams()) {
                        team.log().onDeclared(stream.stream(), stream.offset());
                        team.committed()[stream.stream()] = stream.offset();
                    }
                    hireTeam();
                },
                refusal -> hireTeam());
    }

    private void hireTeam() {
        IntStream.range(0, cluster.random().nextInt(1, 4)).forEach(seat -> members.add(hire()));
    }

    /**
     * Has one consumer rest. Also crashes a member, or has a consumer seek: back a little, to an edge of any partition, to
     * a time, or to any reader's cursor.
     */
    @Override
    public void disturb() {
        cluster.pick(lone).rest();
        if (!members.isEmpty() && cluster.random().nextInt(3) == 0) {
            int seat = cluster.random().nextInt(members.size());
            log.accept("crashes: " + members.get(seat).host);
            members.get(seat).host.crash();
            members.get(seat).consumers.forEach(consumer -> consumer.reading.onAbandoned());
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
        int partition = cluster.random().nextInt(partitions);
        lone.set(
                seat,
                goesBack
                        ? consumer(seat, before.partition, cluster.random().nextLong(before.offset()))
                        : consumer(seat, partition, cluster.pick(List.of(EARLIEST_TIMESTAMP, LATEST_TIMESTAMP))));
        if (cluster.history.loss() == null && cluster.random().nextBoolean()) {
            long millis = cluster.operatorHost.loop().wallMicros() / 1000
                    - cluster.random().nextLong(3_000);
            seek(
                    seat,
                    partition,
                    Bookmark.sometimes(cluster)
                            .map(bookmark -> bookmark.cursor().position())
                            .orElse(Position.endOf(Stamps.ofMillis(millis) - 1)));
        }
    }

    /** Finds an offset as {@code group seek} does. One for a position beyond the end is the end, and is not used. */
    private void seek(int seat, int partition, Position position) {
        SimKafkaConsumer present = lone.get(seat);
        Futures.whenDone(
                cluster.operatorHost.loop(),
                cluster.operator.call(FindOffset.after(feed.id(), partition, position)),
                found -> {
                    if (!settled
                            && lone.get(seat) == present
                            && cluster.history.loss() == null
                            && found.stamp() == position.stamp()) {
                        present.stop();
                        present.reading.onAbandoned();
                        lone.set(
                                seat,
                                consumer(seat, partition, Numbering.of(found).offsetAt(found.changes())));
                        lone.get(seat).reading.startsAfter(position);
                    }
                },
                refusal -> check(
                        refusal.isRetryable()
                                || (refusal.code() == ErrorCode.CURSOR_EXPIRED && cluster.trimmableWrites() > 0),
                        "A seek was refused for good",
                        refusal));
    }

    /** Starts anew the consumers that have stopped, or that a restore may have misled without anyone's knowing. */
    @Override
    public void settle() {
        settled = true;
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
        resumeIfTold();
        List<SimKafkaConsumer> ofGroup =
                members.stream().flatMap(member -> member.consumers.stream()).toList();
        long covered = ofGroup.stream().map(each -> each.partition).distinct().count();
        boolean isTeamDone = team.log().isToldIfDue()
                && (team.log().isExcused()
                        || (covered == partitions && ofGroup.stream().allMatch(this::isAtTheEnd)));
        if (isTeamDone && cluster.history.loss() != null && acceptance.isCompletedExceptionally()) {
            // Consumers without a group wait for this.
            acceptance = cluster.operator.admin().acceptNewGroups(List.of(team.name()), List.of());
        }
        return isTeamDone
                && (cluster.history.loss() == null || (acceptance.isDone() && !acceptance.isCompletedExceptionally()))
                && lone.stream().allMatch(each -> each.isStopped() || isAtTheEnd(each));
    }

    /** The operator acts only on an error that a member has reported, and only after the faults. Until then the members keep trying. */
    private void resumeIfTold() {
        if (settled && team.log().isTold() && cluster.history.loss() != null && resumption.isDone()) {
            team.log().onResuming();
            resumption = cluster.operator.groups().resume(team.name());
        }
    }

    private boolean isAtTheEnd(SimKafkaConsumer consumer) {
        return consumer.reading.isCaughtUp(cluster.feed(feed.id()), consumer.offset());
    }

    @Override
    public String toString() {
        return lone + " " + members;
    }

    private SimKafkaConsumer consumer(int seat, int partition, long offset) {
        return new SimKafkaConsumer(cluster, machines.get(seat), feed, partition, offset, write -> {});
    }

    private SimKafkaMember hire() {
        SimKafkaMember member = new SimKafkaMember(cluster, team);
        clients.add(member.host);
        return member;
    }
}
