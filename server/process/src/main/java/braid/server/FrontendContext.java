package braid.server;

import braid.catalog.Catalog;
import braid.catalog.DeletedRecords;
import braid.catalog.EmptyStart;
import braid.catalog.Keeping;
import braid.catalog.LossMargin;
import braid.catalog.OffsetBases;
import braid.catalog.ShardNews;
import braid.client.BraidClient;
import braid.host.Loop;
import braid.host.Network;
import braid.host.real.Address;
import braid.host.real.MemoryBudget;
import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.Feed;
import braid.model.KafkaFormat;
import braid.model.ShardMap;
import braid.model.Stamps;
import braid.model.Token;
import braid.node.Node;
import braid.peer.NodeContext;
import braid.peer.PlainProducers;
import braid.peer.Tenants;
import braid.protocol.MonitorProtocol.Metrics;
import braid.protocol.MonitorProtocol.Readiness;
import braid.protocol.Use;
import braid.protocol.WriteProtocol.EarlierBatches;
import braid.shard.loss.Confirmations;
import braid.shard.move.InheritedSessions.ReadEarlierBatches;
import braid.topic.broker.Deliveries;
import braid.topic.broker.Deliveries.Reached;
import braid.topic.broker.Deliveries.Recipient;
import braid.topic.producer.ProducerRoster;
import io.netty.util.concurrent.EventExecutor;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one loop of a {@link Frontend} is handed. */
public final class FrontendContext {
    /**
     * What all frontends of a node have in common.
     *
     * @param ownToken with which a frontend reads on behalf of several callers; empty in a cluster without security
     * @param budget what the connections of every protocol draw on
     */
    public record Shared(Node node, Configuration configuration, String ownToken, MemoryBudget budget) {}

    private final Shared shared;
    private final Loop loop;
    private final Network network;
    private final EventExecutor thread;
    private final Confirmations confirmations;
    private volatile int recoveries;
    private volatile Map<Integer, Feed> tables = Map.of();
    private volatile Map<Integer, Keeping> kept = Map.of();
    private volatile Map<Integer, KafkaFormat> formats = Map.of();
    private volatile boolean hasWitnesses = true;
    private volatile Map<Integer, DeletedRecords> deleted = Map.of();
    private volatile boolean hasGroupsInDoubt;
    private volatile boolean hasAllFields;
    private volatile ShardMap shardMap = ShardMap.NONE;

    /** Belongs to the node's loop. */
    private @Nullable ShardNews news;

    /** {@code thread} is the loop as Netty sees it. */
    public FrontendContext(Shared shared, Loop loop, Network network, EventExecutor thread) {
        this.shared = shared;
        this.loop = loop;
        this.network = network;
        this.thread = thread;
        this.confirmations = new Confirmations(shared.node.context());
        shared.node.context().loop().execute(this::followCatalog);
    }

    public Loop loop() {
        return loop;
    }

    /** Returns the loop's way to the cluster's nodes. */
    public Network network() {
        return network;
    }

    public Configuration configuration() {
        return shared.configuration;
    }

    public MemoryBudget budget() {
        return shared.budget;
    }

    public boolean isSecured() {
        return !shared.ownToken.isEmpty();
    }

    public String ownToken() {
        return shared.ownToken;
    }

    public int nodeId() {
        return shared.node.context().self();
    }

    /** Returns a number that changes when a forced recovery or a restore may have lost tables. */
    public long catalogEpoch() {
        return shared.node.context().catalog().history();
    }

    /** Returns which shards have the changes, as far as this node knows. It has some once the node has described a table. */
    public ShardMap shardMap() {
        return shardMap;
    }

    /** See {@link ShardNews#after}. The answer comes on the loop. */
    public CompletableFuture<ShardMap> shardsAfter(int ended) {
        return atNode(() -> {
                    NodeContext node = shared.node.context();
                    news = news != null ? news : new ShardNews(node.loop(), node.catalog());
                    return news.after(ended);
                })
                .thenApplyAsync(heard -> shardMap, loop);
    }

