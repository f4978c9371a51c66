package braid.protocol;

import braid.link.Request;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** A node's counters. Tags 250 to 254. */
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

    @Tag(252)
    public record GetTrace() implements Request<Trace> {}

    /** The sampled rounds, as {@link braid.model.StageTrace#export} gives them. */
    @Tag(253)
    public record Trace(long[] rounds) implements Message {}

    /** A name ending in {@code _total} only rises, from 0 at the node's start. */
    public record Counter(String name, long value) {}
}
