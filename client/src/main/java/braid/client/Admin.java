package braid.client;

import static braid.protocol.Arguments.require;

import braid.link.Futures;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.Earliest;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KafkaFormat;
import braid.model.Partitioner;
import braid.model.Right.Level;
import braid.model.ShardMap;
import braid.model.TableRetention;
import braid.model.TopicPolicy;
import braid.protocol.AdminProtocol.AcceptNewGroups;
import braid.protocol.AdminProtocol.AllowUnaligned;
import braid.protocol.AdminProtocol.ChangeSettings;
import braid.protocol.AdminProtocol.CheckReady;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.CreateFeed;
import braid.protocol.AdminProtocol.CreateTable;
import braid.protocol.AdminProtocol.Created;
import braid.protocol.AdminProtocol.DrainNode;
import braid.protocol.AdminProtocol.DropFeed;
import braid.protocol.AdminProtocol.Feeds;
import braid.protocol.AdminProtocol.GetStatus;
import braid.protocol.AdminProtocol.GetTicket;
import braid.protocol.AdminProtocol.GroupDoubt;
import braid.protocol.AdminProtocol.ListFeeds;
import braid.protocol.AdminProtocol.MoveShards;
import braid.protocol.AdminProtocol.MoveStatus;
import braid.protocol.AdminProtocol.PlanRecovery;
import braid.protocol.AdminProtocol.PreviewSettings;
import braid.protocol.AdminProtocol.RecordRestore;
import braid.protocol.AdminProtocol.Recover;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Recoveries;
import braid.protocol.AdminProtocol.RemoveNode;
import braid.protocol.AdminProtocol.Reshape;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Restored;
import braid.protocol.AdminProtocol.SetEarliest;
import braid.protocol.AdminProtocol.SetKafkaFormat;
import braid.protocol.AdminProtocol.SetPartitioner;
import braid.protocol.AdminProtocol.SettingsChange;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.ShardsMoved;
import braid.protocol.CompactedProtocol.ChangePolicy;
import braid.protocol.ErasureProtocol.Erase;
import braid.protocol.ErasureProtocol.ErasureStatus;
import braid.protocol.ErasureProtocol.PlanErasure;
import braid.protocol.ErasureProtocol.ReadErasure;
import braid.protocol.FoundingProtocol.Founded;
import braid.protocol.FoundingProtocol.InitCluster;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.SecurityProtocol.WhoAmI;
import braid.protocol.TableProtocol.ChangeRetention;
import braid.protocol.TableProtocol.DropTable;
import braid.protocol.TableProtocol.KeptTables;
import braid.protocol.TableProtocol.ListKeptTables;
import braid.protocol.TableProtocol.PreviewDrop;
import braid.protocol.TableProtocol.PreviewRetention;
import braid.protocol.TableProtocol.ReadRetentions;
import braid.protocol.TableProtocol.RetentionChange;
import braid.protocol.TableProtocol.Retentions;
import braid.protocol.TableProtocol.SetKeeping;
import braid.protocol.TableProtocol.TableDrop;
import braid.protocol.UpgradeProtocol.UpgradeCluster;
import braid.protocol.UpgradeProtocol.Upgraded;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.wire.Bytes;
import braid.wire.Message;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Manages tables, feeds and nodes. Each call is retried through passing failures until the client's timeout, and takes
 * effect at most once. The outcome of one that has timed out is unknown. It never takes effect after a later call
 * about the same feed, node or settings, and the catalog takes it up for only about a minute.
 */
public final class Admin {
    /** Asks for the default number of streams: a third of the cluster's shards, and at most one a partition. */
    public static final int DEFAULT_STREAMS = 0;

    private static final Set<ErrorCode> UNANSWERED =
            Set.of(ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER, ErrorCode.TIMED_OUT);

    private final BraidClient client;
    private final Supplier<CompletableFuture<Void>> stillWanted;
    private final boolean unaligned;
    private final TopicPolicy policy;
    private final boolean keepsLatest;

    Admin(BraidClient client) {
        this(client, () -> CompletableFuture.completedFuture(null), false, TopicPolicy.DEFAULT, false);
    }

    private Admin(
            BraidClient client,
            Supplier<CompletableFuture<Void>> stillWanted,
            boolean unaligned,
            TopicPolicy policy,
            boolean keepsLatest) {
        this.policy = policy;
        this.keepsLatest = keepsLatest;
        this.unaligned = unaligned;
        this.client = client;
        this.stillWanted = stillWanted;
    }

