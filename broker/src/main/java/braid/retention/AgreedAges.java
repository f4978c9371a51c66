package braid.retention;

import braid.catalog.RetentionRules;
import braid.model.PartitionSet;
import braid.model.TableStamps;
import braid.shard.Shard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a majority of a shard's replicas call old. They vote for each retention, and this says what that means for each table. The
 * tables are visited only when a vote has moved.
 */
final class AgreedAges {
    static final AgreedAges NONE = new AgreedAges(null, new long[0], new long[0], TableStamps.NONE, TableStamps.NONE);

    private final @Nullable RetentionRules rules;
    private final long[] oldByRetention;
    private final long[] lapsedByRetention;
    private final TableStamps old;
    private final TableStamps lapsed;

    private AgreedAges(
            @Nullable RetentionRules rules,
            long[] oldByRetention,
            long[] lapsedByRetention,
            TableStamps old,
            TableStamps lapsed) {
        this.rules = rules;
        this.oldByRetention = oldByRetention;
        this.lapsedByRetention = lapsedByRetention;
        this.old = old;
        this.lapsed = lapsed;
    }

    /** Takes new votes, none of which may be beyond the shard's ended files. So no later write can bring a table that they concern. */
    AgreedAges after(long[] oldVotes, long[] lapsedVotes, Shard shard, RetentionRules under) {
        if (under.areSameAs(rules)
                && Arrays.equals(oldVotes, oldByRetention)
                && Arrays.equals(lapsedVotes, lapsedByRetention)) {
            return this;
        }
        int[] tables = under.areUniform()
                ? new int[0]
                : shard.logs().retainedTables(PartitionSet.ALL).toArray();
        // Files go whole once they are too old for every table that the shard retains.
        long longestHere = Arrays.stream(tables)
                .mapToLong(under::millisOf)
                .max()
                .orElse(under.cluster().retentionMillis());
        return new AgreedAges(
                under,
                oldVotes,
                lapsedVotes,
                under.byTable(oldVotes, Arrays.stream(tables), longestHere),
                under.byTable(lapsedVotes, Arrays.stream(tables), under.longestMillis()));
    }

    /** Returns what is past retention and its grace. */
    TableStamps old() {
        return old;
    }

    /** Returns what is past retention, of the tables that the shard retains. */
    TableStamps lapsed() {
        return lapsed;
    }

    /** Returns the same of some partitions' tables, also of those that only other shards retain. */
    TableStamps lapsedIn(PartitionSet partitions) {
        return rules == null || rules.areUniform()
                ? lapsed
                : rules.byTable(lapsedByRetention, partitions.tables(), rules.longestMillis());
    }
}
