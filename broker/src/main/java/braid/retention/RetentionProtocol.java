package braid.retention;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.link.Request;
import braid.model.ClusterSettings;
import braid.model.PartitionSet;
import braid.model.TableStamps;
import braid.peer.ToShard;
import braid.shard.ShardProtocol.Counted;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What nodes say to each other about trims and their settings. Tags 104, 109, 112 to 114, 116, 117 and 870 to 872. */
public final class RetentionProtocol implements Vocabulary.Protocol {
    /** The leader has proposed a trim while a majority's disks are full, so it may never be committed. */
    @Tag(112)
    public record TrimPending(int shard, long throughStamp) implements Message {}

    /** The leader has told a reader where history begins. Whoever leads next must hold its trims back too. */
    @Tag(109)
    public record HeadStart(int shard) implements Message {}

    /** Asks the catalog's leader for the settings by which history may now be given up. */
    @Tag(113)
    public record ReadSettings() implements ToShard<InForce> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    /**
     * No settings are in force before they are adopted, or while they are in doubt.
     *
     * @param keeping see {@link braid.catalog.Keeping#digestOf}
     * @param tableRules see {@link braid.catalog.RetentionRules#digest}
     */
    @Tag(114)
    public record InForce(Schema.@Nullable Adopted adopted, long keeping, long tableRules) implements Message {}

    /** Asks a node for the settings in the file that it runs with. */
    @Tag(116)
    public record ReadFile() implements Request<Configured> {}

    @Tag(117)
    public record Configured(ClusterSettings settings) implements Message {}

    /**
     * What a replica would have its leader trim, for each table. Sent again and again, but only while there is something.
     *
     * @param oldThrough the end of the last file that is past retention and its grace by this replica's running clock, or 0
     * @param excessThrough the end of the last file that must go for a limit of size on this replica's node or for a drop, or 0
     * @param excessSoonThrough the same for the end of a head start, if writes go on as they have
     * @param endFile whether the open file has grown too large a share of that size
     * @param openStart names the open file
     * @param lapsedThrough like {@code oldThrough}, but with the files that are in their grace
     * @param settings with the digest {@code tableRules}, those by which the replica worked this out
     */
    @Tag(104)
    public record Wish(
            int shard,
            TableStamps oldThrough,
            TableStamps excessThrough,
            TableStamps excessSoonThrough,
            boolean endFile,
            long openStart,
            TableStamps lapsedThrough,
            ClusterSettings settings,
            long tableRules)
            implements Message {
        boolean isEmpty() {
            return Stream.of(oldThrough, lapsedThrough, excessThrough, excessSoonThrough)
                            .allMatch(TableStamps.NONE::equals)
                    && !endFile;
        }
    }

    /**
     * Counts the changes of some partitions that are not trimmed, after each table's stamp and up to one for all.
     *
     * @param onlyLasting whether to leave out those that are past retention, or about to be trimmed
     */
    @Tag(870)
    public record CountKept(int shard, PartitionSet partitions, TableStamps after, long through, boolean onlyLasting)
            implements ToShard<Counted> {
        public CountKept(int shard, PartitionSet partitions, long through) {
            this(shard, partitions, TableStamps.NONE, through, false);
        }
    }

    /** Asks how much of a table is in a shard's ended files, and what would have to go for so many bytes to be left. */
    @Tag(871)
    public record MeasureTable(int shard, int table, long bytesToKeep) implements ToShard<TableSize> {}

    @Tag(872)
    public record TableSize(long bytes, long excessThrough) implements Message {}
}
