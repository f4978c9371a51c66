package braid.catalog;

import braid.config.NodeConfig;
import braid.host.Heap;
import braid.model.ClusterSettings;
import braid.model.Dates;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Token;
import braid.wire.Since;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records that say what a cluster consists of. */
public final class Schema {
    /** There is one, named by the empty string. */
    public static final Kind<Charter> CHARTER = new Kind<>("cluster/", Charter.class);

    /** There is one, named by the empty string, from soon after the shards are placed. */
    public static final Kind<Adopted> SETTINGS = new Kind<>("settings/", Adopted.class);

    /** There is one, named by the empty string, from a loss of the catalog's past until an operator gives the settings. */
    public static final Kind<Doubt> DOUBT = new Kind<>("doubt/", Doubt.class);

    /** There is one, named by the empty string, once the catalog has started from copies of its folders. */
    public static final Kind<Noted> NOTED = new Kind<>("restored/", Noted.class);

    /** There is one, named by the empty string, once the catalog has been restored. */
    public static final Kind<Branch> BRANCH = new Kind<>("branch/", Branch.class);

    /** There is one, named by the empty string, once an operator has accepted new groups after a loss. */
    public static final Kind<GroupsAccepted> GROUPS_ACCEPTED = new Kind<>("accepted/", GroupsAccepted.class);

    /** The one named {@link #HEARD} spreads the shards' shifts. Releases up to 0.6.1 decided theirs under the empty string. */
    public static final Kind<Dates> DATES = new Kind<>("dates/", Dates.class);

    public static final String HEARD = "heard";

    /** By hash. */
    public static final Kind<Token> TOKEN = new Kind<>("token/", Token.class);

    /** By node. */
    public static final Kind<Member> MEMBER = new Kind<>("node/", Member.class);

    /** By shard. */
    public static final Kind<Holding> HOLDING = new Kind<>("shard/", Holding.class);

    /** By shard, once it has begun. A founding shard has none until it ends. */
    public static final Kind<ShardRange> RANGE = new Kind<>("range/", ShardRange.class);

    /** By feed id. */
    public static final Kind<Definition> FEED = new Kind<>("feed/", Definition.class);

    /** By a hash of the names of dropped feeds, so that there are never many. */
    public static final Kind<UsedEras> USED_ERAS = new Kind<>("eras/", UsedEras.class);

    /** By feed id and version, each on its own, so that a move sends only its own layout. */
    public static final Kind<Committed> LAYOUT = new Kind<>("layout/", Committed.class);

    /** By feed id, while a move is under way. */
    public static final Kind<Proposal> PROPOSAL = new Kind<>("proposal/", Proposal.class);

    /** By number, from 0. */
    public static final Kind<Forced> RECOVERY = new Kind<>("recovery/", Forced.class);

    /** By shard, from the record of a forced recovery until its survivor has saved it. */
    public static final Kind<Takeover> TAKEOVER = new Kind<>("takeover/", Takeover.class);

    /** There is one, named by the empty string, once a node has been removed. */
    public static final Kind<Retired> RETIRED = new Kind<>("retired/", Retired.class);

    /** There is one, named by the empty string, once a tombstone has been erased. */
    public static final Kind<Purged> PURGED = new Kind<>("purged/", Purged.class);

    /** By node, for as long as it is much slower than its neighbours. */
    public static final Kind<Slow> SLOW = new Kind<>("slow/", Slow.class);

    private Schema() {}

    /** A node that works, but slowly, with what it has measured in words. */
    public record Slow(int node, String evidence) {}

    /** The recovery or restore with this number may have undone a change of the settings, so nothing is trimmed. */
    public record Doubt(int recovery) {}

    /** The catalog has put in doubt what it may have lost by the restore that the term with this id found. */
    public record Noted(int termId) {}

    /**
     * The restores that the catalog has been through.
     *
     * @param number rises each time the catalog may have gone back. A copy with a lower one may have facts that were lost,
     *     and is replaced whole.
     * @param names those of the cluster's histories, from the first to the present one
     * @param renamed if the last name was given to a running cluster, the nodes whose folders may take it in place of the one
     *     before
     * @param id the present history's {@link HistoryId}, or 0 if none was drawn
     * @param folders those on which nodes ran when the present history was recorded
     */
    public record Branch(long number, List<String> names, List<Integer> renamed, long id, List<Folder> folders) {
        public static final Branch FIRST = new Branch(0, List.of(HistoryName.FIRST), List.of(), 0, List.of());

