package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.client.Admin;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Saved;
import braid.client.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.Table;
import braid.model.TableRetention;
import braid.simulation.check.Loss;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds tables that lose their history to a run, whose other readers show that nothing else is lost.
 * {@code clicks} has a short retention or a small size, and shares a feed with {@code invoices}, which keeps all, whatever the cluster's retention. {@code drafts} is dropped, and made anew.
 *
 * <p>A reader of that feed from its earliest change must get every invoice, and every click that was sent after it opened, with no gap. Or it must
 * be told that its cursor has expired. In the end no replica's history holds a draft, nor a click if those have a retention by time.
 *
 * <p>A restore or a forced recovery may lose writes and undo the drop, and the operator then repeats it. Only later writes must be
 * read then. Their sequence numbers still show whether any invoice, or any change of the new table, was trimmed.
 *
 * <p>In half of the runs all three keep their latest values. No key of the feed is written twice, so a reader from a snapshot must
 * get every sequence number. Only a loss may make snapshots incomplete, and no replica keeps the values of the dropped table.
 */
final class ShortLivedTables implements Readers {
    private static final int BURST = 15;
    private static final int MOST_READERS = 4;

    private record Sent(String table, String key, CompletableFuture<Saved> outcome) {}

    private final SimCluster cluster;
    private final RandomGenerator random;

    private final Admin admin;
    private final SimHost host;
    private final BraidClient client;
    private final TableRetention retention;
    private final Feed mixed;
    private final ReusedTable drafts;
    private final boolean keepValues;
    private final Consumer<String> log;
    private final MarkedValues passing;
    private final MarkedValues lasting;
    private final List<Sent> sent = new ArrayList<>();
    private final List<MixedReader> readers = new ArrayList<>();
    private CompletableFuture<?> resumingTrims = CompletableFuture.completedFuture(null);

    /** The writes before this one may have been lost. */
    private int firstSafe;

    private boolean settled;

    ShortLivedTables(SimCluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.random = cluster.random();

        this.admin = cluster.operator.admin().unaligned();
        this.host = cluster.newHost("short-lived");
        this.client = cluster.client(host);
        this.retention = random.nextInt(3) == 0
                ? TableRetention.DEFAULT.withSizeLimit(3_000)
                : TableRetention.of(Duration.ofMillis(500));
        this.passing = new MarkedValues(random);
        this.lasting = new MarkedValues(random);
        log.accept("clicks have " + retention);
        cluster.world.await(admin.keeping(retention).createTable("clicks", 6, "", 2));
        if (cluster.plan.trims()) {
            cluster.history.allowTrimsByTable();
        }
        Admin keepingAll = cluster.plan.trims() ? admin.keeping(TableRetention.of(Duration.ofDays(1))) : admin;
        cluster.world.await(keepingAll.createTable("invoices", 6));
        this.drafts = new ReusedTable(cluster, keepingAll, client, passing, log);
        this.mixed = cluster.world.await(admin.createFeed("mixed", List.of("clicks", "invoices"), 2));
        this.log = log;
        this.keepValues = random.nextBoolean();
        log.accept("the short-lived tables keep " + (keepValues ? "latest values" : "changes"));
        for (String table : keepValues ? List.of("clicks", "invoices", ReusedTable.NAME) : List.<String>of()) {
            cluster.world.await(admin.keepLatest(table));
        }
    }

    /** For a run that does trim: makes the other tables the short-lived ones. None goes below the plan's retention, by which the checks go. */
    static void raiseOrReset(SimCluster cluster, Table table, Consumer<String> log) {
        cluster.history.allowTrimsByTable();
        Admin admin = cluster.operator.admin();
        long millis = cluster.plan.policy().retention().toMillis() * cluster.pick(List.of(0, 2, 100));
        log.accept("the retention of " + table.name() + " to " + millis + " ms");
        Futures.whenDone(
                cluster.operatorHost.loop(),
                admin.previewRetention(table.name(), millis, null).thenCompose(admin::changeRetention),
                done -> {},
                refusal -> check(
                        refusal.isRetryable() || refusal.code() == ErrorCode.CONFLICT,
                        "A retention was refused",
                        refusal));
    }

    /** Returns whether a change may be the next of its partition after the last one, or the first if there was none. */
    static boolean followsOn(SimCluster cluster, long slot, @Nullable Change last, Change next) {
        long before = last == null ? 0 : last.sequence();
        return next.sequence() == before + 1
                || (next.sequence() > before
                        && cluster.history.mayLackNumbers(
                                slot, last == null || last.isInSnapshot() ? 0 : last.stamp(), next.stamp()));
    }

    void writeSome() {
        if (!settled) {
            writeBurst();
        }
    }

