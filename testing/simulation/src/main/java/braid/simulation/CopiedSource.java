package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.Catalog;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.model.Stamps;
import braid.model.Table;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A growing list of changes, and the checks of its copy. If each is saved once, in order and with no gap, then a partition's
 * n-th change is the list's n-th for that partition. So every delivery is checked by its sequence number, whatever was trimmed or lost.
 */
final class CopiedSource {
    static final String FEED = "copy";
    static final String WRITER = "copier";

    private static final int KEYS = 30;
    private static final long MICROS_FOR_EACH = 5_000;

    /** What a program learns when it opens the name. A checkpoint's state counts the changes before it. */
    record Opened(long epoch, boolean lostHistory, @Nullable Checkpoint checkpoint) {
        int saved() {
            return checkpoint == null ? 0 : Integer.parseInt(checkpoint.state().text());
        }

        /** Returns where the manual tells a program to go on: at the checkpoint, or after a loss before that. */
        int start() {
            return lostHistory ? 0 : saved();
        }
    }

    private record Row(String table, String key, boolean isDelete, long sequence) {}

    private final SimCluster cluster;
    private final List<Table> tables;
    private final SimHost host;
    private final BraidClient client;
    private final LongSupplier lowestClockMillis;
    private final List<Row> rows = new ArrayList<>();
    private final Map<String, Long> lengths = new HashMap<>();
    private final Set<Integer> read = new HashSet<>();
    private final Set<Long> epochs = new HashSet<>();

    /** What was saved although its epoch had a successor by the time of the call. */
    private final List<String> savedWhenFenced = new ArrayList<>();

    private @Nullable Reader reader;
    private int firstOfTheLast = -1;
    private Table table;
    private long nextAtMicros;
    private long growsUntilMicros;
    private long highestEpoch;
    private int highestCheckpoint;
    private boolean ending;

    CopiedSource(SimCluster cluster, List<Table> tables) {
        this.cluster = cluster;
        this.tables = tables;
        this.table = tables.get(0);
        this.host = cluster.newHost("copy-reader");
        this.client = cluster.client(host);
        this.lowestClockMillis = cluster.times.watchClocks();
        openReader();
    }

    /** The load is for a while only: with this run's tiny windows, a slow disk falls ever further behind it. */
    void growFor(long micros) {
        var unused = size();
        nextAtMicros = cluster.world.nowMicros();
        growsUntilMicros = nextAtMicros + micros;
    }

    int size() {
        for (;
                !ending && nextAtMicros < Math.min(growsUntilMicros, cluster.world.nowMicros());
                nextAtMicros += MICROS_FOR_EACH) {
            table = cluster.random().nextInt(6) == 0 ? cluster.pick(tables) : table;
            add(table, cluster.random().nextInt(1 + cluster.random().nextInt(KEYS)));
        }
        return rows.size();
    }

    /** Returns whether a refusal tells of changes that a moved shard has lost. The manual then has a program accept the loss. */
    boolean isGap(ErrorCode why, String message) {
        return why == ErrorCode.NOT_FOUND
                && message.contains("may have been lost with shard")
                && cluster.history.loss() != null
                && cluster.plan.hasMoves();
    }

    /** Checks why a program's writer has ended, and returns whether the program opens the name again. */
    boolean comesBackAfter(ErrorCode why) {
        boolean isPassing = why.isRetryable() || (why == ErrorCode.WRITER_FORGOTTEN && cluster.history.loss() != null);
        check(isPassing || why == ErrorCode.FENCED, "A named writer was refused", why);
        // An opening that its caller has given up may still fence the last program, so that one always comes back.
        return isPassing || ending || cluster.random().nextInt(3) == 0;
    }

    void stopGrowing() {
        var unused = size();
        ending = true;
    }

    /** Positions have gaps and differ in length. */
    static Bytes positionOf(int index) {
        return Bytes.utf8((1_000_000 + index / 2 * 7) + (index % 2 == 0 ? "" : "x"));
    }

    void send(int index, NamedWriter writer) {
        Row row = rows.get(index);
        writer.write(
                row.table,
                Bytes.utf8(row.key),
                row.isDelete ? null : Bytes.utf8("value"),
                List.of(new Header("note", Bytes.utf8(noteOf(index, writer.epoch())))),
                positionOf(index));
    }

    String tableOf(int index) {
        return rows.get(index).table;
    }

    /** Returns a change as a line for HTTP. */
    String lineOf(int index, long epoch) {
        Row row = rows.get(index);
        return "{\"position\": \"%s\", \"key\": \"%s\", \"headers\": {\"note\": \"%s\"}, %s}"
                .formatted(
                        positionOf(index).text(),
                        row.key,
                        noteOf(index, epoch),
                        row.isDelete ? "\"op\": \"delete\"" : "\"value\": \"value\"");
    }

    private String noteOf(int index, long epoch) {
        return index + (epoch < highestEpoch ? " fenced" : "");
    }

