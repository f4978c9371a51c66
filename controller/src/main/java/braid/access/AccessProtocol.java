package braid.access;

import braid.catalog.Catalog;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.peer.ToShard;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What nodes tell one another about tokens and certificates. Tags 202 to 205, and 1150 to 1159. */
public final class AccessProtocol implements Vocabulary.Protocol {
    /** Records the hash of the first token that a node has in its folder. */
    @Tag(202)
    record DeclareFirstToken(int node, String hash) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Records the hash of the key of a node's certificate. */
    @Tag(204)
    record DeclareCertificate(int node, String hash) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** A host that calls itself a node was turned away, since its certificate is not admitted. */
    @Tag(1151)
    record HostWaits(int node, String hash) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Fails unless the node now refuses the tokens with these hashes. */
    @Tag(1150)
    record ConfirmRevoked(List<String> hashes) implements Request<Done> {}

    /** Fails unless the node's data folder has the {@link RecoveryPermit} with this hash. */
    @Tag(205)
    record FindPermit(String hash) implements Request<Done> {}

    /** An operator vouches for the tokens of these names, or with {@code *} for all, during the suspension with an id. */
    @Tag(203)
    record AcceptTokens(int suspension, List<String> names) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }
}
