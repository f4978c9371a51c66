package braid.recovery;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.metadata.ControlProtocol.ToCatalog;
import braid.shard.TermIds;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What a node says when a forced recovery has left out its replicas. Tags 400 to 409. */
public final class LeftOutProtocol implements Vocabulary.Protocol {
    /** Asks for the ids of a replica's terms, if its log has reached the era of this term. */
    @Tag(400)
    record ReadTermIds(int ofShard, long term) implements Request<LoggedTerms> {}

    @Tag(401)
    record LoggedTerms(TermIds ids) implements Message {}

    /** The sender stops to keep what the cluster lacks of these shards. With none, it no longer has anything of that kind. */
    @Tag(402)
    record ReportConsentWait(int node, List<Integer> shards) implements ToCatalog<Done> {}
}
