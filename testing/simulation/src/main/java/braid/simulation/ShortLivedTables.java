package braid.simulation;

import static braid.model.Invariants.check;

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
import braid.model.Table;
import braid.model.TableRetention;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds tables that lose their history to a run that otherwise trims nothing, so the other readers show that nothing else is lost.
 * {@code clicks} has a short retention or a small size, and shares a feed with {@code invoices}, which keeps all. {@code drafts} is dropped.
 *
 * <p>A reader of that feed from its earliest change must get every invoice, and every click that was sent after it opened, with no gap. Or it must
 * be told that its cursor has expired. In the end no replica's history holds a draft, nor a click if those have a retention by time.
 */
final class ShortLivedTables implements Readers {
    private static final int BURST = 15;
    private static final int MOST_READERS = 4;

    private record Sent(String table, String key, CompletableFuture<Saved> outcome) {}

    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final Admin admin;
    private final SimHost host;
    private final BraidClient client;
    private final TableRetention retention;
    private final MarkedValues passing;
    private final MarkedValues lasting;
    private final List<Sent> sent = new ArrayList<>();
    private final List<MixedReader> readers = new ArrayList<>();
    private @Nullable CompletableFuture<?> drop;
    private boolean settled;

    ShortLivedTables(SimCluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.log = log;
        this.admin = cluster.operator.admin();
        this.host = cluster.newHost("short-lived");
        this.client = cluster.client(host);
        this.retention = random.nextInt(3) == 0
                ? TableRetention.DEFAULT.withSizeLimit(3_000)
                : TableRetention.of(Duration.ofMillis(500));
        this.passing = new MarkedValues(random);
        this.lasting = new MarkedValues(random);
        log.accept("clicks have " + retention);
        cluster.world.await(admin.createTable("clicks", 6, "", 2, retention));
        cluster.world.await(admin.createTable("invoices", 6));
        cluster.world.await(admin.createTable("drafts", 6));
        cluster.world.await(admin.createFeed("mixed", List.of("clicks", "invoices"), 2));
    }

    /** For a run that does trim: makes the other tables the short-lived ones. None goes below the plan's retention, by which the checks go. */
    static void raiseOrReset(SimCluster cluster, Table table, Consumer<String> log) {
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

    void writeSome() {
        for (int i = 0; i < BURST && !settled; i++) {
            String table = cluster.pick(
                    drop == null
                            ? List.of("clicks", "clicks", "invoices", "drafts")
                            : List.of("clicks", "clicks", "invoices"));
            boolean lasts = table.equals("invoices") || (table.equals("clicks") && retention.limitsSize());
            String key = "key" + sent.size();
            sent.add(new Sent(
                    table, key, client.writer().put(table, Bytes.utf8(key), (lasts ? lasting : passing).next())));
        }
    }

    @Override
    public void disturb() {
        if (drop == null && random.nextInt(4) == 0) {
            dropDrafts();
        } else if (readers.size() < MOST_READERS && random.nextBoolean()) {
            readers.add(new MixedReader());
        } else if (!readers.isEmpty() && !settled) {
            MixedReader reader = cluster.pick(readers);
            reader.stalled = !reader.stalled;
            reader.readOn();
        }
    }

    @Override
    public void settle() {
        settled = true;
        readers.add(new MixedReader());
        readers.forEach(reader -> {
            reader.stalled = false;
            reader.readOn();
        });
    }

    @Override
    public boolean isCaughtUp() {
        if (drop == null || drop.isCompletedExceptionally()) {
            dropDrafts();
        }
        return sent.stream().allMatch(write -> write.outcome.isDone())
                && readers.stream().allMatch(reader -> reader.lacking().isEmpty())
                && leftovers().isEmpty();
    }

    /** Reads the feed once more, now that the trims have been made. */
    void verify() {
        MixedReader last = new MixedReader();
        cluster.await(
                "a last reader of the mixed feed",
                () -> last.reader != null && last.lacking().isEmpty(),
                () -> "it lacks " + last.lacking());
        check(!last.ended || retention.limitsSize(), "A reader expired though nothing was left to trim");
    }

    @Override
    public String toString() {
        return "readers lack " + readers.stream().map(MixedReader::lacking).toList() + ", not erased from "
                + leftovers();
    }

    private void dropDrafts() {
        log.accept("dropping the table drafts");
        drop = admin.previewDropTable("drafts")
                .thenCompose(admin::dropTable)
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.NOT_FOUND)
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(error));
    }

    private List<String> leftovers() {
        return cluster.shardIds()
                .boxed()
                .flatMap(shard -> cluster.replicasOf(shard).stream()
                        .flatMap(node -> passing.filesOn(node.host.disk(), "history." + shard + ".").stream()
                                .map(file -> node.name() + "/" + file)))
                .toList();
    }

    private final class MixedReader {
        private final Map<String, Long> lastSequences = new HashMap<>();
        private final Set<String> keys = new HashSet<>();
        private @Nullable Reader reader;
        private int sentBefore = Integer.MAX_VALUE;
        private boolean stalled;
        private boolean ended;

        MixedReader() {
            ReadOptions options =
                    ReadOptions.feed("mixed").from(Start.earliest()).bufferBytes(1_000);
            Futures.whenDone(
                    host.loop(),
                    client.openReader(random.nextBoolean() ? options : options.wholeFeed()),
                    opened -> {
                        reader = opened;
                        sentBefore = sent.size();
                        opened.onReady(this::readOn);
                    },
                    refusal -> {
                        check(refusal.isRetryable(), "The mixed feed could not be opened", refusal);
                        ended = true;
                    });
        }

        void readOn() {
            try {
                for (Batch batch; reader != null && !stalled && !ended && (batch = reader.poll()) != null; ) {
                    batch.forEach(this::take);
                }
            } catch (BraidException refusal) {
                check(refusal.code() == ErrorCode.CURSOR_EXPIRED, "A reader of the mixed feed failed", refusal);
                ended = true;
            }
        }

        List<String> lacking() {
            return IntStream.range(0, ended ? 0 : sent.size())
                    .filter(i -> i >= sentBefore || sent.get(i).table.equals("invoices"))
                    .mapToObj(sent::get)
                    .filter(write -> !write.table.equals("drafts")
                            && !write.outcome.isCompletedExceptionally()
                            && !keys.contains(write.key))
                    .map(write -> write.table + "/" + write.key)
                    .toList();
        }

        private void take(Change change) {
            Long before = lastSequences.put(change.table() + "/" + change.partition(), change.sequence());
            boolean followsOn = before == null
                    ? change.sequence() == 1 || change.table().equals("clicks")
                    : change.sequence() == before + 1;
            if (!followsOn) {
                host.loop()
                        .fail(new AssertionError(
                                "A reader of the mixed feed got " + change + " after sequence number " + before));
            }
            keys.add(change.keyText());
        }
    }
}
