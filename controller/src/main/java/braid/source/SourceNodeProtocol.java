package braid.source;

import braid.catalog.Catalog;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.peer.ToShard;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What nodes tell one another about sources. Tags 1590 to 1609, 2110 to 2119, 2302 to 2304, and 2791. */
public final class SourceNodeProtocol implements Vocabulary.Protocol {
    /** See {@link Connector#checkNew}. */
    @Tag(1590)
    record CheckNewSource(SourceSpec spec) implements Request<Done> {}

    /** See {@link Connector#checkSettings}. */
    @Since(9)
    @Tag(2791)
    record CheckSettings(SourceSpec spec, SourceSpec before) implements Request<Done> {}

    /** See {@link Connector#reach}. */
    @Tag(1591)
    record ReachDatabase(SourceSpec spec) implements Request<Done> {}

    /** See {@link Connector#requireUnread}. */
    @Since(9)
    @Tag(2110)
    record RequireUnreadSlot(SourceSpec spec) implements Request<Done> {}

    /** A node that does not run this revision yet answers that it is starting. */
    @Tag(1592)
    record AskRun(String name, long revision, boolean withLiveTables) implements Request<SourceProgress> {}

    @Tag(1593)
    record BackfillRun(String name, List<String> tables) implements Request<Done> {}

    /** See {@link Connector.Run#spellingsOf}. */
    @Since(9)
    @Tag(2302)
    record SpellKey(String name, long revision, String table, Bytes key, boolean isSourced)
            implements Request<Spellings> {}

    @Since(9)
    @Tag(2303)
    record Spellings(List<Bytes> keys) implements Message {}

    /** Changes what the catalog says of a source's tables, unless the source has had another revision since. */
    @Since(9)
    @Tag(2304)
    record NoteTables(String name, long revision, Connector.TableNotes notes) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /** Makes a token good for a source's tables, unless the source has had another revision since. */
    @Tag(1594)
    record ClaimSource(String name, long revision, String tokenHash) implements ToShard<Done> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }
}