    /** Drops {@code drafts}, or once that is done makes it anew. */
    void replaceDrafts() {
        drafts.moveOn();
    }

    private void writeBurst() {
        drafts.writeSome();
        for (int i = 0; i < BURST; i++) {
            String table = cluster.pick(List.of("clicks", "clicks", "invoices"));
            boolean lasts = table.equals("invoices") || (table.equals("clicks") && retention.limitsSize());
            String key = "key" + sent.size();
            sent.add(new Sent(
                    table, key, client.writer().put(table, Bytes.utf8(key), (lasts ? lasting : passing).next())));
        }
    }

    @Override
    public void disturb() {
        if (readers.size() < MOST_READERS && random.nextBoolean()) {
            readers.add(new MixedReader(keepValues && random.nextBoolean()));
        } else if (!readers.isEmpty() && !settled) {
            MixedReader reader = cluster.pick(readers);
            reader.stalled = !reader.stalled;
            reader.readOn();
        }
    }

    @Override
    public void settle() {
        settled = true;
        firstSafe = cluster.history.loss() == null ? 0 : sent.size();
        readers.add(new MixedReader(false));
        readers.forEach(reader -> {
            reader.stalled = false;
            reader.readOn();
        });
    }

    @Override
    public boolean isCaughtUp() {
        drafts.moveOn();
        resumeTrims();
        return drafts.isMadeAnew()
                && sent.stream().allMatch(write -> write.outcome.isDone())
                && readers.stream().allMatch(reader -> reader.lacking().isEmpty())
                && leftovers().isEmpty();
    }

    /** Reads the feed once more, now that the trims have been made. */
    void verify() {
        drafts.verify();
        if (cluster.history.loss() != null) {
            writeBurst();
            cluster.await(
                    "the last short-lived writes",
                    () -> sent.stream().allMatch(write -> write.outcome.isDone()),
                    this::toString);
            firstSafe = sent.size() - BURST;
        }
        MixedReader last = new MixedReader(false);
        cluster.await(
                "a last reader of the mixed feed",
                () -> last.reader != null && last.lacking().isEmpty(),
                () -> "it lacks " + last.lacking());
        check(
                !last.ended || retention.limitsSize() || cluster.history.loss() != null,
                "A reader expired though nothing was left to trim");
        if (keepValues) {
            verifySnapshot();
        }
        Loss loss = cluster.history.loss();
        if (loss != null) {
            verifySalvage(loss, "invoices", Start.earliest());
            if (keepValues) {
                verifySalvage(loss, "clicks", Start.snapshot());
            }
        }
    }