    /** Returns the check of a writer whose opening begins now. */
    Consumer<Opened> onOpening() {
        long earlierEpoch = highestEpoch;
        int earlierCheckpoint = highestCheckpoint;
        return writer -> {
            boolean hasLoss = cluster.history.loss() != null;
            // Only the clocks can tell a cluster about the epochs that it has lost.
            boolean isUntold = hasLoss && lowestClockMillis.getAsLong() <= Stamps.toMillis(earlierEpoch);
            check(
                    isUntold || (writer.epoch() > earlierEpoch && epochs.add(writer.epoch())),
                    "An epoch went back",
                    writer.epoch(),
                    earlierEpoch);
            highestEpoch = writer.epoch() > earlierEpoch ? Math.max(highestEpoch, writer.epoch()) : writer.epoch();
            check(hasLoss || !writer.lostHistory(), "A writer was told of a loss that there was not");
            Checkpoint found = writer.checkpoint();
            int count = writer.saved();
            check(hasLoss || count >= earlierCheckpoint, "A checkpoint went back", count, earlierCheckpoint);
            check(
                    found == null || found.position().equals(positionOf(count - 1)),
                    "A checkpoint has another position",
                    count);
        };
    }

    /** Returns what to run if a checkpoint that is asked for now is saved. */
    Runnable onCheckpointing(long epoch, int count) {
        boolean isFenced = epoch < highestEpoch;
        return () -> {
            highestCheckpoint = Math.max(highestCheckpoint, count);
            if (isFenced) {
                savedWhenFenced.add("checkpoint " + count);
            }
        };
    }

    /** Ends the source with a change of every key, whose sequence numbers vouch for all before. Those must be read. */
    void finish(BooleanSupplier isCopied, Supplier<String> state) {
        cluster.await("the source to be copied", isCopied, state);
        if (reader != null) {
            reader.close();
        }
        // The way through many ended shards can take longer than a short retention keeps the last changes.
        boolean isLongWay = cluster.plan.hasMoves() && cluster.plan.trims();
        Reader last =
                cluster.world.await(client.openReader(isLongWay ? options().from(Start.latest()) : options()));
        reader = last;
        last.onReady(() -> readOn(last));
        addLastChanges();
        cluster.await("the last changes to be copied", isCopied, state);
        cluster.await(
                "the last changes to be read",
                () -> read.stream().filter(index -> index >= firstOfTheLast).count() == size() - firstOfTheLast,
                state);
        firstOfTheLast = -1;
        cluster.await(
                "the catalog to have a leader",
                () -> cluster.leaderOf(Catalog.SHARD).isPresent(),
                state);
        Catalog catalog =
                cluster.leaderOf(Catalog.SHARD).orElseThrow().node().context().catalog();
        boolean wasRolledBackUnnoticed =
                cluster.history.loss() != null && catalog.recoveries().isEmpty();
        check(
                wasRolledBackUnnoticed || savedWhenFenced.isEmpty(),
                "A fenced writer has saved something",
                savedWhenFenced);
    }

    private void addLastChanges() {
        firstOfTheLast = size();
        for (int key = 0; key < KEYS; key++) {
            for (Table each : tables) {
                add(each, key);
            }
        }
    }

    private void add(Table to, int key) {
        long sequence = lengths.merge(to.name() + "/" + to.partitionOf(Bytes.utf8("k" + key)), 1L, Long::sum);
        rows.add(new Row(to.name(), "k" + key, cluster.random().nextInt(10) == 0, sequence));
    }

    private static ReadOptions options() {
        return ReadOptions.feed(FEED).from(Start.earliest());
    }

    private void openReader() {
        Futures.whenDone(
                host.loop(),
                client.openReader(options()),
                opened -> {
                    reader = opened;
                    opened.onReady(() -> readOn(opened));
                },
                this::onReaderEnded);
    }

    private void readOn(Reader own) {
        try {
            for (Batch batch; reader == own && (batch = own.poll()) != null; ) {
                batch.forEach(this::take);
            }
        } catch (BraidException refusal) {
            reader = null;
            own.close();
            host.loop().execute(() -> onReaderEnded(refusal));
        } catch (RuntimeException broken) { // The library would only end the reader.
            host.loop().fail(broken);
        }
    }

    private void onReaderEnded(BraidException why) {
        check(
                why.isRetryable()
                        || why.code() == ErrorCode.CURSOR_EXPIRED
                        || why.code() == ErrorCode.CURSOR_UNSAFE
                        || why.code() == ErrorCode.CLOSED,
                "The copy's reader failed",
                why);
        // A short retention may have taken the last changes too. The next reader must then get all of a new round.
        if (why.code() == ErrorCode.CURSOR_EXPIRED && cluster.plan.trims() && firstOfTheLast >= 0) {
            addLastChanges();
        }
        if (why.code() != ErrorCode.CLOSED) {
            host.loop().schedule(100_000, this::openReader);
        }
    }

    private void take(Change change) {
        String note = String.valueOf(change.headers().get(0).valueText());
        int index = Integer.parseInt(note.replace(" fenced", ""));
        Row seen = new Row(change.table(), change.keyText(), change.value() == null, change.sequence());
        check(
                seen.equals(rows.get(index)),
                "A position was saved twice, out of order, or behind a gap",
                index,
                seen,
                rows.get(index));
        if (note.endsWith("fenced")) {
            savedWhenFenced.add("change " + index);
        }
        read.add(index);
    }
}