        /** Up to 0.5.0 a restore had no name, and its number was its time. */
        public Branch {
            names = names.isEmpty() ? List.of(HistoryName.FIRST, "restore-" + number) : names;
        }

        public String name() {
            return names.get(names.size() - 1);
        }

        /** Returns the name that the renamed nodes may still have, or {@link HistoryName#NONE} if there are none. */
        public String formerName() {
            return renamed.isEmpty() ? HistoryName.NONE : names.get(names.size() - 2);
        }

        /** Returns whether a folder is of the present history, though it has an earlier one's name. */
        public boolean renames(Folder folder, String nameOfFolder) {
            return folders.contains(folder) && formerName().equals(nameOfFolder);
        }

        /** Returns whether a named backup may join late: it is of the history before, and its node has not begun on another folder. */
        public boolean awaits(Folder folder, long historyId) {
            return names.size() > 1
                    && historyId == HistoryId.ofBackup(names.get(names.size() - 2))
                    && folders.stream().noneMatch(own -> own.node == folder.node && own.mark != folder.mark);
        }

        public Branch next() {
            return new Branch(number + 1, names, renamed, id, folders);
        }

        public Branch named(String name, long drawn, List<Folder> running, boolean isRenaming) {
            return new Branch(
                    number,
                    Stream.concat(names.stream(), Stream.of(name)).toList(),
                    isRenaming ? running.stream().map(Folder::node).toList() : List.of(),
                    drawn,
                    running);
        }
    }

    /** A node's data folder, with the random number that it was last asked to save, or 0. */
    public record Folder(int node, long mark) {}

    /** No consumer is still to return whose group was lost in this recovery or an earlier one. */
    public record GroupsAccepted(Catalog.Recovery through) {}

    /**
     * What keeps the Kafka offsets of a new feed apart from those of dropped ones with such names.
     *
     * @param count above 0 if a release up to 0.5.0 has dropped any
     * @param drops how many have been dropped since
     */
    public record UsedEras(int count, int drops) {}

    /** The ids of the removed nodes, which are never reused. */
    public record Retired(List<Integer> nodes) {}

    /** The tombstones up to this stamp are erased. A copy that is older may still have the records that they removed. */
    public record Purged(long through) {}

    /**
     * The cluster itself.
     *
     * @param shards 0 until they are placed
     * @param formed every shard has had a leader. No table exists before, so until then there is nothing to lose.
     * @param epoch rises when the catalog is forced back to life, which voids every fact from before. It is the term
     *     in which that was done, so two recoveries never share one.
     */
    public record Charter(long cluster, int shards, boolean formed, long epoch) {
        public static final Charter NONE = new Charter(0, 0, false, 0);
    }

    /** The cluster's settings; {@code commanded} once an operator has changed them, after which files have no say. */
    public record Adopted(ClusterSettings settings, boolean commanded) {}

    /**
     * How to reach a node, as the node itself says.
     *
     * @param configured what its file asks for; null in a card that an earlier release stored
     * @param heapBytes 0 in such a card
     */
    public record Card(
            int node,
            String address,
            String zone,
            String http,
            String kafka,
            @Nullable ClusterSettings configured,
            long heapBytes) {
        public Card(int node, String address, String zone, String http, String kafka) {
            this(node, address, zone, http, kafka, null, 0);
        }

        public static Card of(NodeConfig config, Heap heap) {
            return new Card(
                    config.id(),
                    config.advertise(),
                    config.zone(),
                    config.http(),
                    config.kafka(),
                    config.policy().asSettings(),
                    heap.heapBytes());
        }
    }

    /** What the operator wants of a node. */
    public enum Duty {
        SERVING,
        DRAINING,
        /** Only in what earlier releases stored. See {@link Retired}. */
        REMOVED
    }

    /** A node; {@code lost} from when it has been dead for too long until it returns. */
    public record Member(Card card, Duty duty, boolean lost) {
        public int node() {
            return card.node();
        }

        public boolean takesReplicas() {
            return duty == Duty.SERVING && !lost;
        }
    }

    /**
     * Where a shard is.
     *
     * @param replicas the preferred leader first
     * @param target where it is going, or empty
     * @param caughtUp those of the target that are not among the replicas, but have had all of the log and may be voters
     */
    public record Holding(int shard, List<Integer> replicas, List<Integer> target, List<Integer> caughtUp) {
        public Holding(int shard, List<Integer> replicas, List<Integer> target) {
            this(shard, replicas, target, List.of());
        }

