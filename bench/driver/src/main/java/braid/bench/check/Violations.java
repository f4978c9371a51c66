package braid.bench.check;

import java.util.ArrayList;
import java.util.List;

/** The reasons why a run fails. Keeps the first few, since one fault tends to be seen many times. Thread-safe. */
public final class Violations {
    private static final int KEPT = 20;

    private final List<String> first = new ArrayList<>();
    private long count;

    public synchronized void add(String message) {
        if (count++ < KEPT) {
            first.add(message);
        }
    }

    public synchronized boolean isEmpty() {
        return count == 0;
    }

    public synchronized List<String> list() {
        List<String> list = new ArrayList<>(first);
        if (count > KEPT) {
            list.add("... and " + (count - KEPT) + " more.");
        }
        return list;
    }
}
