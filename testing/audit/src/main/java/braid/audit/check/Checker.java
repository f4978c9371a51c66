package braid.audit.check;

import braid.audit.record.Event;
import braid.audit.record.Event.Counters;
import braid.audit.record.Event.Flooded;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.audit.record.Event.Refused;
import braid.audit.record.Event.Tallied;
import braid.audit.record.Event.Trouble;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks a record against every promise. */
public final class Checker {
    private Checker() {}

    public static Verdict check(List<Event> events) {
        RecordedHistory history = new RecordedHistory(events);
        Verdict verdict = new Verdict();
        new WriteCheck(history, verdict).run();
        new AnswerCheck(history, verdict).run();
        new ReadCheck(history, verdict).run();
        new FreshnessCheck(history, verdict).run();
        new TakeoverCheck(history, verdict).run();
        new WorkerCheck(history, verdict).run();
        checkIdleness(history, verdict);
        checkFloods(history, verdict);
        checkErrors(history, verdict);
        return verdict;
    }

    private static void checkIdleness(RecordedHistory history, Verdict verdict) {
        Map<Integer, Counters> firstQuiet = new HashMap<>();
        for (Counters now : history.all(Counters.class)) {
            verdict.expect(Promise.IDLE, now.emptyPartitionReads() == 0, now::toString);
            Counters before = now.quiet() ? firstQuiet.putIfAbsent(now.node(), now) : null;
            if (before != null) {
                verdict.expect(
                        Promise.IDLE,
                        now.partitionReads() <= before.partitionReads(),
                        () -> "reads went on with no writes: " + before + ", then " + now);
            }
        }
    }

    private static void checkFloods(RecordedHistory history, Verdict verdict) {
        List<Flooded> floods = history.all(Flooded.class);
        if (!floods.isEmpty()) {
            verdict.note("%,d more writes in floods"
                    .formatted(floods.stream().mapToLong(Flooded::changes).sum()));
        }
        for (Tallied got : history.all(Tallied.class)) {
            verdict.expect(
                    Promise.FLOOD,
                    floods.contains(new Flooded(got.table(), got.changes(), got.digest())),
                    () -> got + " is none of " + floods);
        }
    }

    private static Promise promiseOn(Subject subject) {
        return switch (subject) {
            case ABSENCE -> Promise.ABSENCE;
            case EARLIEST -> Promise.EARLIEST;
            case EXPIRY -> Promise.EXPIRY;
            case HEAD_START -> Promise.HEAD_START;
            case OLD_LAYOUTS -> Promise.OLD_LAYOUTS;
            case RECOVERY -> Promise.RECOVERY;
            case ACCESS -> Promise.ACCESS;
            case BAD_CURSOR -> Promise.BAD_CURSOR;
            case LIMITS -> Promise.LIMITS;
            case RECORDS -> Promise.RECORDS;
            case SNAPSHOTS -> Promise.SNAPSHOTS;
            case UPGRADE -> Promise.UPGRADE;
        };
    }

    private static void checkErrors(RecordedHistory history, Verdict verdict) {
        for (Refused refusal : history.all(Refused.class)) {
            verdict.expect(
                    Promise.RETRY_HINT, refusal.retryable() && refusal.retryAfterMillis() > 0, refusal::toString);
        }
        for (Probed probed : history.all(Probed.class)) {
            verdict.expect(promiseOn(probed.subject()), probed.outcome().equals(probed.expected()), probed::toString);
        }
        history.all(Trouble.class).forEach(trouble -> verdict.expect(Promise.NO_TROUBLE, false, trouble::toString));
    }
}
