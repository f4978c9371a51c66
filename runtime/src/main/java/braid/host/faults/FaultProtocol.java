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
    public record Cut(List<Integer> nodes, List<String> addresses, boolean clients, long micros)
            implements Request<Done> {}

    /** Makes the node's disk report no free space, or its true free space again. */
    @Tag(271)
    public record FillDisk(boolean full) implements Request<Done> {}
}
