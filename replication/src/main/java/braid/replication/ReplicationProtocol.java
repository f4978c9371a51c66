package braid.replication;

import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;

/** What nodes that share shards say to each other. Tags 80 to 99. */
public final class ReplicationProtocol implements Vocabulary.Protocol {
    /** The only message of this layer. */
    @Tag(80)
    public record PeerMessage(long from, long to) implements Message {}
}
