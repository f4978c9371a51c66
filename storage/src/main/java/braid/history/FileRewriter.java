package braid.history;

import braid.host.Disk;
import braid.link.Futures;
import braid.model.ErasedKeys;
import braid.model.PartitionSet;
import braid.model.TableStamps;
import braid.readiness.Visits;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Gets the changes of trimmed tables, or erased values, out of the ended files that are still needed. It copies the other blocks as they are
 * into a new file with the same windows, which then takes the old one's name. Each replica does so in its own time.
 */
public final class FileRewriter {
    /** A file is rewritten at once if that frees this part of what it copies. */
    private static final int WORTHWHILE_DIVISOR = 16;
    /** For less, it is rewritten again only after this part of its age, so that many retentions do not mean as many rewrites. */
    private static final int REST_DIVISOR = 4;

    private final Archive archive;
    private final int shard;
    private final History history;
    private final Inventory inventory;
    private final HistoryWriter writer;
    private final String draftName;
    /** By the start of a file, when it was last rewritten. */
    private final NavigableMap<Long, Long> rewrittenAtMillis = new TreeMap<>();

    private CompletableFuture<?> replacing = CompletableFuture.completedFuture(null);
    private long draftedStart;
    private boolean busy;
    private boolean lackedRoom;

    FileRewriter(Archive archive, int shard, History history, Inventory inventory, HistoryWriter writer) {
        this.archive = archive;
        this.shard = shard;
        this.history = history;
        this.inventory = inventory;
        this.writer = writer;
        this.draftName = HistoryFile.Draft.REWRITTEN.nameIn(shard);
    }

    /**
     * Rewrites the {@linkplain TableSizes#measure measured} files that are due, one after the other. Those of dropped tables always are.
     *
     * @param mayShorten whether every release that may yet open this folder reads {@link ShortHeaders}
     */
    public void rewriteDue(IntPredicate isDropped, boolean mayShorten) {
        if (busy || history.isDeleted() || !history.isCheckedAtStart()) {
            return;
        }
        rewrittenAtMillis.headMap(history.trimmedThrough()).clear();
        // Until a trim is checkpointed, a restart may seal the file's last windows again.
        TableStamps trims = history.checkpointedTrims();
        long goingWhole = history.sizes().extend(TableStamps.NONE).all();
        history.sizes().withSpareBytes().stream()
                .filter(each -> each.file.end() > goingWhole
                        && !history.isDamaged(each.file)
                        && ((mayShorten && each.hasLongHeader && each.file.end() < history.checkpointedThrough())
                                || isDue(each, trims, isDropped)))
                .findFirst()
                .ifPresent(due -> {
                    busy = true;
                    draftedStart = due.file.start();
                    Futures.whenDone(
                            archive.loop(),
                            rewrite(
                                    due.file,
                                    PartitionSet.ofTables(trims.only(table -> trims.of(table) >= due.file.end())
                                            .tables()),
                                    ErasedKeys.NONE,
                                    mayShorten),
                            replaced -> {
                                busy = false;
                                if (replaced) {
                                    rewriteDue(isDropped, mayShorten);
                                }
                            },
                            damaged -> busy = false);
                });
    }

    /** Returns whether a rewrite has found no room since the last call. */
    public boolean takeLackOfRoom() {
        boolean lacked = lackedRoom;
        lackedRoom = false;
        return lacked;
    }

    /** Returns whether there may be a draft of a file that starts before a stamp. */
    boolean isDraftingBefore(long stamp) {
        return busy && draftedStart < stamp;
    }

    boolean isBusy() {
        return busy;
    }

    /** Rewrites a file if it has an erased value, and returns whether it then has none. The rewriter must not be busy. */
    CompletableFuture<Boolean> erase(StoredFile file, ErasedKeys erased) {
        busy = true;
        draftedStart = file.start();
        return history.guarded(view -> isRetained(file)
                        ? archive.rewriter().submit(() -> holds(file, erased))
                        : CompletableFuture.completedFuture(true))
                .thenCompose(holds -> holds
                        ? rewrite(file, PartitionSet.NONE, erased, false)
                        : CompletableFuture.completedFuture(true))
                .whenComplete((isErased, error) -> busy = false);
    }

    /** Is not done while a file may have changed without the loop knowing. */
    CompletableFuture<?> replacing() {
        return replacing;
    }

    /** Deletes what a rewrite has left unfinished. Blocks. */
    private void deleteDraft() throws IOException {
        archive.disk().delete(draftName);
    }

