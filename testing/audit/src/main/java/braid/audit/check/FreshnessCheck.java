package braid.audit.check;

import braid.audit.record.Event.Got;
import braid.audit.record.Event.Role;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Times each follower's deliveries from the write's acknowledgement, where the cluster was healthy around it. */
record FreshnessCheck(RecordedHistory history, Verdict verdict) {
    private static final long LIMIT_MILLIS = 1_000;
    /** Lets a client finish the timeout, and the backlog, that a fault left it with. */
    private static final long HEALTHY_BEFORE_MILLIS = 5_000;
    /** Covers the limit, and the time that the cluster takes to notice a fault that began within it. */
    private static final long HEALTHY_AFTER_MILLIS = 2_000;

    void run() {
        Map<String, Long> longestHealthy = new TreeMap<>();
        Map<String, Long> longest = new TreeMap<>();
        Map<String, Set<Long>> lateSeconds = new TreeMap<>();
        for (Got got : history.all(Got.class)) {
            long savedAt = history.acknowledgedAt(got.content().id());
            if (history.opened(got.reader()).role() != Role.FOLLOWER || savedAt == Long.MAX_VALUE) {
                continue;
            }
            long wait = got.at() - savedAt;
            longest.merge(got.reader(), wait, Math::max);
            if (history.wasHealthy(savedAt - HEALTHY_BEFORE_MILLIS, savedAt + HEALTHY_AFTER_MILLIS)) {
                longestHealthy.merge(got.reader(), wait, Math::max);
                if (!verdict.expect(Promise.FRESH, wait <= LIMIT_MILLIS, () -> wait + " ms for " + got)) {
                    lateSeconds
                            .computeIfAbsent(got.reader(), unused -> new TreeSet<>())
                            .add(savedAt / 1_000);
                }
            }
        }
        if (!longest.isEmpty()) {
            verdict.note("Longest wait in ms when healthy: " + longestHealthy);
            verdict.note("Longest wait in ms through faults: " + longest);
        }
        if (!lateSeconds.isEmpty()) {
            verdict.note("The seconds whose writes came late: " + lateSeconds);
        }
    }
}
