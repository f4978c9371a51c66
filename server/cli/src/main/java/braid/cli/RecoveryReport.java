package braid.cli;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.flatMapping;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import braid.model.Words;
import braid.protocol.AdminProtocol.OtherSurvivor;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Stalled;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** Tells an operator what forced recoveries keep and risk. Shards with the same story share their lines. */
final class RecoveryReport {
    private static final int NOBODY = -1;

    private record Story(int survivor, List<Integer> missing, boolean certain, int other, boolean agrees) {
        static Story of(Recovered step) {
            OtherSurvivor other = step.other();
            return new Story(
                    step.survivor(),
                    step.missing(),
                    !step.time().equals(Instant.EPOCH),
                    other == null ? NOBODY : other.node(),
                    other != null && other.agrees());
        }
    }

    private RecoveryReport() {}

    static String of(List<Recovered> steps, boolean applied) {
        if (steps.isEmpty()) {
            return "No shard needs a recovery. Nothing was changed.";
        }
        StringBuilder text = new StringBuilder();
        steps.stream()
                .collect(groupingBy(Story::of, LinkedHashMap::new, toList()))
                .forEach((story, alike) -> text.append(origin(story, alike, applied))
                        .append("  ")
                        .append(risk(story, alike, applied))
                        .append('\n'));
        List<Integer> lacking = steps.stream()
                .filter(Recovered::lacksFiles)
                .map(Recovered::shard)
                .toList();
        if (!lacking.isEmpty()) {
            text.append("The survivor of ")
                    .append(Words.shards(lacking))
                    .append(
                            " is still copying, mending or checking its files. History and latest values of any age that no")
                    .append(" running node has may be lost too.\n");
        }
        List<Stalled> streams = streamsOf(steps);
        if (!streams.isEmpty()) {
            text.append("Readers of these streams get CURSOR_UNSAFE if they have read what is not kept: ")
                    .append(StatusCommand.streams(streams))
                    .append('\n');
        }
        List<Integer> empty = steps.stream()
                .filter(step -> step.shard() >= 0 && step.lastTerm() == 0)
                .map(Recovered::shard)
                .toList();
        if (!empty.isEmpty()) {
            text.append("No log is left of ")
                    .append(Words.shards(empty))
                    .append(", so the groups that were kept there are lost, whichever feeds they read.\n");
        }
        if (applied && steps.stream().anyMatch(step -> step.shard() >= 0)) {
            text.append("A group that these shards do not know may be a lost one, so it starts early or gets an error.")
                    .append(" Once all of yours are back, run 'braid group accept-new'.")
                    .append(" Kafka consumers without a group wait for that.\n");
        }
        if (steps.stream().anyMatch(step -> step.shard() >= 0)) {
            text.append("Groups that may have lost changes, a seek or a drop stop until 'braid group resume'.\n");
        }
        List<Integer> silent = steps.get(0).silent();
        if (!applied && !silent.isEmpty()) {
            text.append("No answer from ")
                    .append(Words.nodes(silent))
                    .append(
                            ". Make sure that each is stopped: one that is only cut off goes on serving a history of its own.\n");
        }
        if (!applied) {
            text.append("Nothing was changed. If a missing node can come back with its disk, start it instead.")
                    .append(" Otherwise add --force --plan ")
                    .append(SavedPlan.idOf(steps));
        }
        return text.toString();
    }

    private static String origin(Story story, List<Recovered> steps, boolean applied) {
        Instant certain = steps.stream()
                .min(comparingLong(Recovered::stamp))
                .orElseThrow()
                .time();
        return "%s %s from node %d, whose log %s.\n"
                .formatted(
                        applied ? "Recovered" : "This would recover",
                        Words.shards(steps.stream().map(Recovered::shard).toList()),
                        story.survivor,
                        story.certain
                                ? "is certain up to " + certain + (steps.size() > 1 ? " at least" : "")
                                : "has no changes that are certain");
    }

    private static String risk(Story story, List<Recovered> steps, boolean applied) {
        String missing = story.missing.isEmpty() ? "the disks that have lost data" : Words.nodes(story.missing);
        String lost = applied ? "is lost" : "would be lost";
        if (story.other == NOBODY) {
            return "There is no second log that rules out a loss. Whatever was saved later, only on %s, %s."
                    .formatted(missing, lost);
        }
        long behind = steps.stream()
                .map(Recovered::other)
                .filter(Objects::nonNull)
                .mapToLong(OtherSurvivor::entriesBehind)
                .max()
                .orElseThrow();
        String comparison = !story.agrees
                ? "may differ: node %d's log ends under an earlier leader"
                : behind == 0
                        ? "agree: node %d has the same log"
                        : "agree: node %d's log only lacks the last "
                                + (behind == 1 ? "entry" : behind + " entries at most");
        return "The two survivors %s. Without %s, nothing acknowledged %s, unless one of their disks has lost data."
                .formatted(comparison.formatted(story.other), missing, lost);
    }

    private static List<Stalled> streamsOf(List<Recovered> steps) {
        return steps.stream()
                .flatMap(step -> step.streams().stream())
                .collect(groupingBy(
                        Stalled::feed,
                        TreeMap::new,
                        flatMapping(feed -> feed.streams().stream(), toCollection(TreeSet::new))))
                .entrySet()
                .stream()
                .map(feed -> new Stalled(feed.getKey(), List.copyOf(feed.getValue())))
                .toList();
    }
}
