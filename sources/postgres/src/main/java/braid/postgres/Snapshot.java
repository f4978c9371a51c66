package braid.postgres;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/** Which transactions a query sees as ended: all below {@code xmin}, and those below {@code xmax} that are not running. */
record Snapshot(long xmin, long xmax, Set<Long> running) {
    /** Parses what {@code pg_current_snapshot} prints. */
    static Snapshot parse(String text) {
        String[] parts = text.split(":", -1);
        Set<Long> running = Arrays.stream(parts[2].split(",", -1))
                .filter(xid -> !xid.isEmpty())
                .map(Long::valueOf)
                .collect(Collectors.toSet());
        return new Snapshot(Long.parseLong(parts[0]), Long.parseLong(parts[1]), running);
    }

    /** Takes the lower 32 bits of a recent transaction's number, which is all that pgoutput sends. */
    boolean sees(int xid) {
        int distance = xid - (int) xmax;
        return distance < 0 && !running.contains(xmax + distance);
    }
}
