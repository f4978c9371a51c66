package braid.recovery.salvage;

import braid.link.Request;
import braid.shard.loss.TermIds;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;

/** What a node says when a forced recovery has left out its replicas. Tags 400 to 409. */
public final class LeftOutProtocol implements Vocabulary.Protocol {
    /** Asks for the ids of a replica's terms, if its log has reached the era of this term. */
    @Tag(400)
    public record ReadTermIds(int ofShard, long term) implements Request<LoggedTerms> {}

    @Tag(401)
    record LoggedTerms(TermIds ids) implements Message {}
}
