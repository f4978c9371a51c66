package braid.audit.check;

import braid.audit.check.RecordedHistory.Log;
import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Content;
import braid.audit.record.Event.Failed;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Spared;
import braid.audit.record.Event.Stream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Checks that every write was answered, and that the answer was true. */
final class AnswerCheck {
    private static final String FORGOTTEN = "WRITER_FORGOTTEN";

    /** The same error, as librdkafka and Kafka's Java client name it. */
    private static final Pattern FORGOTTEN_PRODUCER =
            Pattern.compile("INVALID_PRODUCER_EPOCH|restored or recovered by force since this producer began");

    private final RecordedHistory history;
    private final Verdict verdict;
    private final GivenUp givenUp;
    private final Log whole;
    private final Map<String, Integer> lostByWriter = new TreeMap<>();
    private final Map<String, Long> firstToldAt = new HashMap<>();
    /** For a writer, a table and a partition, the id of its first lost write. */
    private final Map<List<?>, Integer> firstLost = new HashMap<>();

    private final Map<List<String>, Integer> partitionOfKey = new HashMap<>();
    private final Set<List<String>> sparedKeys = new HashSet<>();

    AnswerCheck(RecordedHistory history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        this.givenUp = history.givenUp;
        this.whole = history.log(Stream.WHOLE);
        if (givenUp.happened()) {
            whole.changes.forEach(got -> partitionOfKey.put(keyOf(got.content()), got.partition()));
        }
        for (Spared spared : history.all(Spared.class)) {
            whole.changes.stream()
                    .filter(got -> got.content().table().equals(spared.table())
                            && spared.partitions().contains(got.partition()))
                    .forEach(got -> sparedKeys.add(keyOf(got.content())));
        }
    }

    void run() {
        Map<Integer, Failed> failures = new HashMap<>();
        history.all(Failed.class).forEach(failed -> failures.put(failed.id(), failed));
        history.sent.forEach((id, write) -> {
            Acknowledged answer = history.acknowledged.get(id);
            Failed failed = failures.get(id);
            if (answer != null) {
                checkSaved(write, answer);
            }
            if (failed != null) {
                checkFailure(write, failed);
            } else {
                verdict.expect(Promise.NO_TROUBLE, answer != null, () -> "never answered: " + write);
            }
        });
        lostByWriter.forEach((writer, lost) -> verdict.expect(
                Promise.STAYS_LOST,
                firstToldAt.containsKey(writer),
                () -> writer + " lost " + lost + " acknowledged writes, and never got " + FORGOTTEN));
        if (givenUp.happened()) {
            history.acknowledged.values().forEach(this::checkToldBefore);
            verdict.note("Acknowledged writes that were given up: " + lostByWriter);
        }
    }

    private void checkSaved(Sent write, Acknowledged answer) {
        int index = whole.indexOf(answer.id());
        if (index < 0 && givenUp.mayHaveLost(write, answer.at()) && !isSpared(write.content())) {
            lostByWriter.merge(write.writer(), 1, Integer::sum);
            firstLost.merge(laneOf(write), answer.id(), Math::min);
        } else if (givenUp.covers(answer.at()) && !isSpared(write.content())) {
            // Its sequence number may differ, if a deposed leader had it too and that log was kept.
            verdict.expect(
                    Promise.STAYS_LOST,
                    givenUp.savedAt(whole.timeAt(index)) <= givenUp.until(),
                    () -> write + " was " + answer + ", but is saved after the loss: " + whole.changes.get(index));
        } else if (verdict.expect(Promise.SAVED_ONCE, index >= 0, () -> "lost: " + write + ", " + answer)
                && answer.sequence() != Event.UNKNOWN) {
            Got got = whole.changes.get(index);
            verdict.expect(
                    Promise.SAVED_ONCE,
                    got.partition() == answer.partition() && got.sequence() == answer.sequence(),
                    () -> answer + " is saved as " + got);
        }
    }

    /** The record does not show shards, but one partition is in one. */
    private void checkToldBefore(Acknowledged answer) {
        Sent write = history.sent.get(answer.id());
        int index = whole.indexOf(answer.id());
        if (write != null
                && index >= 0
                && givenUp.savedAt(whole.timeAt(index)) > givenUp.until()
                && firstLost.getOrDefault(laneOf(write), Integer.MAX_VALUE) < answer.id()) {
            verdict.expect(
                    Promise.STAYS_LOST,
                    firstToldAt.getOrDefault(write.writer(), Long.MAX_VALUE) <= answer.at(),
                    () -> write + " was " + answer + " on top of a lost write, before any error");
        }
    }

    private List<?> laneOf(Sent write) {
        return List.of(
                write.writer(), write.content().table(), partitionOfKey.getOrDefault(keyOf(write.content()), -1));
    }

    private boolean isSpared(Content content) {
        return sparedKeys.contains(keyOf(content));
    }

    private static List<String> keyOf(Content content) {
        return List.of(content.table(), content.key());
    }

    private void checkFailure(Sent write, Failed failed) {
        boolean forgotten = write.writer().contains(Event.KAFKA)
                ? FORGOTTEN_PRODUCER.matcher(failed.code()).find()
                : failed.code().equals(FORGOTTEN);
        if (forgotten) {
            firstToldAt.merge(write.writer(), failed.at(), Math::min);
        }
        verdict.expect(
                Promise.NO_TROUBLE,
                forgotten && givenUp.overlaps(write.at(), failed.at()),
                () -> write + " got " + failed);
    }
}