    private CompletableFuture<Boolean> discardDraft() {
        return archive.rewriter().submit(() -> {
            deleteDraft();
            return false;
        });
    }

    private boolean isDue(TableSizes.Measured each, TableStamps trims, IntPredicate isDropped) {
        int[] leaving = Arrays.stream(each.tables)
                .filter(table -> trims.of(table) >= each.file.end())
                .toArray();
        long now = archive.clock().millis();
        Long last = rewrittenAtMillis.get(each.file.start());
        return leaving.length > 0
                && (last == null
                        || each.trimmedBytes >= each.keptBytes / WORTHWHILE_DIVISOR
                        || now - last >= (last - each.file.endedAtMillis()) / REST_DIVISOR
                        || Arrays.stream(leaving).anyMatch(isDropped));
    }

    /** Returns whether the file was replaced. */
    private CompletableFuture<Boolean> rewrite(
            StoredFile file, PartitionSet leaving, ErasedKeys erased, boolean mayShorten) {
        return history.guarded(view -> !isRetained(file)
                ? CompletableFuture.completedFuture(false)
                : archive.rewriter()
                        .submit(() -> draft(file, leaving, erased, mayShorten))
                        .whenComplete((summary, damage) -> lackedRoom |= damage == null && summary.isEmpty())
                        .thenCompose(summary -> summary.isPresent()
                                        && isRetained(file)
                                        && view.edition()
                                                == history.historyView().edition()
                                ? replace(file.start(), summary.get())
                                : discardDraft()));
    }

    private boolean isRetained(StoredFile file) {
        return !history.isDeleted()
                && inventory.has(file.start())
                && file.end() > history.trimmedThrough()
                && file.end() <= history.durable().openStart();
    }

    private CompletableFuture<Boolean> replace(long start, Summary summary) {
        CompletableFuture<Boolean> replaced = archive.writer(shard)
                .submit(() -> writer.replace(start, draftName))
                .thenApply(file -> {
                    inventory.onReplaced(file);
                    history.onMoved();
                    history.sizes().onReplaced(file, summary);
                    archive.onRewritten(file.bytes());
                    rewrittenAtMillis.put(start, archive.clock().millis());
                    return true;
                });
        replacing = replaced;
        return replaced;
    }

    private boolean holds(StoredFile file, ErasedKeys erased) {
        Summary summary = read(file, HistoryFile::summary);
        long windows = summary.windowsOf(erased.partitions(), new Visits());
        return IntStream.range(0, summary.ends().length)
                .filter(index -> (windows >>> index & 1) != 0 && summary.after(index) < erased.through())
                .anyMatch(index -> read(
                        file,
                        old -> old.window(summary.offsets()[index], summary.after(index))
                                .holds(old, erased)));
    }

    /** Writes and syncs the new file, and returns its summary, or nothing if there is no room. Runs on a worker. */
    private Optional<Summary> draft(StoredFile file, PartitionSet leaving, ErasedKeys erased, boolean mayShorten)
            throws IOException {
        Disk disk = archive.disk();
        deleteDraft();
        try (Disk.File draft = disk.create(draftName)) {
            Summary before = read(file, HistoryFile::summary);
            HistoryFile.Header header = read(file, HistoryFile::header);
            if (mayShorten && !header.isShort() && ShortHeaders.isWorthwhile(before, leaving)) {
                header = ShortHeaders.shorten(header, before);
            }
            long offset = append(draft, 0, HistoryFile.encodeHeader(header.without(leaving)));
            for (int window = 0; window < before.ends().length; window++) {
                int index = window;
                offset = append(
                        draft,
                        offset,
                        read(
                                file,
                                old -> old.window(before.offsets()[index], before.after(index))
                                        .readWithout(old, leaving, erased)));
            }
            HistoryFile.Contents contents = HistoryFile.useUnder(
                    draftName, disk, shard, file.start(), written -> written.contents(before.ends().length));
            draft.write(offset, HistoryFile.encodeEnding(contents.summary(), contents.windows(), file.endedAtMillis()));
            draft.sync();
            return Optional.of(contents.summary());
        } catch (Disk.FullException noRoom) {
            return Optional.empty();
        } catch (DamageException damage) {
            deleteDraft();
            throw damage;
        }
    }

    private <T> T read(StoredFile file, HistoryFile.Use<T> use) {
        return HistoryFile.use(archive.disk(), shard, file.start(), use);
    }

    private static long append(Disk.File draft, long offset, Bytes bytes) throws IOException {
        draft.write(offset, bytes);
        return offset + bytes.length();
    }
}
