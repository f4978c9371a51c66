package braid.protocol;

import braid.link.Request;
import braid.model.TraceMark;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** A node's counters and traces. Tags 250 to 254. */
public final class StatsProtocol implements Vocabulary.Protocol {
    /** Asks the node at the other end of the link. */
    @Tag(250)
    public record GetStats() implements Request<Stats> {}

    @Tag(251)
    public record Stats(int node, List<Counter> counters) implements Message {
        /** Returns a counter's value, or throws if the node has none of this name. */
        public long get(String name) {
            return counters.stream()
                    .filter(counter -> counter.name.equals(name))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("Node " + node + " has no counter " + name))
                    .value;
        }
    }

    /** Takes a node's marks, and has it go on marking one millisecond in so many for a while, or with 0 stop. */
    @Tag(252)
    public record TakeTrace(int oneIn) implements Request<Trace> {}

    /** Has the time of the answer by the clock of the marks. */
    @Tag(253)
    public record Trace(long nowMicros, List<TraceMark> marks) implements Message {}

    /** A name ending in {@code _total} only rises, from 0 at the node's start. */
    public record Counter(String name, long value) {}
}
