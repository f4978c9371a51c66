package braid.shard.time;

import braid.model.Dates.Span;
import braid.model.Stamps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Some long runs of stamps in which a shard has no change, such as a leap of the clocks leaves. They outlast retention, so
 * that a start by time can still tell that it passes over nothing. Forgetting one only makes such a start give more.
 */
public final class ChangeGaps {
    private static final long LEAST_WIDTH = Stamps.ofMillis(1_000);
    private static final int MOST = 16;

    private final List<Span> spans;

    public ChangeGaps(List<Span> saved) {
        spans = new ArrayList<>(saved);
    }

    /** Takes the stamps of two changes in a row. The further back the clocks go the wider the gap that matters, so age counts against one. */
    public void onChange(long previous, long stamp) {
        if (stamp - previous >= LEAST_WIDTH) {
            spans.add(new Span(previous, stamp - 1));
            if (spans.size() > MOST) {
                spans.remove(Collections.min(
                        spans, Comparator.comparingDouble(span -> (double) span.width() / (stamp - span.after()))));
            }
        }
    }

    /** Returns them all, with the one between the last change and a closed stamp. */
    public List<Span> through(long lastChange, long closed) {
        List<Span> all = new ArrayList<>(spans);
        if (lastChange < closed) {
            all.add(new Span(lastChange, closed));
        }
        return all;
    }

    public List<Span> toCheckpoint() {
        return List.copyOf(spans);
    }
}
