package braid.protocol;

import braid.link.Request;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;

/** How an operator founds a cluster. Tags 440 and 441. */
public final class FoundingProtocol implements Vocabulary.Protocol {
    /** Founds a cluster unless there is one. The {@code ticket} is random, and the same in each retry. */
    @Tag(440)
    public record InitCluster(long ticket) implements Request<Founded> {}

    /** The cluster's id, and whether it is {@code created} by the request or was there before. */
    @Tag(441)
    public record Founded(long cluster, boolean created) implements Message {}
}