    /** All nodes have returned, so each acknowledged key is in the table or in a lost file, also if only its latest value was left. */
    private void verifySalvage(Loss loss, String name, Start from) {
        int id = mixed.tables().stream()
                .filter(table -> table.name().equals(name))
                .findAny()
                .orElseThrow()
                .id();
        Set<String> missing = sent.stream()
                .filter(write -> write.table.equals(name) && !write.outcome.isCompletedExceptionally())
                .map(Sent::key)
                .filter(key -> !loss.excuses(id, key))
                .collect(Collectors.toCollection(TreeSet::new));
        if (missing.isEmpty()) {
            return;
        }
        try (Reader reader = cluster.world.await(
                client.openReader(ReadOptions.feed(name).from(from).untilNow()))) {
            cluster.await(
                    "a reader of " + name + " to reach the end",
                    () -> {
                        for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                            batch.forEach(change -> missing.remove(change.keyText()));
                        }
                        return reader.isFinished();
                    },
                    this::toString);
        } catch (BraidException refusal) {
            // The operator is told of an incomplete snapshot, and a trim may overtake a whole one.
            check(
                    name.equals("clicks")
                            && (refusal.code() == ErrorCode.CONFLICT || refusal.code() == ErrorCode.CURSOR_EXPIRED),
                    "A table could not be read after a loss",
                    refusal);
            return;
        }
        check(missing.isEmpty(), "Acknowledged keys are in no table and no lost file", name, missing);
    }

    /** Trims may go on for a moment, and expire the first attempts. */
    private void verifySnapshot() {
        MixedReader[] last = {new MixedReader(true)};
        cluster.await(
                "a last snapshot of the mixed feed",
                () -> {
                    if (last[0].ended && !last[0].isIncomplete) {
                        last[0] = new MixedReader(true);
                    }
                    return last[0].isIncomplete
                            || (last[0].reader != null && last[0].lacking().isEmpty());
                },
                () -> "it lacks " + last[0].lacking());
    }

    @Override
    public String toString() {
        return "readers lack " + readers.stream().map(MixedReader::lacking).toList() + ", not erased from "
                + leftovers() + ", " + drafts;
    }

    /** After a loss of the catalog nothing is trimmed until an operator gives the retention again. */
    private void resumeTrims() {
        boolean isPaused = cluster.leaderOf(Catalog.SHARD)
                .map(leader -> leader.node().context().catalog())
                .filter(catalog -> catalog.get(Schema.DOUBT, "") != null || catalog.history() != 0)
                .isPresent();
        if (isPaused && resumingTrims.isDone()) {
            resumingTrims = admin.previewSettings(cluster.plan.policy().retention(), 0L, null)
                    .thenCompose(admin::changeSettings);
        }
    }

    private List<String> leftovers() {
        return cluster.shardIds()
                .skip(1)
                .boxed()
                .flatMap(shard -> cluster.replicasOf(shard).stream()
                        .flatMap(node -> Stream.of(
                                        passing.filesOn(node.host.disk(), "history." + shard + "."),
                                        node.host.disk().list("latest." + shard + "." + drafts.oldId() + "."),
                                        hasUntrimmedClicks(node, shard) ? List.of("log." + shard) : List.<String>of())
                                .flatMap(List::stream)
                                .map(file -> node.name() + "/" + file)))
                .toList();
    }

    /** They may be in no history file yet. */
    private boolean hasUntrimmedClicks(SimNode node, int shard) {
        PartitionSet clicks = PartitionSet.ofTables(mixed.tables().get(0).id());
        return !retention.limitsSize()
                && SimCluster.shardOn(node, shard)
                        .logs()
                        .retainedTables(clicks)
                        .findAny()
                        .isPresent();
    }

    private long slotOf(Change change) {
        return mixed.tables().stream()
                .filter(table -> table.name().equals(change.table()))
                .findAny()
                .orElseThrow()
                .slotOf(change.partition());
    }

    private final class MixedReader {
        private final Map<String, Change> lastChanges = new HashMap<>();
        private final Set<String> keys = new HashSet<>();
        private @Nullable Reader reader;
        private int sentBefore = Integer.MAX_VALUE;
        private boolean stalled;
        private final boolean isOfSnapshot;
        private boolean ended;
        private boolean isIncomplete;

        MixedReader(boolean isOfSnapshot) {
            this.isOfSnapshot = isOfSnapshot;
            ReadOptions options = ReadOptions.feed("mixed")
                    .from(isOfSnapshot ? Start.snapshot() : Start.earliest())
                    .bufferBytes(1_000);
            Futures.whenDone(
                    host.loop(),
                    client.openReader(random.nextBoolean() ? options : options.wholeFeed()),
                    opened -> {
                        reader = opened;
                        sentBefore = isOfSnapshot ? 0 : sent.size();
                        opened.onReady(this::readOn);
                    },
                    refusal -> {
                        check(
                                isIncomplete(refusal) || refusal.isRetryable(),
                                "The mixed feed could not be opened",
                                refusal);
                        ended = true;
                    });
        }

        void readOn() {
            try {
                for (Batch batch; reader != null && !stalled && !ended && (batch = reader.poll()) != null; ) {
                    batch.forEach(this::take);
                }
            } catch (BraidException refusal) {
                check(
                        isIncomplete(refusal)
                                || refusal.code() == ErrorCode.CURSOR_EXPIRED
                                || (refusal.code() == ErrorCode.CURSOR_UNSAFE && cluster.history.loss() != null),
                        "A reader of the mixed feed failed",
                        refusal);
                ended = true;
            }
        }

        private boolean isIncomplete(BraidException refusal) {
            isIncomplete = isOfSnapshot && refusal.code() == ErrorCode.CONFLICT && cluster.history.loss() != null;
            if (isIncomplete) {
                log.accept(refusal.getMessage());
            }
            return isIncomplete;
        }

        List<String> lacking() {
            return IntStream.range(firstSafe, ended ? 0 : sent.size())
                    .filter(i -> i >= sentBefore || sent.get(i).table.equals("invoices"))
                    .mapToObj(sent::get)
                    .filter(write -> !write.outcome.isCompletedExceptionally() && !keys.contains(write.key))
                    .map(write -> write.table + "/" + write.key)
                    .toList();
        }

        private void take(Change change) {
            Change last = lastChanges.put(change.table() + "/" + change.partition(), change);
            long before = last == null ? 0 : last.sequence();
            boolean isNext = (last == null && change.table().equals("clicks") && !isOfSnapshot)
                    || followsOn(cluster, slotOf(change), last, change);
            if (!isNext) {
                host.loop()
                        .fail(new AssertionError(
                                "A reader of the mixed feed got " + change + " after sequence number " + before));
            }
            keys.add(change.keyText());
        }
    }
}
