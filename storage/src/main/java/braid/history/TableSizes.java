package braid.history;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Stamps;
import braid.model.TableStamps;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How much each table has in one shard's ended files. A file's header and indexes are shared out among the tables that filled it.
 * What is left of them after a rewrite is no table's fault, and counts as overhead. Nothing is
 * read or kept until the first {@link #measure}, so a cluster whose tables all have one retention does not pay for this.
 */
public final class TableSizes {
    /** One file. The bytes of a table become 0 when it is trimmed, and then count as {@code trimmedBytes} until a rewrite. */
    static final class Measured {
        final StoredFile file;
        final int[] tables;
        final long[] bytes;
        final long overheadBytes;
        final boolean hasLongHeader;
        long keptBytes;
        long trimmedBytes;

        Measured(StoredFile file, Summary summary, boolean hasLongHeader) {
            double scale = summary.removed().isEmpty()
                    ? (double) file.bytes()
                            / Math.max(1, Arrays.stream(summary.tableBytes()).sum())
                    : 1;
            this.hasLongHeader = hasLongHeader;
            this.file = file;
            this.tables = summary.tables();
            this.bytes = Arrays.stream(summary.tableBytes())
                    .map(own -> Math.max(1, Math.round(own * scale)))
                    .toArray();
            this.keptBytes = Arrays.stream(bytes).sum();
            this.overheadBytes = summary.removed().isEmpty() ? 0 : file.bytes() - keptBytes;
        }
    }

    private record Found(Measured measured, PartitionSet removed) {}

    private final Archive archive;
    private final int shard;
    private final History history;
    private final Inventory inventory;
    private final NavigableMap<Long, Measured> files = new TreeMap<>();
    private final NavigableMap<Long, Measured> withSpareBytes = new TreeMap<>();
    private final NavigableMap<Integer, Long> keptByTable = new TreeMap<>();
    private final Map<Integer, Long> openByTable = new HashMap<>();
    private TableStamps trims = TableStamps.NONE;
    /** How far files lack tables. That is beyond the trims only until the log catches up, or after a forced recovery. */
    private TableStamps removed = TableStamps.NONE;

    private long keptBytes;
    private long overheadBytes;
    private boolean lacksTrim;
    private boolean isUsed;
    private CompletableFuture<Void> measuring = CompletableFuture.completedFuture(null);

    TableSizes(Archive archive, int shard, History history, Inventory inventory) {
        this.archive = archive;
        this.shard = shard;
        this.history = history;
        this.inventory = inventory;
    }

    /** Brings the sizes up to date. A damaged file is left out until it is repaired. */
    public CompletableFuture<Void> measure() {
        isUsed = true;
        if (measuring.isDone()) {
            measuring = inventory
                    .surveyed()
                    .thenCompose(surveyed -> measureEach(
                            inventory
                                    .retained(
                                            history.trimmedThrough(),
                                            history.durable().openStart())
                                    .stream()
                                    .filter(file -> file.isEnded() && !files.containsKey(file.start()))
                                    .toList()
                                    .iterator()))
                    .thenRun(this::followTrims);
        }
        return measuring;
    }

    /** Returns whether some table has been trimmed by itself, here or on a replica that a file came from. */
    public boolean hasTableTrims() {
        return lacksTrim || !history.trims().isUniform();
    }

    /** Returns the retained bytes of each table that has any. */
    public NavigableMap<Integer, Long> bytesByTable() {
        followTrims();
        return Collections.unmodifiableNavigableMap(keptByTable);
    }

    /** Returns the sum of those. */
    public long keptBytes() {
        followTrims();
        return keptBytes;
    }

    /** Returns about how much of a table has been sealed into the open file, since the first {@link #measure}. */
    public long openBytesOf(int table) {
        return openByTable.getOrDefault(table, 0L);
    }

    /** Returns what rewritten files take beyond the changes that are left in them. */
    public long overheadBytes() {
        return overheadBytes;
    }

    /** Returns the first file from a stamp on that retains some of a table, with the size of that part. */
    public @Nullable StoredFile nextFileOf(int table, long stamp) {
        for (Measured each : files.tailMap(Math.max(stamp, trims.of(table) > trims.all() ? trims.of(table) : 0))
                .values()) {
            int at = Arrays.binarySearch(each.tables, table);
            if (at >= 0 && each.bytes[at] > 0) {
                return new StoredFile(each.file.start(), each.file.end(), each.bytes[at], each.file.endedAtMillis());
            }
        }
        return null;
    }

    /** Extends a trim by what that costs no change: the oldest files that it leaves empty, and what files lack already. */
    public TableStamps extend(TableStamps trim) {
        long reached = trims.all();
        for (Measured each : files.values()) {
            if (each.file.start() > reached
                    || IntStream.range(0, each.tables.length)
                            .anyMatch(at -> each.bytes[at] > 0 && trim.of(each.tables[at]) < each.file.end())) {
                break;
            }
            reached = each.file.end();
        }
        return trim.max(removed).atLeast(reached > trims.all() ? reached : Stamps.NONE);
    }

    /** Returns the files that hold trimmed changes or a needlessly long header, oldest first. */
    Collection<Measured> withSpareBytes() {
        followTrims();
        return withSpareBytes.values();
    }

    /** Leaves out a file that has been replaced, until it is measured again. */
    void forget(long start) {
        Measured gone = files.remove(start);
        if (gone != null) {
            IntStream.range(0, gone.tables.length).forEach(at -> trim(gone, at));
            withSpareBytes.remove(start);
            overheadBytes -= gone.overheadBytes;
        }
    }

    void forgetAll() {
        List.copyOf(files.keySet()).forEach(this::forget);
        trims = TableStamps.NONE;
        removed = TableStamps.NONE;
    }

    void onSealed(List<Piece> pieces, boolean endsFile) {
        if (endsFile) {
            openByTable.clear();
        } else if (isUsed) {
            pieces.forEach(piece -> openByTable.merge(
                    PartitionIds.table(piece.partition()), (long) piece.body().length(), Long::sum));
        }
    }

    void onLackOfTrim() {
        lacksTrim = true;
    }

    /** Takes the sizes of a file that has just been rewritten. */
    void onReplaced(StoredFile file, Summary summary) {
        add(new Found(new Measured(file, summary, false), PartitionSet.NONE));
    }

    private CompletableFuture<Void> measureEach(Iterator<StoredFile> left) {
        if (!left.hasNext() || history.isDeleted()) {
            return CompletableFuture.completedFuture(null);
        }
        long start = left.next().start();
        return history.guarded(view -> start < view.starts()[0]
                        ? CompletableFuture.<Void>completedFuture(null)
                        : archive.copier().submit(() -> read(start)).thenAccept(found -> {
                            if (view.edition() == history.historyView().edition() || isUnchanged(found.measured.file)) {
                                add(found);
                            }
                        }))
                .exceptionallyCompose(error -> Futures.cause(error) instanceof BraidException
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(error))
                .thenCompose(done -> measureEach(left));
    }

    private boolean isUnchanged(StoredFile file) {
        return inventory.bytesOf(file.start()) == file.bytes()
                && file.end() <= history.durable().openStart();
    }

    private Found read(long start) {
        return HistoryFile.use(archive.disk(), shard, start, file -> {
            Summary stored = file.summary();
            Summary summary = stored.listsTables()
                    ? stored
                    : file.contents(stored.ends().length).summary();
            boolean hasLongHeader = ShortHeaders.isWorthwhile(stored, PartitionSet.NONE)
                    && !file.header().isShort();
            return new Found(new Measured(file.describe(), summary, hasLongHeader), summary.removed());
        });
    }

    private void add(Found found) {
        Measured added = found.measured;
        long end = added.file.end();
        followTrims();
        forget(added.file.start());
        if (end <= trims.all()) {
            return;
        }
        files.put(added.file.start(), added);
        overheadBytes += added.overheadBytes;
        if (added.hasLongHeader) {
            withSpareBytes.put(added.file.start(), added);
        }
        for (int at = 0; at < added.tables.length; at++) {
            keptByTable.merge(added.tables[at], added.bytes[at], Long::sum);
            keptBytes += added.bytes[at];
            if (trims.of(added.tables[at]) >= end) {
                trim(added, at);
            }
        }
        removed = removed.max(TableStamps.of(
                Stamps.NONE,
                found.removed
                        .tables()
                        .filter(table -> trims.of(table) < end)
                        .boxed()
                        .collect(Collectors.toMap(table -> table, table -> end))));
    }

    private void followTrims() {
        TableStamps before = trims;
        trims = history.trims();
        while (!files.isEmpty() && files.firstEntry().getValue().file.end() <= trims.all()) {
            forget(files.firstKey());
        }
        if (trims.equals(before)) {
            return;
        }
        for (int table : trims.beyond(before).tables()) {
            long from = Objects.requireNonNullElse(files.floorKey(before.of(table)), Stamps.NONE);
            for (Measured each : files.subMap(from, trims.of(table)).values()) {
                trim(each, Arrays.binarySearch(each.tables, table));
            }
        }
    }

    private void trim(Measured file, int at) {
        if (at >= 0 && file.bytes[at] > 0) {
            long bytes = file.bytes[at];
            keptByTable.computeIfPresent(file.tables[at], (table, kept) -> kept == bytes ? null : kept - bytes);
            keptBytes -= bytes;
            file.bytes[at] = 0;
            file.keptBytes -= bytes;
            file.trimmedBytes += bytes;
            withSpareBytes.put(file.file.start(), file);
        }
    }
}
