package braid.recovery.salvage;

import braid.link.Request;
import braid.model.TableStamps;
import braid.shard.loss.TermIds;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import org.jspecify.annotations.Nullable;

/** What a node says when a forced recovery has left out its replicas. Tags 400 to 409. */
public final class LeftOutProtocol implements Vocabulary.Protocol {
    /** Asks for the ids of a replica's terms, if its log has reached the era of this term. */
    @Tag(400)
    public record ReadTermIds(int ofShard, long term) implements Request<LoggedTerms> {}

    /** {@code lostValues} says up to where each table may lack latest values, though the log is there. */
    @Tag(401)
    record LoggedTerms(TermIds ids, @Since(9) @Nullable TableStamps lostValues) implements Message {}
}
