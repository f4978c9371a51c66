package braid.retention;

import braid.catalog.Catalog;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.link.Request;
import braid.model.ClusterSettings;
import braid.model.PartitionSet;
import braid.model.TableStamps;
import braid.peer.ToShard;
import braid.shard.ShardProtocol.Counted;
import braid.shard.ShardProtocol.Stamped;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What nodes say to each other about trims and their settings. Tags 104, 109, 112 to 114, 116, 117, 620 to 629 and 1252 to 1254. */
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
     * @param tableRules see {@link braid.catalog.RetentionRules#digest}
     */
    @Tag(114)
    public record InForce(Schema.@Nullable Adopted adopted, long tableRules) implements Message {}

    /** Asks a replica which of its files are at least so old. The answer is the end of the last, or 0. */
    @Tag(620)
    public record FindOldFiles(int shard, long millis) implements Request<Stamped> {}

    /** Asks a replica how long ago its first file ended that reaches a stamp. The answer is 0 if none has. */
    @Tag(621)
    public record ReadFileAge(int shard, long stamp) implements Request<Age> {}

    @Tag(622)
    public record Age(long millis) implements Message {}

    /** Asks the catalog's leader to see that every shard has closed more than a stamp, which must come from a shard. */
    @Tag(623)
    public record CloseAllPast(long stamp) implements ToShard<Silent> {
        @Override
        public int shard() {
            return Catalog.SHARD;
        }
    }

    @Tag(624)
    public record Silent(List<Integer> shards) implements Message {}

    /** Asks a replica how much its disk has of the history file with a start. */
    @Tag(625)
    public record ReadFileSize(int shard, long start) implements Request<FileSize> {}

    @Tag(626)
    public record FileSize(long bytes, boolean isEnded, boolean isTrimmed) implements Message {}

    /** Has the receiver pass a question on to a replica that the sender does not reach. */
    @Tag(627)
    public record RelayFileSize(int node, ReadFileSize file) implements Request<FileSize> {}

    /** Asks a node for the settings in the file that it runs with. */
    @Tag(116)
    public record ReadFile() implements Request<Configured> {}

    @Tag(117)
    public record Configured(ClusterSettings settings) implements Message {}

    /**
     * What a replica would have its leader trim. Sent again and again, but only while there is something.
     *
     * @param oldThrough for each of the cluster's {@linkplain braid.catalog.RetentionRules#retentions retentions}, the end of the last file that is past retention and its grace by this replica's running clock, or 0
     * @param excessThrough for each table, the end of the last file that it must lose for a size on this replica's node or for a drop, or 0
     * @param excessSoonThrough the same for the end of a head start, if writes go on as they have
     * @param endFile whether the open file has grown too large a share of that size
     * @param openStart names the open file
     * @param lapsedThrough like {@code oldThrough}, but with the files that are in their grace, and only those in its {@link ClosedEnds}
     * @param settings with the digest {@code tableRules}, those by which the replica worked this out
     * @param retentions the ages that it has voted on, rising
     */
    @Tag(104)
    public record Wish(
            int shard,
            long[] oldThrough,
            TableStamps excessThrough,
            TableStamps excessSoonThrough,
            boolean endFile,
            long openStart,
            long[] lapsedThrough,
            ClusterSettings settings,
            long tableRules,
            @Since(9) long[] retentions)
            implements Message {
        boolean isEmpty() {
            return LongStream.concat(Arrays.stream(oldThrough), Arrays.stream(lapsedThrough))
                            .allMatch(stamp -> stamp == 0)
                    && excessThrough.highest() == 0
                    && excessSoonThrough.highest() == 0
                    && !endFile;
        }

        boolean follows(RetentionRules rules) {
            long count = rules.retentions().count();
            return settings.equals(rules.cluster())
                    && tableRules == rules.digest()
                    && oldThrough.length == count
                    && lapsedThrough.length == count;
        }

        /** Returns its votes on other ages. How old a file is depends on no rule, and what is past one age is past every lower one. */
        long[] votesOn(long[] ages, long[] votes) {
            return Arrays.stream(ages)
                    .map(age -> {
                        int found = Arrays.binarySearch(retentions, age);
                        int next = found < 0 ? -found - 1 : found;
                        return next < Math.min(retentions.length, votes.length) ? votes[next] : 0;
                    })
                    .toArray();
        }
    }

    /** Counts the changes of some partitions that are not trimmed, up to a stamp or as far as that is closed. */
    @Tag(1252)
    public record CountKept(int shard, PartitionSet partitions, long through) implements ToShard<Counted> {}

    /** Asks how much of a table is in a shard's ended files, and what would have to go for so many bytes to be left. */
    @Tag(1253)
    public record MeasureTable(int shard, int table, long bytesToKeep) implements ToShard<TableSize> {}

    @Tag(1254)
    public record TableSize(long bytes, long excessThrough) implements Message {}
}
