package braid.access;

import braid.catalog.Catalog;
import braid.link.LinkProtocol.Done;
import braid.peer.ToShard;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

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

    /** An operator vouches for the tokens of these names, or with {@code *} for all, during the suspension with an id. */
    @Tag(203)
    record AcceptTokens(int suspension, List<String> names) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }
}