    /** For a frontend, whose own client may have gone on: makes a change only once {@code check} has succeeded. */
    public Admin onlyIf(Supplier<CompletableFuture<Void>> check) {
        return new Admin(client, check, unaligned, policy, keepsLatest);
    }

    /**
     * Returns an admin whose new tables and feeds get a Kafka topic even if a key's partition there differs from that in other
     * topics of the same size. Otherwise those get {@linkplain Feed#hasTopic none}, since a join by partition would miss rows.
     */
    public Admin unaligned() {
        return new Admin(client, stillWanted, true, policy, keepsLatest);
    }

    /** Returns an admin whose new tables have a retention of their own. */
    public Admin keeping(TableRetention own) {
        return keeping(new TopicPolicy(own, null, List.of()));
    }

    /** For the Kafka frontend: does the same with all that a topic's settings decide. */
    public Admin keeping(TopicPolicy own) {
        return new Admin(client, stillWanted, unaligned, own, keepsLatest);
    }

    /** Changes that, also if it removes history or latest values. Fails with {@code CONFLICT} if another change came between. */
    public CompletableFuture<Void> changeTopic(Feed table, TopicPolicy before, TopicPolicy after) {
        return once(ticket -> new ChangePolicy(ticket, table.name(), table.identity(), before, after))
                .thenAccept(done -> {});
    }

    /** Returns an admin whose new tables {@linkplain #keepLatest keep their latest values} from the start. */
    public Admin keepingLatest() {
        return new Admin(client, stillWanted, unaligned, policy, true);
    }

    public Sources sources() {
        return new Sources(client, this);
    }

    /** Creates a table that is partitioned by the whole key, and returns the feed of the same name. */
    public CompletableFuture<Feed> createTable(String name, int partitions) {
        return createTable(name, partitions, "", DEFAULT_STREAMS);
    }

    /**
     * Creates a table, and returns the feed of the same name.
     *
     * @param delimiter if not empty, only a key's start, up to and including the first delimiter, picks its partition
     */
    public CompletableFuture<Feed> createTable(String name, int partitions, String delimiter, int streams) {
        return createTable(name, partitions, delimiter, streams, Partitioner.AUTO);
    }

    /** Does the same, and says how the table's Kafka producers must place keys. */
    public CompletableFuture<Feed> createTable(
            String name, int partitions, String delimiter, int streams, Partitioner partitioner) {
        return once(ticket -> new CreateTable(
                        ticket,
                        name,
                        partitions,
                        delimiter,
                        streams,
                        false,
                        partitioner,
                        unaligned,
                        policy,
                        keepsLatest))
                .thenApply(Created::feed);
    }

    /**
     * Creates a table that is partitioned by its producers, as a Kafka topic is: each record stays in the partition to
     * which it was sent. A put or a delete names no partition, and is refused. Returns the feed of the same name, which has
     * a stream for each partition.
     *
     * @param partitions up to 4,096, or {@link #DEFAULT_STREAMS}
     */
    public CompletableFuture<Feed> createPinnedTable(String name, int partitions) {
        return createPinnedTable(name, partitions, Partitioner.AUTO);
    }

    /** Does the same, and says how the table's producers must place keys. */
    public CompletableFuture<Feed> createPinnedTable(String name, int partitions, Partitioner partitioner) {
        return once(ticket -> new CreateTable(
                        ticket, name, partitions, "", partitions, true, partitioner, unaligned, policy, keepsLatest))
                .thenApply(Created::feed);
    }

    /** Says how a table's Kafka producers must place keys from now on. In a pinned table, saved keys stay where they are. */
    public CompletableFuture<Feed> setPartitioner(String table, Partitioner partitioner) {
        return once(ticket -> new SetPartitioner(ticket, table, partitioner)).thenApply(Created::feed);
    }

    /**
     * Has a table keep each key's latest value beyond retention, for {@link Start#snapshot()}. If retention has already removed
     * some of its changes, snapshots are refused until {@link #declareComplete}.
     */
    public CompletableFuture<Void> keepLatest(String table) {
        return once(ticket -> new SetKeeping(ticket, table, true, false)).thenAccept(done -> {});
    }

    /** Does the same, and vouches that every key has been written since the changes that retention has removed. */
    public CompletableFuture<Void> declareComplete(String table) {
        return once(ticket -> new SetKeeping(ticket, table, true, true)).thenAccept(done -> {});
    }

