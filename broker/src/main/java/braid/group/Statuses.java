package braid.group;

import braid.catalog.Catalog;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Position;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Lag;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Skip;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.GroupProtocol.Wait;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Describes a group for its operators, all but its lag. */
final class Statuses {
    /** The lag of every stream of a group that the {@link StopRule} has stopped. */
    static final Lag STOPPED =
            new Lag(0, 0, "Stopped: it may have processed what a forced recovery or a restore has given up.");

    /** The lag of every stream of a group whose table was dropped. */
    static final Lag DROPPED = new Lag(0, 0, "Its table was dropped.");

    private Statuses() {}

    /** Adds the lag to what a coordinator has said of its group. */
    static CompletableFuture<GroupStatus> measured(GroupStatus status, LagMeter meter, Catalog catalog) {
        return status.streams().stream()
                        .anyMatch(stream ->
                                stream.lag().equals(STOPPED) || stream.lag().equals(DROPPED))
                ? CompletableFuture.completedFuture(status)
                : meter.measure(status).thenApply(measured -> withLaterStreams(measured, catalog));
    }

    static GroupStatus of(String name, GroupRecord stored, Reports reports, Catalog catalog) {
        boolean stopped = new StopRule(catalog, name).isStopped(stored);
        List<Skip> skips = Skips.inForce(stored);
        if (stored.kind() == Kind.KAFKA) {
            return new GroupStatus(
                    stored.summary(name).withStopped(stopped),
                    ofKafka(stored.kafka(), stopped, catalog).stream()
                            .map(stream -> stopped ? stream.with(STOPPED) : stream)
                            .toList(),
                    skips);
        }
        Feed feed = catalog.feed(stored.feed().id());
        // The record of a group without workers is not written when its feed gains streams.
        GroupRecord group = reports.applyTo(feed == null ? stored : stored.withSeats(stored.seatsFor(feed)));
        Lag lag = catalog.droppedTables().contains(stored.feed().id()) ? DROPPED : stopped ? STOPPED : Lag.NONE;
        List<StreamStatus> streams = new ArrayList<>();
        for (int stream = 0; stream < group.seats().size(); stream++) {
            Member holder = group.member(group.seats().get(stream).holder());
            HandOff handOff = reports.waitingAt(group, stream);
            if (handOff == null && feed != null && group.kind() == Kind.CHECKPOINTS) {
                handOff = handOffAt(feed, stream, group.seats().get(stream).position());
            }
            List<Integer> givers = handOff == null ? List.of() : reports.missingAt(group, handOff);
            streams.add(new StreamStatus(
                    group.feed().name(),
                    group.checkpoint(stream).stream(),
                    holder == null ? "" : holder.name(),
                    group.checkpoint(stream),
                    -1,
                    feed != null && stream >= feed.streams(),
                    handOff == null || givers.isEmpty()
                            ? null
                            : new Wait(handOff.stamp(), givers, catalog.dates().millisOf(handOff.stamp())),
                    lag));
        }
        return new GroupStatus(
                group.summary(name)
                        .withStopped(stopped)
                        .withTrimmedThrough(group.trimmedThroughMillis(catalog.dates())),
                streams,
                skips);
    }

    /**
     * Adds the streams that this node knows and a coordinator did not, with an unknown lag. That coordinator is cut from the catalog,
     * and without them its group would seem caught up.
     */
    private static GroupStatus withLaterStreams(GroupStatus status, Catalog catalog) {
        List<StreamStatus> streams = new ArrayList<>(status.streams());
        Cursor first = streams.isEmpty() ? null : streams.get(0).cursor();
        Feed feed = first == null ? null : catalog.feed(streams.get(0).feed());
        if (first == null || first.stream() < 0 || feed == null || feed.identity() != first.feedIdentity()) {
            return status;
        }
        Lag unknown = new Lag(0, 0, "The group's coordinator has not heard of the last resize yet.");
        for (int stream = streams.size(); stream < feed.homes().size(); stream++) {
            Cursor start = new Cursor(feed.identity(), stream, Position.START, first.recoveries());
            streams.add(new StreamStatus(feed.name(), stream, "", start, -1, stream >= feed.streams(), null, unknown));
        }
        return status.with(streams);
    }

    /** Readers over HTTP report no waits. They commit their arrival at a hand-off. */
    private static @Nullable HandOff handOffAt(Feed feed, int stream, Position checkpoint) {
        long since = feed.layoutAt(checkpoint.stamp() + 1).since();
        HandOff next = checkpoint.equals(Position.endOf(since)) ? feed.nextHandOff(stream, checkpoint) : null;
        return next != null && next.stamp() == since ? next : null;
    }

    private static List<StreamStatus> ofKafka(KafkaGroup group, boolean isStopped, Catalog catalog) {
        Comparator<KafkaPartition> order =
                Comparator.comparing(KafkaPartition::feed).thenComparingInt(KafkaPartition::stream);
        Map<KafkaPartition, String> workers = new TreeMap<>(order);
        Map<KafkaPartition, Long> offsets = new TreeMap<>(order);
        group.members().forEach(member -> member.partitions().forEach(each -> workers.put(each, member.name())));
        workers.keySet().forEach(each -> offsets.put(each, -1L));
        Set<String> remade = new HashSet<>();
        group.offsets().forEach(each -> {
            Feed feed = catalog.feed(each.feed());
            boolean madeAnew = feed != null && feed.identity() != each.identity();
            if (madeAnew) {
                remade.add(each.feed());
            }
            offsets.put(new KafkaPartition(each.feed(), each.stream()), madeAnew ? 0 : each.offset());
        });
        // A group without offsets resumes nowhere, but a stop shows only in streams.
        Map<String, Long> owedFrom = new HashMap<>();
        if (!group.offsets().isEmpty()) {
            owedFrom.putAll(owedFrom(group));
        } else if (isStopped) {
            group.begun().forEach(topic -> owedFrom.put(topic, 0L));
        }
        // librdkafka and kafkajs commit nothing for a partition that was quiet while they ran.
        for (String topic : owedFrom.keySet()) {
            Feed feed = catalog.feed(topic);
            int partitions = feed == null || !feed.prefixes().isEmpty() ? 0 : feed.kafkaPartitions();
            for (int stream = 0; stream < partitions; stream++) {
                offsets.putIfAbsent(new KafkaPartition(topic, stream), remade.contains(topic) ? 0L : -1L);
            }
        }
        List<StreamStatus> streams = new ArrayList<>();
        offsets.forEach((each, offset) -> streams.add(new StreamStatus(
                each.feed(),
                each.stream(),
                workers.getOrDefault(each, ""),
                null,
                offset,
                false,
                null,
                Lag.NONE,
                offset < 0 ? owedFrom.getOrDefault(each.feed(), 0L) : 0)));
        return streams;
    }

    /** Returns the topics whose every partition a group resumes in, each with the millisecond when it got them, or 0 if that is unknown. */
    private static Map<String, Long> owedFrom(KafkaGroup group) {
        Map<String, Long> topics = new HashMap<>();
        Set<String> committed = new HashSet<>();
        group.offsets().forEach(each -> committed.add(each.feed()));
        for (int i = 0; i < group.begun().size(); i++) {
            if (i >= group.givenAt().size()) {
                if (committed.contains(group.begun().get(i))) {
                    topics.put(group.begun().get(i), 0L);
                }
            } else if (group.givenAt().get(i) > 0) {
                topics.put(group.begun().get(i), group.givenAt().get(i));
            }
        }
        return topics;
    }
}
