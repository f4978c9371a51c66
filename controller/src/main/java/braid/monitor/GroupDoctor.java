package braid.monitor;

import static braid.monitor.Phrases.named;
import static braid.monitor.Phrases.shellWord;
import static braid.monitor.Phrases.time;
import static braid.protocol.MonitorProtocol.Severity.CRITICAL;
import static braid.protocol.MonitorProtocol.Severity.NOTE;
import static braid.protocol.MonitorProtocol.Severity.WARNING;
import static java.util.stream.Collectors.joining;

import braid.group.GroupProbe;
import braid.model.Stamps;
import braid.model.View;
import braid.model.Words;
import braid.monitor.GroupProgress.Stream;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Wait;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Finds why one group is behind. A stream that waits at a hand-off is never blamed, only those that it waits for. */
final class GroupDoctor {
    private static final long BEHIND_MILLIS = 30_000;

    /** A hand-off that is younger is most likely just passing. */
    private static final long HELD_MILLIS = 5_000;

    /** A stream is near expiry in the last of this many parts of the time for which its changes are kept. */
    private static final int PARTS_OF_RETENTION = 4;

    private final GroupProgress progress;
    private final String name;
    private final List<Finding> findings = new ArrayList<>();

    private GroupDoctor(GroupProgress progress) {
        this.progress = progress;
        this.name = progress.group().name();
    }

    static List<Finding> examine(GroupProgress progress, long nowMillis) {
        GroupDoctor doctor = new GroupDoctor(progress);
        if (!doctor.streams(stream -> GroupProbe.isMarkedDropped(stream.status()))
                .isEmpty()) {
            doctor.add(
                    WARNING,
                    Ailment.TABLE_DROPPED,
                    "Its table was dropped, so its workers get an error.",
                    "Run 'braid group drop %s'. Its name can then be used again.".formatted(shellWord(doctor.name)));
            return doctor.findings;
        }
        doctor.examineLag();
        doctor.examineLeftTopics();
        doctor.examineHandOffs(nowMillis);
        return doctor.findings;
    }

    static Finding inDoubt() {
        return new Finding(
                WARNING,
                Ailment.GROUPS_IN_DOUBT,
                "all groups",
                "A restore or a forced recovery may have lost groups. So new ones are stopped, and Kafka consumers without a group wait.",
                "Once 'braid group list' has all of yours, run 'braid group accept-new'.");
    }

    static Finding unmeasured() {
        return new Finding(
                WARNING, Ailment.LAG_UNKNOWN, "all groups", "Measuring them took too long.", "Ask again in a moment.");
    }

    static Finding measuredLongAgo(long groups) {
        return new Finding(
                NOTE,
                Ailment.LAG_UNKNOWN,
                "all groups",
                "There are too many to measure each one often, so the lag of %s is old."
                        .formatted(Words.count(groups, "group")),
                "Drop the groups that nobody uses. 'braid group show' measures a group at once.");
    }

    private void examineLeftTopics() {
        List<Stream> left = progress.streams().stream()
                .filter(stream -> stream.isLeft()
                        && (stream.expired()
                                || GroupProbe.isMarkedLost(stream.status())
                                || stream.lagMillis() > BEHIND_MILLIS))
                .toList();
        if (!left.isEmpty()) {
            add(
                    WARNING,
                    Ailment.GROUP_BEHIND,
                    "It has old offsets in " + nameOf(left) + ", which none of its consumers reads.",
                    "Start their consumers, or if the group no longer needs them, run '%s --delete-offsets'."
                            .formatted(kafkaTool(left)));
        }
    }