    /** Asks what a session saved in the shards before one. The answer comes on the loop. */
    public CompletableFuture<EarlierBatches> earlierBatches(int shard, long session) {
        return atNode(() -> shared.node.context().leaders().call(new ReadEarlierBatches(shard, session)))
                .whenCompleteAsync((found, failure) -> {}, loop);
    }

    /** Returns a count that rises whenever a table or a feed may have been dropped or lost. */
    public long catalogDrops() {
        return shared.node.context().catalog().drops();
    }

    /** Returns where this node's own services are, on {@link #network()}. */
    public String nodeAddress() {
        return nodeAddressIn(shared.configuration);
    }

    static String nodeAddressIn(Configuration file) {
        Address listen = Settings.listenIn(file);
        return (listen.isWildcard() ? new Address("127.0.0.1", listen.port()) : listen).toString();
    }

    /** Begins a client of this node that runs on the loop. No other node knows the {@link #ownToken()}. */
    public BraidClient.Builder client(String token) {
        BraidClient.Builder builder =
                BraidClient.builder().servers(nodeAddress()).token(token).loop(loop, network);
        return isSecured() && token.equals(ownToken()) ? builder.withoutAddressSearch() : builder;
    }

    /** Runs a job on the node's thread of this name. The answer comes on the loop. */
    public <T> CompletableFuture<T> onThread(String name, Callable<T> job) {
        return atNode(() -> shared.node.context().host().worker(name).submit(job))
                .whenCompleteAsync((done, failure) -> {}, loop);
    }

    public void onProducerDropped() {
        shared.node.context().counters().droppedProducers().add();
    }

    /** See {@link ProducerRoster#announceDeparture}. */
    public void onProducerLeft(int connection, BitSet intakes) {
        NodeContext node = shared.node.context();
        node.loop().execute(() -> ProducerRoster.announceDeparture(node, connection, intakes));
    }

    /** Counts what a token has read from a frontend's own cache. */
    public void onRead(Token reader, long bytes) {
        tenants().count(Use.Resource.READS, Use.Tenant.token(reader.name()), bytes, false);
    }

    public Tenants tenants() {
        return shared.node.context().counters().tenants();
    }

    /** Returns a share of the budget for state that the loop owns. Its eviction is a task of its own. */
    public MemoryBudget.Share newShare(Runnable onEvicted) {
        return shared.budget.newShare(thread, () -> loop.execute(onEvicted));
    }

    /** Returns why clients would be better served by another node just now, if they would. */
    public Optional<BraidException> trouble() {
        return shared.node.reach().trouble();
    }

    /** Returns whether that trouble is more than a pause that is over. */
    public boolean isCutOff() {
        return shared.node.reach().isCutOff();
    }

    /** Returns how many forced recoveries the node has heard of. */
    public int recoveries() {
        return recoveries;
    }

    /** Returns a table's own feed as the node's catalog has it now. One that the catalog lacks is returned as it is. */
    public Feed current(Feed table) {
        Feed current = tables.get(table.id());
        return current != null && current.identity() == table.identity() ? current : table;
    }

    /** Returns a feed's format as the node's catalog has it now. */
    public KafkaFormat formatOf(Feed feed) {
        return formats.getOrDefault(feed.id(), feed.kafkaFormat());
    }

    /** Returns whether a feed's Kafka topic has compacted records, as far as the node has heard. */
    public boolean isCompacted(Feed feed) {
        return keepingOf(feed).compaction() != null;
    }

    /** Returns whether the topic compacts its new records too, which must then have keys. */
    public boolean isCompacting(Feed feed) {
        return keepingOf(feed).needsKeys();
    }

    /** Returns whether the catalog must hear of a record without a key before that is saved in a table. */
    public boolean isNotedAsAllKeyed(Feed table) {
        return keepingOf(table).keyFacts().allKeyedIn() != 0;
    }

    /** See {@link Keeping#hasAllFields}. */
    public boolean hasAllFields() {
        return hasAllFields;
    }