    /** Deletes the values that a table has kept beyond retention, and keeps no more. */
    public CompletableFuture<Void> discardLatest(String table) {
        return once(ticket -> new SetKeeping(ticket, table, false, false)).thenAccept(done -> {});
    }

    /** Returns those of some tables that keep their latest values. */
    public CompletableFuture<List<String>> tablesKeepingLatest(List<String> among) {
        return client.call(new ListKeptTables(among)).thenApply(KeptTables::tables);
    }

    /** Returns whether lists of groups, also those of previews, leave out other owners' groups. A cluster without tokens refuses the question. */
    public CompletableFuture<Boolean> areGroupsHidden() {
        return client.call(new WhoAmI())
                .thenApply(identity -> !identity.token().mayEverywhere(Level.SEE))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CONFLICT)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(error));
    }

    /** Returns the retention of each of some tables. A feed of several has the least of theirs. */
    public CompletableFuture<List<TableRetention>> retentionsOf(List<String> tables) {
        return client.call(new ReadRetentions(tables)).thenApply(Retentions::retentions);
    }

    /** Says what other values of a {@link TableRetention} would remove. A null leaves one as it is. */
    public CompletableFuture<RetentionChange> previewRetention(
            String table, @Nullable Long millis, @Nullable Long bytes) {
        return client.call(new PreviewRetention(table, millis, bytes));
    }

    /** Returns the groups that are so far behind that a change would expire them, among those that this client may see. */
    public CompletableFuture<List<String>> groupsExpiredBy(RetentionChange previewed) {
        return previewed.changes() == 0 && previewed.uncountedShards().isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : TableReaders.unlessShardsAreDown(
                        TableReaders.behindBy(client, previewed.table(), previewed.safeLagMillis()),
                        previewed.uncountedShards());
    }

    /** Makes a previewed change, also one that removes history. Fails with {@code CONFLICT} if another came between. */
    public CompletableFuture<Void> changeRetention(RetentionChange previewed) {
        return once(ticket -> new ChangeRetention(
                        ticket, previewed.table(), previewed.identity(), previewed.before(), previewed.after()))
                .thenAccept(done -> {});
    }

    /** Says what {@link #dropTable} would remove. Both fail with {@code CONFLICT} while another feed has the table. */
    public CompletableFuture<TableDrop> previewDropTable(String table) {
        return client.call(new PreviewDrop(table));
    }

    /** Returns the groups that read a table which is to be dropped, among those that this client may see. */
    public CompletableFuture<List<String>> groupsStoppedBy(TableDrop previewed) {
        return TableReaders.unlessShardsAreDown(
                TableReaders.of(client, Set.of(previewed.table())), previewed.uncountedShards());
    }

    /** Drops the previewed table with all its changes, and never a later one of its name. Its readers, writers and groups get an error. */
    public CompletableFuture<Void> dropTable(TableDrop previewed) {
        return once(ticket -> new DropTable(ticket, previewed.table(), previewed.identity()))
                .thenAccept(done -> {});
    }

    /**
     * Makes each change that a key has had so far a delete without headers, for good. It keeps later writes, and saves no change
     * itself. The values leave the disks afterwards, which {@link #erasureOf} shows.
     */
    public CompletableFuture<ErasureStatus> erase(String table, Bytes key) {
        return erase(table, key, client.deadlineMicros());
    }

    /** Says how far a key's last erasure has come. */
    public CompletableFuture<ErasureStatus> erasureOf(String table, Bytes key) {
        return client.call(new ReadErasure(table, key));
    }

    private CompletableFuture<ErasureStatus> erase(String table, Bytes key, long deadline) {
        return client.call(new PlanErasure(table, key))
                .thenCompose(plan -> callIfWanted(new Erase(table, key, plan)))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.FENCED) && !client.hasPassed(deadline)
                        ? erase(table, key, deadline)
                        : CompletableFuture.failedFuture(error));
    }

    /** Gives a table or feed the Kafka topic that it would have had if it had been made {@link #unaligned}. */
    public CompletableFuture<Feed> allowUnaligned(String feed) {
        return once(ticket -> new AllowUnaligned(ticket, feed)).thenApply(Created::feed);
    }

    public CompletableFuture<Feed> createFeed(String name, List<String> tables, int streams) {
        return createFeed(name, tables, List.of(), streams);
    }

    /** Creates a feed over the history that the tables have. With prefixes, it has only the keys that start so. */
    public CompletableFuture<Feed> createFeed(String name, List<String> tables, List<String> prefixes, int streams) {
        return once(ticket -> new CreateFeed(ticket, name, tables, prefixes, streams, unaligned))
                .thenApply(Created::feed);
    }

    /** Returns every table and feed, by name; see {@link Feed#isTable()}. */
    public CompletableFuture<List<Feed>> list() {
        return client.call(new ListFeeds()).thenApply(Feeds::feeds);
    }

    /** Says what Kafka consumers of a table or feed are owed when they start at the earliest offset, and returns the feed. */
    public CompletableFuture<Feed> setEarliest(String feed, Earliest earliest) {
        return once(ticket -> new SetEarliest(ticket, feed, earliest)).thenApply(Created::feed);
    }

    /** Says how Kafka consumers get the records of a table or feed, and returns the feed. What is null stays as it is. */
    public CompletableFuture<Feed> setKafkaFormat(
            String feed, KafkaFormat.@Nullable Compression compression, @Nullable Boolean headers) {
        return once(ticket -> new SetKafkaFormat(ticket, feed, compression, headers))
                .thenApply(Created::feed);
    }

    /** Drops a feed. Its readers get an error, and its tables keep their changes. */
    public CompletableFuture<Void> dropFeed(String name) {
        return client.describe(name)
                .thenCompose(feed -> once(ticket -> new DropFeed(feed.id(), ticket)))
                .thenAccept(done -> {});
    }

    /** Moves partitions between a feed's streams, changes their number, or evens out their load. */
    public CompletableFuture<Reshaped> reshape(String feed, Shape shape) {
        return reshape(feed, shape, client.deadlineMicros());
    }

    /** Says what {@link #reshape} would do now. */
    public CompletableFuture<Reshaped> previewReshape(String feed, Shape shape) {
        return client.call(new Reshape(0, feed, shape, true));
    }

    public CompletableFuture<Reshaped> resize(String feed, int streams) {
        return reshape(feed, new Shape.Resize(streams));
    }

    /**
     * Founds a cluster of nodes that run on empty data folders, and changes nothing if they have one. Fails with
     * {@code CONFLICT} if a node has the data of a cluster that the founders cannot join.
     */
    public CompletableFuture<Founded> initCluster() {
        return CompletableFuture.supplyAsync(() -> client.loop().random().nextLong(), client.loop())
                .thenCompose(ticket -> client.call(new InitCluster(ticket)));
    }

    /**
     * Raises the cluster to the newest version that any of its nodes speaks, after which none can go back. Fails with
     * {@code CONFLICT} unless every node is up and speaks that version.
     */
    public CompletableFuture<Upgraded> upgradeCluster() {
        return previewUpgrade()
                .thenCompose(change -> change.from() == change.to()
                        ? CompletableFuture.completedFuture(change)
                        : callIfWanted(new UpgradeCluster(change.to(), false)).thenApply(done -> change));
    }

    /** Answers or fails as {@link #upgradeCluster} would, and changes nothing. */
    public CompletableFuture<Upgraded> previewUpgrade() {
        return client.call(new UpgradeCluster(0, true));
    }

    /** Asks every node how it is. Works while the catalog has no majority. */
    public CompletableFuture<ClusterStatus> status() {
        return client.call(new GetStatus());
    }

    /** Completes once the cluster is {@link ClusterStatus#healthy()}. At the timeout, the failure says why it is not. */
    public CompletableFuture<ClusterStatus> awaitReady() {
        return client.call(new CheckReady());
    }

    /**
     * Says what other settings would remove. A null leaves a setting as it is.
     *
     * @param retentionBytes the most history that one node keeps; 0 for no limit
     */
    public CompletableFuture<SettingsChange> previewSettings(
            @Nullable Duration retention, @Nullable Long retentionBytes, @Nullable Duration replaceAfter) {
        return client.call(new PreviewSettings(millisOf(retention), retentionBytes, millisOf(replaceAfter)));
    }

    /** Makes a previewed change, also one that removes history. Fails with {@code CONFLICT} if another came between. */
    public CompletableFuture<Void> changeSettings(SettingsChange previewed) {
        return once(ticket -> new ChangeSettings(ticket, previewed.before(), previewed.after(), previewed.lostTables()))
                .thenAccept(done -> {});
    }

    /** Returns the shards that take changes. */
    public CompletableFuture<ShardMap> openShards() {
        return client.call(new GetRoutes("", 0, 0, false)).thenApply(routes -> new ShardMap(routes.shards()));
    }

    /**
     * Ends some neighbouring shards, and completes once so many new ones take their writes. It needs the setting {@code cluster.moves}.
     *
     * @param nodes the three that hold the new shards, the preferred leader first; or none, to let the cluster choose
     */
    public CompletableFuture<MoveStatus> moveShards(List<Integer> shards, int parts, List<Integer> nodes) {
        return once(ticket -> new MoveShards(ticket, shards, parts, nodes)).thenApply(ShardsMoved::move);
    }

    /** Starts to move every replica off a node, which may be dead. {@link #status()} shows the progress. */
    public CompletableFuture<Void> drain(int node) {
        return once(ticket -> new DrainNode(ticket, node, true)).thenAccept(done -> {});
    }

    /** Is a {@link #drain} that is refused where {@link #remove} would be. */
    public CompletableFuture<Void> drainForRemoval(int node) {
        return once(ticket -> new DrainNode(ticket, node, true, true)).thenAccept(done -> {});
    }

    /** Lets a drained node take its share of the replicas again. */
    public CompletableFuture<Void> cancelDrain(int node) {
        return once(ticket -> new DrainNode(ticket, node, false)).thenAccept(done -> {});
    }

    /** Drains a node and retires its id. If the copying outlasts the timeout, fails with {@code BUSY}: call again. */
    public CompletableFuture<Void> remove(int node) {
        return once(ticket -> new RemoveNode(ticket, node)).thenAccept(done -> {});
    }

    /** Does the same even to a node that has lost changes, or to an id that the catalog does not know, as after a restore. */
    public CompletableFuture<Void> removeByForce(int node) {
        return once(ticket -> new RemoveNode(ticket, node, true)).thenAccept(done -> {});
    }

    /** Says what {@link #recover(Recovered)} would keep and put at risk. */
    public CompletableFuture<Recovered> previewRecovery(int shard) {
        return planRecovery(List.of(shard)).thenApply(plan -> plan.get(0));
    }

    /** Returns a plan for {@link #recover(List)}: a step for the catalog and each shard that cannot elect a leader. */
    public CompletableFuture<List<Recovered>> previewRecovery() {
        return planRecovery(List.of());
    }

    private CompletableFuture<List<Recovered>> planRecovery(List<Integer> shards) {
        return client.call(new PlanRecovery(shards)).thenApply(Recoveries::steps);
    }

    /**
     * Forces shards back to life just as they were previewed, and returns those that still needed it. Acknowledged changes
     * may be lost, and readers are told. It is safe to repeat, and waits for each node that the plan does not call silent.
     * Fails with {@code CONFLICT} if the plan is outdated, if no shard needed it, or if this client reaches a node that the
     * cluster does not.
     */
    public CompletableFuture<List<Recovered>> recover(List<Recovered> plan) {
        return plan.isEmpty()
                ? CompletableFuture.completedFuture(plan)
                : MissingNodes.requireStopped(client)
                        .thenCompose(stopped -> client.call(new Recover(plan)))
                        .thenApply(Recoveries::steps);
    }

    /** Does the same for the preview of one shard. */
    public CompletableFuture<Recovered> recover(Recovered step) {
        return recover(List.of(step)).thenApply(done -> done.get(0));
    }

    /** Says where the history of {@link #recordRestore} would end. */
    public CompletableFuture<Restored> previewRestore() {
        return previewRestore(List.of());
    }

    /** Does the same for some shards, or with none for all. */
    public CompletableFuture<Restored> previewRestore(List<Integer> shards) {
        return client.call(new RecordRestore(0, true, shards));
    }

    /** Tells Kafka clients that the cluster last started from older copies of its disks. Cursors show that by themselves. */
    public CompletableFuture<Restored> recordRestore() {
        return recordRestore(List.of());
    }

    /** Does the same for some shards and for any that are held, or with none for all. */
    public CompletableFuture<Restored> recordRestore(List<Integer> shards) {
        return once(ticket -> new RecordRestore(ticket, false, shards));
    }

    /** Returns the shards in which a group that is not known may be one that a restore or a recovery has lost. */
    public CompletableFuture<GroupDoubt> previewAcceptNewGroups() {
        return client.call(new AcceptNewGroups(0));
    }

    /** Returns the Kafka groups that were refused while they might be lost ones, and have committed nothing since. */
    public CompletableFuture<List<String>> doubtedGroups() {
        return client.groups()
                .list()
                .thenApply(all -> all.stream()
                        .filter(GroupSummary::countsAsLost)
                        .map(GroupSummary::name)
                        .toList());
    }

    /** Does the same as {@link #acceptNewGroups(Collection, Collection)}, if there are no {@link #doubtedGroups}. */
    public CompletableFuture<GroupDoubt> acceptNewGroups() {
        return acceptNewGroups(List.of(), List.of());
    }

    /**
     * Takes unknown groups for new from now on. A consumer of a lost one that returns later is told nothing. Fails with
     * {@code CONFLICT} unless each of the {@link #doubtedGroups} is named. If any group is named, new ones are accepted all the same, so
     * that no more come to be doubted. The unnamed ones stay refused until the call is repeated.
     *
     * @param lost those that were in use before the loss. They start at their oldest records once they are resumed
     * @param fresh those that are new. They are dropped, and so start where their consumers ask
     */
    public CompletableFuture<GroupDoubt> acceptNewGroups(Collection<String> lost, Collection<String> fresh) {
        require(Collections.disjoint(lost, fresh), "A group is either lost or new.");
        Supplier<CompletableFuture<List<String>>> named =
                () -> doubtedGroups().thenApply(doubted -> requireNamed(doubted, lost, fresh));
        // Until the acceptance, a consumer's next try would make a dropped group again, and further ones can be
        // refused.
        return previewAcceptNewGroups()
                .thenCompose(doubt -> (lost.isEmpty() && fresh.isEmpty()
                                ? named.get()
                                : CompletableFuture.completedFuture(List.<String>of()))
                        .thenCompose(before -> callIfWanted(new AcceptNewGroups(doubt.checksum())))
                        .thenCompose(accepted -> named.get())
                        .thenCompose(doubted -> Futures.all(doubted.stream()
                                .filter(fresh::contains)
                                .map(client.groups().onlyIf(stillWanted)::drop)
                                .toList()))
                        .thenApply(dropped -> doubt));
    }

    private static List<String> requireNamed(List<String> doubted, Collection<String> lost, Collection<String> fresh) {
        List<String> unnamed = doubted.stream()
                .filter(group -> !lost.contains(group) && !fresh.contains(group))
                .toList();
        if (!unnamed.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Only you know whether these Kafka groups were in use before the loss: %s. Name each with --lost, and it"
                                    + " starts at its oldest records, or with --new, and it starts where its consumers ask.")
                            .formatted(String.join(", ", unnamed)));
        }
        return doubted;
    }

    /** One that another has overtaken was not made and never will be, so it takes a new turn. */
    private CompletableFuture<Reshaped> reshape(String feed, Shape shape, long deadline) {
        return this.<Reshaped>once(ticket -> new Reshape(ticket, feed, shape, false))
                .exceptionallyCompose(error -> {
                    if (!Futures.isRefusal(error, ErrorCode.CONFLICT)) {
                        return CompletableFuture.failedFuture(error);
                    }
                    return client.hasPassed(deadline)
                            ? Futures.refused(
                                    ErrorCode.BUSY, "Other moves of feed '" + feed + "' have kept this one waiting.")
                            : reshape(feed, shape, deadline);
                });
    }

    <R extends Message> CompletableFuture<R> once(LongFunction<Request<R>> request) {
        return once(request, client.deadlineMicros());
    }

    /** A request whose ticket has expired was not made and never will be, so it takes a new one. */
    private <R extends Message> CompletableFuture<R> once(LongFunction<Request<R>> request, long deadline) {
        return client.call(new GetTicket())
                .thenCompose(ticket -> callIfWanted(request.apply(ticket.number())))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.FENCED) && !client.hasPassed(deadline)
                        ? once(request, deadline)
                        : CompletableFuture.failedFuture(error));
    }

    private <R extends Message> CompletableFuture<R> callIfWanted(Request<R> request) {
        return stillWanted.get().thenCompose(wanted -> client.call(request).exceptionallyCompose(Admin::inDoubt));
    }

    private static <R> CompletableFuture<R> inDoubt(Throwable error) {
        if (Futures.cause(error) instanceof BraidException why && UNANSWERED.contains(why.code())) {
            String message = why.getMessage() + " The outcome is unknown: repeat the request until it is answered.";
            return CompletableFuture.failedFuture(new BraidException(why.code(), message, why.retryAfterMillis()));
        }
        return CompletableFuture.failedFuture(error);
    }

    private static @Nullable Long millisOf(@Nullable Duration duration) {
        return duration == null ? null : TimeUnit.MILLISECONDS.convert(duration);
    }
}
