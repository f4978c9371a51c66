package braid.access;

import braid.catalog.Catalog;
import braid.link.LinkProtocol.Done;
import braid.peer.ToShard;
import braid.wire.Tag;
import braid.wire.Vocabulary;

/** What nodes tell the catalog about tokens. Tags 202 to 204. */
public final class AccessProtocol implements Vocabulary.Protocol {
    /** Records the hash of the first token that a node has in its folder. */
    @Tag(202)
    record DeclareFirstToken(int node, String hash) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }
}