    /** Gives the present millisecond if a topic's committed offsets are to be dated, since it may give up tombstones; or 0. */
    public CompletableFuture<Long> timeOfCommitIn(Feed feed) {
        return hasAllFields && feed.isPinned() && keepingOf(feed).latest()
                ? now()
                : CompletableFuture.completedFuture(0L);
    }

    /** Finds out whether a compacted topic may have given up a tombstone that was in its history at some millisecond. */
    public CompletableFuture<Boolean> mayHaveForgottenSince(Feed feed, long millis) {
        Keeping keeping = keepingOf(feed);
        CompactionRules rules = keeping.compaction();
        return rules == null
                ? CompletableFuture.completedFuture(false)
                : now().thenApply(now ->
                        now - millis >= rules.tombstoneMillis() || Stamps.toMillis(keeping.changed()) >= millis);
    }

    /**
     * Gives nothing unless a loss has {@linkplain LossMargin renumbered} a partition since it had an offset, and then the millisecond by
     * which a consumer must have reached that to go on from it.
     */
    public CompletableFuture<Optional<Long>> soundUntil(Feed feed, int partition, long offset) {
        if (recoveries == 0 || !feed.isPinned()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Catalog catalog = shared.node.context().catalog();
        return CompletableFuture.supplyAsync(
                        () -> OffsetBases.of(catalog, feed, partition)
                                .renumberings(catalog, feed)
                                .tailMap(offset, false)
                                .values()
                                .stream()
                                .min(Long::compare),
                        shared.node.context().loop())
                .whenCompleteAsync((found, failure) -> {}, loop);
    }

    /** See {@link EmptyStart#requireNoneIn}. The answer comes on the loop. */
    public CompletableFuture<Void> requireNoEmptyStart(Feed topic, int partition) {
        return CompletableFuture.runAsync(
                        () -> EmptyStart.requireNoneIn(
                                topic, partition, shared.node.context().catalog()),
                        shared.node.context().loop())
                .whenCompleteAsync((done, failure) -> {}, loop);
    }

    private CompletableFuture<Long> now() {
        return atNode(() -> CompletableFuture.completedFuture(
                        shared.node.context().clock().millis()))
                .thenApplyAsync(millis -> millis, loop());
    }

    private Keeping keepingOf(Feed feed) {
        Keeping known = kept.get(feed.id());
        return known == null ? Keeping.none(feed.id()) : known;
    }

    /** Returns the offset below which a Kafka partition's records are deleted, as far as the node has heard. */
    public long deletedBelow(Feed feed, int partition) {
        DeletedRecords ofTable = deleted.get(feed.id());
        return ofTable == null ? 0 : ofTable.offsetIn(partition);
    }

    /** Returns a number that rises whenever what a frontend keeps of a feed's changes may have an erased value. */
    public long erasuresOf(Feed feed) {
        return shared.node.readBuffers().dropsOf(feed);
    }

    /** Completes on the loop once the node's catalog has all that was decided before. */
    public CompletableFuture<?> refreshCatalog() {
        return atNode(() -> shared.node.context().catalog().refresh()).whenCompleteAsync((done, failure) -> {}, loop);
    }

    /** Returns whether one of so many recoveries, or a later one, may have lost groups for which no operator has accounted. */
    public boolean hasGroupsInDoubt(int knownRecoveries) {
        return recoveries < knownRecoveries || hasGroupsInDoubt;
    }

    /** See {@link Confirmations#confirm}. The answer comes on the loop. */
    CompletableFuture<Void> confirm(BitSet shards, int known) {
        return atNode(() -> confirmations.confirm(shards, known)).whenCompleteAsync((done, failure) -> {}, loop);
    }

    /** Fails after some seconds if one of the shards has no majority, or none that this node reaches. */
    public CompletableFuture<Void> requireMajorities(BitSet shards) {
        return confirm(shards, recoveries);
    }

    /** A connection of a Kafka client. */
    public interface PlainSender extends PlainProducers.Sender {}

    public void addPlainSender(long client, PlainSender sender) {
        shared.node.reach().producers().add(client, sender);
    }

    public void removePlainSender(long client, PlainSender sender) {
        shared.node.reach().producers().remove(client, sender);
    }

    /** See {@link PlainProducers#mustWait}. The answer comes on the loop. */
    public CompletableFuture<Boolean> mustPlainWriteWait(long client, long waitedMicros, long ticket) {
        return atNode(() -> shared.node.reach().producers().mustWait(client, waitedMicros, ticket))
                .whenCompleteAsync((waits, failure) -> {}, loop);
    }

    /** See {@link Deliveries#add}. */
    public void addDelivery(long client, Feed feed, int stream, long from, long to, BooleanSupplier isConnected) {
        shared.node.deliveries().add(new Recipient(client, feed.identity(), stream), from, to, isConnected);
    }

    /** See {@link Deliveries#addByReader}. */
    public void addReading(long client, Feed feed, int stream, long from, long to, BooleanSupplier connection) {
        shared.node.deliveries().addByReader(new Recipient(client, feed.identity(), stream), from, to, connection);
    }

    public record Delivery(Feed feed, int stream, long to) {}

    /** See {@link Deliveries#tellWitnesses}. The answer comes on the loop. */
    public CompletableFuture<Boolean> tellWitnesses(long client, List<Delivery> deliveries) {
        if (!hasWitnesses) {
            return CompletableFuture.completedFuture(false);
        }
        List<Reached> offsets = deliveries.stream()
                .map(each -> new Reached(new Recipient(client, each.feed.identity(), each.stream), each.to))
                .toList();
        return atNode(() -> shared.node.deliveries().tellWitnesses(client, offsets))
                .whenCompleteAsync((heard, failure) -> {}, loop);
    }

    /** See {@link Deliveries#interrupt}. */
    public void interruptDeliveries(long client, Feed feed, int stream) {
        shared.node.deliveries().interrupt(new Recipient(client, feed.identity(), stream));
    }

    /** Returns whether the node has just stood still, so that its clients may have left unnoticed. */
    public boolean isWaking() {
        return shared.node.reach().isWaking();
    }

    /** Calls back on the loop when {@link #trouble()} begins and when it ends. */
    public void onTroubleChange(Runnable listener) {
        shared.node.context().loop().execute(() -> shared.node.reach().onChange(() -> loop.execute(listener)));
    }

    /** Asks the node, with no token, whether it has caught up. The answer may come on another thread. */
    public CompletableFuture<Readiness> readiness() {
        return atNode(shared.node.monitor()::readiness);
    }

    /** Asks the node for its metrics, with the secret of the asker's token. The answer may come on another thread. */
    public CompletableFuture<Metrics> metrics(String secret) {
        Node node = shared.node;
        return atNode(() -> node.access()
                .admitWatcher(secret)
                .thenCompose(admitted -> node.monitor().metrics()));
    }

    private void followCatalog() {
        Catalog catalog = shared.node.context().catalog();
        kept = Keeping.follow(catalog, Keeping::latest);
        deleted = DeletedRecords.follow(catalog);
        Runnable copy = () -> {
            hasAllFields = Keeping.hasAllFields(catalog);
            hasGroupsInDoubt = !catalog.recoveriesWithGroupsInDoubt().isEmpty();
            recoveries = catalog.recoveries().size();
            shardMap = catalog.shardMap().ranges().isEmpty() ? shardMap : catalog.shardMap();
            tables = catalog.tables();
            hasWitnesses = Deliveries.hasWitnessesAmong(catalog.members().size());
            formats = catalog.kafkaFormats();
        };
        catalog.onChange(copy);
        copy.run();
    }

    private <T> CompletableFuture<T> atNode(Supplier<CompletableFuture<T>> question) {
        return CompletableFuture.completedFuture(question)
                .thenComposeAsync(Supplier::get, shared.node.context().loop());
    }
}