    private void examineLag() {
        List<Stream> expired = streams(Stream::expired);
        List<Stream> expiring = streams(stream ->
                stream.lagMillis() > 0 && stream.expiresInMillis() < stream.keptMillis() / PARTS_OF_RETENTION);
        List<Stream> behind = streams(
                stream -> stream.lagMillis() > BEHIND_MILLIS && stream.status().waiting() == null);
        List<Stream> lost = streams(stream -> GroupProbe.isMarkedLost(stream.status()));
        if (!lost.isEmpty()) {
            add(
                    CRITICAL,
                    Ailment.GROUP_UNSAFE,
                    "On %s it may have processed changes that a forced recovery or a restore has given up. Its %s."
                            .formatted(
                                    nameOf(lost),
                                    isKafka()
                                            ? "consumers get TOPIC_AUTHORIZATION_FAILED"
                                            : "workers get CURSOR_UNSAFE"),
                    GroupProbe.isMarkedStopped(lost.get(0).status())
                            ? "Check the group's copy, then run 'braid group resume %s', or seek to a time before the loss. Repeat any seek or drop that was lost."
                                    .formatted(shellWord(name))
                            : hasOwnCursors()
                                    ? rebuildCopy()
                                    : "Stop its workers, check the group's copy, then run '%s', or seek to a time before the loss."
                                            .formatted(seekToEarliest(lost)));
        } else if (!expired.isEmpty()) {
            add(
                    CRITICAL,
                    Ailment.GROUP_EXPIRED,
                    "Retention has removed changes of " + nameOf(expired) + " that the group had not processed."
                            + (isKafka() ? " Its consumers get TOPIC_AUTHORIZATION_FAILED." : ""),
                    hasOwnCursors()
                            ? rebuildCopy()
                            : "Stop its workers, reload the group's copy, then run '%s'. If nobody needs the group, run 'braid group drop %s'."
                                    .formatted(seekToEarliest(expired), shellWord(name)));
        } else if (!expiring.isEmpty()) {
            long left =
                    expiring.stream().mapToLong(Stream::expiresInMillis).min().orElseThrow();
            add(
                    CRITICAL,
                    Ailment.GROUP_NEAR_EXPIRY,
                    "Retention may remove changes that it has not processed "
                            + (left < 1000 ? "at any moment" : "in " + time(left)) + ". " + stateOf(expiring),
                    remedyFor(expiring)
                            + " To gain time, raise retention with 'braid cluster set' or 'braid table set'.");
        } else if (!behind.isEmpty()) {
            add(WARNING, Ailment.GROUP_BEHIND, stateOf(behind), remedyFor(behind));
        }
        String problem = streams(stream -> !stream.status().lag().problem().isEmpty()).stream()
                .map(stream -> stream.status().lag().problem())
                .findFirst()
                .orElse(progress.problem());
        if (lost.isEmpty() && expired.isEmpty() && !problem.isEmpty()) {
            add(
                    NOTE,
                    Ailment.LAG_UNKNOWN,
                    "Its lag is not fully known. " + problem,
                    "See 'braid group show " + shellWord(name) + "'.");
        }
    }

    private void examineHandOffs(long nowMillis) {
        Set<Integer> givers = new TreeSet<>();
        Wait oldest = null;
        for (Stream stream : progress.streams()) {
            Wait wait = stream.status().waiting();
            if (wait != null) {
                givers.addAll(wait.givers());
                oldest = oldest == null || wait.stamp() < oldest.stamp() ? wait : oldest;
            }
        }
        if (oldest == null) {
            return;
        }
        List<Stream> held = streams(stream -> stream.status().waiting() != null);
        List<Stream> awaited = streams(stream -> givers.contains(stream.status().stream()));
        List<Stream> culprits =
                awaited.stream().filter(giver -> !held.contains(giver)).toList();
        if (culprits.isEmpty()) {
            culprits = awaited; // They have arrived, but their workers have not finished what came before.
        }
        add(
                nowMillis - Stamps.toMillis(oldest.stamp()) < HELD_MILLIS ? NOTE : WARNING,
                Ailment.HAND_OFF_HELD,
                "The hand-off of %s holds %s until the group has processed %s up to it. %s"
                        .formatted(oldest.time(), nameOf(held), named("stream", givers), stateOf(culprits)),
                remedyFor(culprits) + " The hand-off then passes by itself.");
    }

