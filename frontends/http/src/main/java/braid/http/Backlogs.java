package braid.http;

import java.util.LinkedHashSet;
import java.util.Set;

/** The workers whose last page on this loop could not have all that was waiting. One that is forgotten gets a page out of turn. */
final class Backlogs {
    private static final int MOST = 10_000;

    private final Set<Long> workers = new LinkedHashSet<>();

    void note(long worker) {
        if (workers.add(worker) && workers.size() > MOST) {
            workers.remove(workers.iterator().next());
        }
    }

    /** Returns whether a worker was behind, and forgets it. */
    boolean take(long worker) {
        return workers.remove(worker);
    }
}
