package braid.protocol;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.TableRetention;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changing how much of a table is kept, and dropping it. Tags 1240 to 1249, and 1480 to 1482. Every request is safe to repeat. */
public final class TableProtocol implements Vocabulary.Protocol {
    @Tag(1240)
    public record ReadRetentions(List<String> tables) implements Request<Retentions> {}

    /** One for each table that was named. */
    @Tag(1241)
    public record Retentions(List<TableRetention> retentions) implements Message {}

    /** Asks what another retention would do. A null leaves that part as it is. */
    @Tag(1242)
    public record PreviewRetention(
            String table, @Nullable Long millis, @Nullable Long bytes) implements Request<RetentionChange> {}

    /**
     * What a change of a table's retention would do now.
     *
     * @param shortens whether the table would keep less, now or later
     * @param changes about how many retained changes it would remove
     * @param uncountedShards the shards that are left out of that number, because they did not answer
     * @param safeLagMillis a reader that is less far behind than this would lose nothing
     */
    @Tag(1243)
    public record RetentionChange(
            String table,
            long identity,
            TableRetention before,
            TableRetention after,
            boolean shortens,
            long changes,
            List<Integer> uncountedShards,
            long safeLagMillis)
            implements Message {}

    /** Changes a table's retention, unless the table or its retention is no longer the one that was previewed. */
    @Tag(1244)
    public record ChangeRetention(long ticket, String table, long identity, TableRetention before, TableRetention after)
            implements Request<Done> {}

    /** Asks what a drop would remove. Like the drop, it is a {@code CONFLICT} while another feed has the table. */
    @Tag(1245)
    public record PreviewDrop(String table) implements Request<TableDrop> {}

    /** The retained changes that a drop would remove, but for those of the shards that did not answer. */
    @Tag(1246)
    public record TableDrop(String table, long identity, long changes, List<Integer> uncountedShards)
            implements Message {}

    /** Does nothing if the table with this identity is gone, whatever has its name now. */
    @Tag(1247)
    public record DropTable(long ticket, String table, long identity) implements Request<Done> {}

    /**
     * Has a table keep each key's latest value beyond retention, or deletes those values.
     *
     * @param complete takes the values for the whole table, though changes were trimmed before they were kept
     */
    @Tag(1480)
    public record SetKeeping(long ticket, String table, boolean latest, boolean complete) implements Request<Done> {}

    @Tag(1481)
    public record ListKeptTables(List<String> among) implements Request<KeptTables> {}

    /** Those of the named tables that keep their latest values. */
    @Tag(1482)
    public record KeptTables(List<String> tables) implements Message {}
}