    private static String stateOf(List<Stream> streams) {
        long changes = streams.stream()
                .mapToLong(stream -> stream.status().lag().changes())
                .sum();
        long millis = streams.stream().mapToLong(Stream::lagMillis).max().orElse(0);
        List<String> workers = workersOf(streams);
        return "On %s it is %s and %s behind, with %s."
                .formatted(
                        nameOf(streams),
                        Words.count(changes, "change"),
                        time(millis),
                        workers.isEmpty() ? "no worker" : named("worker", workers));
    }

    private String remedyFor(List<Stream> streams) {
        if (progress.group().workers().isEmpty()) {
            return "Start the group's workers, or if nobody needs it, run 'braid group drop " + shellWord(name) + "'.";
        }
        List<Stream> unread = streams.stream()
                .filter(stream -> stream.status().worker().isEmpty())
                .toList();
        if (!unread.isEmpty()) {
            boolean retired = unread.stream().anyMatch(stream -> stream.status().retired());
            return "Start a worker that takes " + nameOf(unread)
                    + (retired ? "; a retired stream must be read to its end." : ".");
        }
        return "Find what slows " + named("worker", workersOf(streams))
                + ". If it fails on one change, step over that with 'braid group skip "
                + shellWord(name)
                + (isKafka() ? " --stream N --offset OFFSET'" : " --change CURSOR'")
                + (isKafka()
                        ? ". If it is the load, add consumers, up to one for each partition. A resize does not change a topic:"
                                + " for more partitions, make another feed over the same tables with 'braid feed create'."
                        : ". If it is the load, add workers, and streams for them with 'braid feed resize'.");
    }

    private boolean hasOwnCursors() {
        return progress.group().kind() == Kind.OWN_CURSORS;
    }

    /** No seek reaches the cursors in the workers' database. */
    private String rebuildCopy() {
        return "Stop its workers, empty their copy and delete its cursors, run 'braid group drop %s', and start them again."
                .formatted(shellWord(name));
    }

    private String seekToEarliest(List<Stream> streams) {
        if (!isKafka()) {
            return "braid group seek " + shellWord(name) + " --to earliest";
        }
        return kafkaTool(streams) + " --reset-offsets --to-earliest --execute";
    }

    private String kafkaTool(List<Stream> streams) {
        String topics = streams.stream()
                .map(stream -> " --topic " + shellWord(stream.status().feed()))
                .distinct()
                .collect(joining());
        return "kafka-consumer-groups.sh --bootstrap-server HOST:PORT --group " + shellWord(name) + topics;
    }

    private boolean isKafka() {
        return progress.group().kind() == Kind.KAFKA;
    }

    private static List<String> workersOf(List<Stream> streams) {
        return streams.stream()
                .map(stream -> stream.status().worker())
                .filter(worker -> !worker.isEmpty())
                .toList();
    }

    /** Only a Kafka group can have more than one feed. */
    private static String nameOf(List<Stream> streams) {
        if (!streams.isEmpty() && streams.get(0).status().stream() == View.WHOLE_FEED) {
            return "all of '" + streams.get(0).status().feed() + "'";
        }
        Map<String, List<Integer>> byFeed = new TreeMap<>();
        streams.forEach(stream -> byFeed.computeIfAbsent(stream.status().feed(), feed -> new ArrayList<>())
                .add(stream.status().stream()));
        return Phrases.streams(byFeed);
    }

    private List<Stream> streams(Predicate<Stream> test) {
        return progress.streams().stream()
                .filter(stream -> !stream.isLeft() && test.test(stream))
                .toList();
    }

    private void add(Severity severity, Ailment ailment, String cause, String remedy) {
        findings.add(new Finding(severity, ailment, "group " + name, cause, remedy));
    }
}
