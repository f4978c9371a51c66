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

/** Checks that every write was answered, and that the answer was true. */
final class AnswerCheck {
    private static final String FORGOTTEN = "WRITER_FORGOTTEN";

    private final RecordedHistory history;
    private final Verdict verdict;
    private final GivenUp givenUp;
    private final Log whole;
    private final Map<String, Integer> lostByWriter = new TreeMap<>();
    private final Set<String> toldWriters = new HashSet<>();
    private final Set<List<String>> sparedKeys = new HashSet<>();

    AnswerCheck(RecordedHistory history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        this.givenUp = history.givenUp;
        this.whole = history.log(Stream.WHOLE);
        for (Spared spared : history.all(Spared.class)) {
            whole.changes.stream()
                    .filter(got -> got.content().table().equals(spared.table())
                            && spared.partitions().contains(got.partition()))
                    .forEach(got ->
                            sparedKeys.add(List.of(spared.table(), got.content().key())));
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
                !writer.startsWith(Event.LIBRARY) || toldWriters.contains(writer),
                () -> writer + " lost " + lost + " acknowledged writes, and never got " + FORGOTTEN));
        if (givenUp.happened()) {
            verdict.note("Acknowledged writes that were given up: " + lostByWriter);
        }
    }

    private void checkSaved(Sent write, Acknowledged answer) {
        int index = whole.indexOf(answer.id());
        if (index < 0 && givenUp.mayHaveLost(write, answer.at()) && !isSpared(write.content())) {
            lostByWriter.merge(write.writer(), 1, Integer::sum);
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

    private boolean isSpared(Content content) {
        return sparedKeys.contains(List.of(content.table(), content.key()));
    }

    /** Kafka's clients choose their own words for a producer that the cluster no longer knows. */
    private void checkFailure(Sent write, Failed failed) {
        boolean forgotten = failed.code().equals(FORGOTTEN);
        if (forgotten) {
            toldWriters.add(write.writer());
        }
        verdict.expect(
                Promise.NO_TROUBLE,
                givenUp.overlaps(write.at(), failed.at())
                        && (forgotten || write.writer().contains(Event.KAFKA)),
                () -> write + " got " + failed);
    }
}