        public static Holding at(int shard, List<Integer> replicas) {
            return new Holding(shard, replicas, List.of());
        }

        public boolean isMoving() {
            return !target.isEmpty();
        }

        /** Returns where it will be once nothing moves. */
        public List<Integer> wanted() {
            return isMoving() ? target : replicas;
        }

        /** Returns every node that may be a voter. */
        public List<Integer> voters() {
            return Stream.concat(replicas.stream(), caughtUp.stream()).toList();
        }

        /** Returns the nodes of the target that have yet to catch up. */
        public List<Integer> newcomers() {
            return target.stream().filter(node -> !voters().contains(node)).toList();
        }

        /** Returns every node that may have a replica. */
        public List<Integer> nodes() {
            return isMoving()
                    ? Stream.concat(replicas.stream(), target.stream())
                            .distinct()
                            .toList()
                    : replicas;
        }
    }

    /**
     * A table or feed without its layouts, and the ticket of the request that made it.
     *
     * @param firstEra of its Kafka offsets, if a release up to 0.5.0 made it. See {@link OffsetBases}.
     * @param firstOffset where its Kafka offsets begin otherwise
     * @param lastJump that of the last recovery before it was made, or 0
     */
    public record Definition(Feed feed, long ticket, int firstEra, long firstOffset, long lastJump) {
        public static Definition of(Feed feed, long ticket, long firstOffset, long lastJump) {
            return new Definition(feed.withLayouts(List.of()), ticket, 0, firstOffset, lastJump);
        }

        /** Returns this definition as it is once a proposal has been decided. */
        public Definition settling(long proposal, List<Integer> homes) {
            return with(feed.withSettled(proposal, homes));
        }

        public Definition prunedLike(Feed pruned) {
            return with(feed.withHorizons(pruned.oldestKept(), pruned.horizons()));
        }

        public Definition with(Feed changed) {
            return new Definition(changed, ticket, firstEra, firstOffset, lastJump);
        }
    }

    /** A layout that is yet to be committed or called off. */
    public record Proposal(int feed, long number, Layout layout, long ticket) {}

    /** A layout, and the ticket of the request that made it. */
    public record Committed(Layout layout, long ticket) {
        public static String name(int feed, long version) {
            return under(feed) + version;
        }

        public static String under(int feed) {
            return feed + "/";
        }
    }

    /**
     * A forced recovery of a shard from the log of one survivor.
     *
     * @param keepsAll whether release 0.6.0 took a second survivor for proof that nothing was lost
     * @param ofChanges the recovery {@linkplain Catalog.Recovery#ofChanges as it bears on changes}, or null if that is the same
     * @param lostFromMillis see {@link LossMargin#beginningOf}
     * @param margins those that any recovery with the same jump exceeds. Only the first of those recoveries has them
     */
    public record Forced(
            int number,
            Catalog.Recovery recovery,
            int survivor,
            List<Integer> missing,
            long ticket,
            boolean keepsAll,
            Catalog.@Nullable Recovery ofChanges,
            @Since(9) long lostFromMillis,
            @Since(9) List<LossMargin> margins) {
        public Forced(int number, Catalog.Recovery recovery, int survivor, List<Integer> missing, long ticket) {
            this(number, recovery, survivor, missing, ticket, false, null, 0, List.of());
        }

        public Forced numbered(int other) {
            return new Forced(other, recovery, survivor, missing, ticket, keepsAll, ofChanges, lostFromMillis, margins);
        }

        public Forced measuredAgainst(List<LossMargin> exceeded, Catalog catalog) {
            return new Forced(
                    number,
                    recovery,
                    survivor,
                    missing,
                    ticket,
                    keepsAll,
                    ofChanges,
                    LossMargin.beginningOf(recovery, catalog),
                    exceeded);
        }

        /** Notes how the recovery bears on changes. That follows from the map of this moment, and must not change with it. */
        public Forced amid(ShardMap map, IntPredicate hasNotBegun) {
            Catalog.Recovery narrowed = recovery.ofChanges(map, hasNotBegun);
            return new Forced(
                    number,
                    recovery,
                    survivor,
                    missing,
                    ticket,
                    keepsAll,
                    narrowed.equals(recovery) ? null : narrowed,
                    lostFromMillis,
                    margins);
        }
    }

    /** Tells a survivor, whose log ends at a term and stamp, to become a shard's only voter and then to grow to these voters. */
    public record Takeover(
            int shard, int survivor, long lastTerm, long lastStamp, List<Integer> voters, List<Integer> missing) {}
}
