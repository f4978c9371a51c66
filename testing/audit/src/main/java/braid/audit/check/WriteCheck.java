package braid.audit.check;

import braid.audit.check.RecordedHistory.Log;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Clocks;
import braid.audit.record.Event.Content;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Stream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks the reference reads against what the writers sent. */
final class WriteCheck {
    /** Nodes stamp a change with the end of a tick, and move their ticks to agree. */
    private static final long TICK_SLACK_MILLIS = 1_000;

    private final RecordedHistory history;
    private final Verdict verdict;
    private final Log whole;

    WriteCheck(RecordedHistory history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        this.whole = history.log(Stream.WHOLE);
    }

    void run() {
        checkNothingElseIsSaved();
        checkCommitOrder();
        checkTimes();
        checkOneStream(Stream.Kind.STREAM);
        checkOneStream(Stream.Kind.TOPIC);
        verdict.note("%,d writes sent, %,d acknowledged, %,d saved"
                .formatted(history.sent.size(), history.acknowledged.size(), whole.size()));
    }

    private void checkNothingElseIsSaved() {
        Map<List<?>, Long> counts = new HashMap<>();
        for (int index = 0; index < whole.size(); index++) {
            Got got = whole.changes.get(index);
            Content content = got.content();
            Sent write = history.sent.get(content.id());
            verdict.expect(
                    Promise.SAVED_ONCE,
                    write != null && write.content().equals(content),
                    () -> got + " was sent as " + write);
            verdict.expect(Promise.SAVED_ONCE, whole.indexOf(content.id()) == index, () -> "saved twice: " + write);
            long count = counts.merge(List.of(content.table(), got.partition()), 1L, Long::sum);
            verdict.expect(
                    Promise.SAVED_ONCE,
                    got.sequence() == count,
                    () -> got + " is change " + count + " of its partition");
        }
    }

    /** A write commits after its writer's earlier calls, and after every write acknowledged before it was sent. */
    private void checkCommitOrder() {
        Map<List<String>, Integer> lastOfWriter = new HashMap<>();
        Map<List<String>, Sent> lastSent = new HashMap<>();
        for (Got got : whole.changes) {
            Sent write = history.sent.get(got.content().id());
            if (write == null) {
                continue;
            }
            Content content = write.content();
            Integer previous = lastOfWriter.put(List.of(content.table(), content.key(), write.writer()), content.id());
            verdict.expect(
                    Promise.KEY_ORDER,
                    previous == null || previous <= content.id(),
                    () -> write + " is saved after its writer's later call " + previous);
            Sent latest =
                    lastSent.merge(List.of(content.table(), content.key()), write, (a, b) -> a.at() > b.at() ? a : b);
            verdict.expect(
                    Promise.KEY_ORDER,
                    history.acknowledgedAt(content.id()) >= latest.at(),
                    () -> write + " was acknowledged before " + latest + ", but is saved after it");
        }
    }

    /** Nothing but a wrong clock may shift a change's time: not a fault, and not a time that a reader asks for. */
    private void checkTimes() {
        NavigableMap<Long, Clocks> settings = new TreeMap<>();
        history.all(Clocks.class).forEach(clocks -> settings.put(clocks.at(), clocks));
        for (Got got : whole.changes) {
            Sent write = history.sent.get(got.content().id());
            Acknowledged answer = history.acknowledged.get(got.content().id());
            if (write == null || answer == null || settings.floorKey(answer.at()) == null) {
                continue;
            }
            Clocks clocks = settings.floorEntry(answer.at()).getValue();
            long savedAt = clocks.at() + got.time() - clocks.time();
            long error = Math.max(write.at() - savedAt, savedAt - answer.at());
            verdict.expect(
                    Promise.TIMES,
                    error <= clocks.errorMillis() + TICK_SLACK_MILLIS,
                    () -> "off by " + error + " ms: " + got + ", under " + clocks);
        }
    }

    private void checkOneStream(Stream.Kind kind) {
        Map<Integer, Integer> copies = new HashMap<>();
        history.logs.forEach((stream, log) -> {
            if (stream.kind() == kind) {
                log.changes.forEach(got -> copies.merge(got.content().id(), 1, Integer::sum));
            }
        });
        for (Got got : whole.changes) {
            int count = copies.getOrDefault(got.content().id(), 0);
            verdict.expect(
                    Promise.ONE_STREAM,
                    count == 1,
                    () -> got.content() + " is " + count + " times in the streams of kind " + kind);
        }
    }
}
