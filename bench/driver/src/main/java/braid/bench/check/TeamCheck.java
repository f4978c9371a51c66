package braid.bench.check;

import braid.bench.system.Logs;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Follows one team through every log, in the order in which its workers process changes. A delivery costs
 * one cache line. Not thread-safe: the team's lock is what puts its workers' deliveries in one order.
 */
public final class TeamCheck {
    /** The sequence number of the last change that the team's cursors cover. */
    private static final int POSITION = 0;
    /** The sum of the fingerprints up to there. */
    private static final int SUM = 1;
    /** The furthest position before any rewind; changes up to it are repeats. */
    private static final int FURTHEST = 2;
    /** The next position at which a repeat must come to a sum that an earlier pass had; 0 if none. */
    private static final int NEXT_MARK = 3;

    private static final int STRIDE = 4;

    /** The state of a team at one moment, to which it can be rewound. */
    public static final class Snapshot {
        private final long[] state;
        private final long covered;

        private Snapshot(long[] state, long covered) {
            this.state = state;
            this.covered = covered;
        }
    }

    private final String team;
    private final Logs logs;
    private final Violations violations;
    private final long[] state;
    /** By log and position: the sum that the team had when it was rewound from there. */
    private final Map<Integer, TreeMap<Long, Long>> marks = new TreeMap<>();

    private long covered;
    private long repeats;

    public TeamCheck(String team, Logs logs, Violations violations) {
        this.team = team;
        this.logs = logs;
        this.violations = violations;
        this.state = new long[logs.count() * STRIDE];
    }

    /** Checks a delivery, and returns whether the team holds this change for the first time. */
    public boolean accept(int log, long sequence, long content) {
        int at = log * STRIDE;
        if (sequence != state[at + POSITION] + 1) {
            onOutOfTurn(log, sequence);
        }
        state[at + POSITION] = sequence;
        state[at + SUM] += Fingerprints.placed(content, log, sequence);
        covered++;
        if (sequence > state[at + FURTHEST]) {
            return true;
        }
        repeats++;
        if (sequence == state[at + NEXT_MARK]) {
            passMark(log);
        }
        return false;
    }

    /** Returns how many changes the team's cursors cover. A rewind lowers it. */
    public long covered() {
        return covered;
    }

    /** Returns how many deliveries repeated a change after a rewind. */
    public long repeats() {
        return repeats;
    }

    public Snapshot snapshot() {
        return new Snapshot(state.clone(), covered);
    }

    /** From now on expects exactly the changes that came after the snapshot, with the content that they had. */
    public void rewind(Snapshot to) {
        for (int log = 0; log < logs.count(); log++) {
            int at = log * STRIDE;
            long from = state[at + POSITION];
            if (from != to.state[at + POSITION]) {
                TreeMap<Long, Long> ahead = marks.computeIfAbsent(log, key -> new TreeMap<>());
                ahead.put(from, state[at + SUM]);
                state[at + FURTHEST] = Math.max(state[at + FURTHEST], from);
                state[at + POSITION] = to.state[at + POSITION];
                state[at + SUM] = to.state[at + SUM];
                aimAtNextMark(log, ahead);
            }
        }
        covered = to.covered;
    }

    public DeliveryTally tally(int maxRanges) {
        DeliveryTally tally = DeliveryTally.empty(logs.count(), maxRanges);
        for (int log = 0; log < logs.count(); log++) {
            tally.add(log, position(log), state[log * STRIDE + SUM]);
        }
        return tally;
    }

    long position(int log) {
        return state[log * STRIDE + POSITION];
    }

    private void passMark(int log) {
        TreeMap<Long, Long> ahead = marks.getOrDefault(log, new TreeMap<>());
        if (!Long.valueOf(state[log * STRIDE + SUM]).equals(ahead.get(position(log)))) {
            violations.add("After a rewind, team %s got changes of %s, up to number %d, that differ from before."
                    .formatted(team, logs.name(log), position(log)));
        }
        aimAtNextMark(log, ahead);
    }

    private void aimAtNextMark(int log, NavigableMap<Long, Long> ahead) {
        ahead.headMap(position(log), true).clear();
        state[log * STRIDE + NEXT_MARK] = ahead.isEmpty() ? 0 : ahead.firstKey();
    }

    private void onOutOfTurn(int log, long sequence) {
        String fault = sequence > position(log) ? "lost or overtaken" : "repeated or late";
        violations.add("Team %s got change %d of %s right after change %d: one was %s."
                .formatted(team, sequence, logs.name(log), position(log), fault));
    }
}
