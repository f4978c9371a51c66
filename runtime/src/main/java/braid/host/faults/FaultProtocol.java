package braid.host.faults;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** Faults on request, which only a node with a {@link FaultSwitch} obeys. Tags 270 to 279. */
public final class FaultProtocol implements Vocabulary.Protocol {
    /**
     * For a while, drop all traffic with other nodes than these, and perhaps with clients.
     *
     * @param addresses those of {@code nodes}
     */
    @Tag(270)
    public record Cut(List<Integer> nodes, List<String> addresses, boolean clients, long micros, Direction direction)
            implements Request<Done> {
        public Cut(List<Integer> nodes, List<String> addresses, boolean clients, long micros) {
            this(nodes, addresses, clients, micros, Direction.BOTH);
        }
    }

    /** Which traffic a cut drops, as the node sees it. */
    public enum Direction {
        BOTH,
        IN,
        OUT
    }

    /** Makes the node's disk report no free space, or its true free space again. */
    @Tag(271)
    public record FillDisk(boolean full) implements Request<Done> {}

    /** For a while, hold back all that the node sends, as a {@link braid.host.SlowUplink} does. */
    @Tag(272)
    public record SlowLink(long delayMicros, int lossPerMillion, long bytesPerSecond, long micros)
            implements Request<Done> {}

    /** For a while, add to the time of each sync, and cap the writes unless {@code bytesPerSecond} is 0. */
    @Tag(273)
    public record SlowDisk(long syncMicros, long bytesPerSecond, long micros) implements Request<Done> {}
}
