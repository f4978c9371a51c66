package braid.history;

import braid.history.WindowEncoder.Logged;
import braid.journal.RecordAddress;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.SearchTime;
import braid.model.TableStamps;
import braid.readiness.RunCollector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's sealed windows. The log moves the latest manifest; the durable one follows as the disk catches up. */
public final class History {
    private static final Logger LOG = LoggerFactory.getLogger(History.class);
    private static final int MAX_NOTED_DAMAGE = 64;

    private final Archive archive;
    private final int shard;
    private final HistoryWriter writer;
    private final Inventory inventory;
    private final Sealer sealer;
    private final Copies copies;
    private final Borrowing borrowing;
    private final TableSizes sizes;
    private final FileRewriter rewriter;
    private final HistoryEraser eraser;
    private final TreeSet<Long> damage = new TreeSet<>();
    private Manifest latest;
    private Manifest durable;
    private long windowsSealed;
    private long checkpointedThrough;
    private TableStamps checkpointedTrims = TableStamps.NONE;
    private long foreseenTrim;
    private long edition;
    private @Nullable HistoryView historyView;
    private boolean deleted;
    private boolean checkedAtStart;

    History(Archive archive, int shard, Manifest manifest) {
        this.archive = archive;
        this.shard = shard;
        this.latest = manifest;
        this.durable = manifest;
        this.edition = archive.nextEdition();
        this.writer = new HistoryWriter(archive.disk(), shard);
        this.inventory =
                new Inventory(archive.loop(), archive.writer(shard), writer, archive.clock(), archive::onLoansEnded);
        this.sealer = new Sealer(archive, shard, writer, this::onDurable, this::noteDamage);
        this.copies = new Copies(archive, shard, this, inventory, writer);
        this.borrowing = new Borrowing(archive, shard, this, inventory, sealer, writer);
        this.sizes = new TableSizes(archive, shard, this, inventory);
        this.rewriter = new FileRewriter(archive, shard, this, inventory, writer);
        this.eraser = new HistoryEraser(archive, shard, this, inventory, writer);
        Futures.whenDone(archive.loop(), inventory.listed(), listed -> onCheckpointed(manifest), archive.loop()::fail);
        Futures.whenDone(archive.loop(), inventory.surveyed(), surveyed -> noteGaps(), archive.loop()::fail);
        CompletableFuture<Void> checked = guarded(view -> archive.writer(shard)
                .submit(() -> writer.checkOpenFile(view.manifest()))
                .thenAccept(loans -> inventory.onLoansFound(view.manifest().openStart(), loans)));
        Futures.whenDone(archive.loop(), checked, sound -> checkTheRest(), noted -> checkTheRest());
    }

    /** Returns the manifest as of the last seal or trim, durable or not. */
    public Manifest latest() {
        return latest;
    }

    public Manifest durable() {
        return durable;
    }

    /** Adds a window, unless there are no pieces, with the new ends of its partitions' logs, and perhaps ends the file. Completes in order, when durable. */
    public CompletableFuture<Manifest> seal(
            List<Piece> pieces, List<Position> endPositions, Journaled journaled, boolean endFile) {
        Manifest before = latest;
        if (!pieces.isEmpty()) {
            inventory.onWriting(latest.openStart());
            windowsSealed++;
            latest = latest.withWindow(pieces, endPositions);
        }
        if (endFile || latest.openWindows() >= archive.windowsPerFile()) {
            latest = latest.withFileEnded();
        }
        sizes.onSealed(pieces, latest.openWindows() == 0);
        CompletableFuture<Manifest> done = new CompletableFuture<>();
        List<Logged> logged = pieces.stream()
                .map(piece ->
                        new Logged(piece, piece.isCompressed() ? journaled.addressOf(piece) : RecordAddress.NOT_KEPT))
                .toList();
        CompletableFuture<Void> saved = logged.stream().anyMatch(each -> each.address() != RecordAddress.NOT_KEPT)
                ? journaled.whenSaved()
                : CompletableFuture.completedFuture(null);
        sealer.add(new Seal(before, logged, saved, latest, archive.clock().millis(), done));
        return done;
    }

    /** Returns the number of windows that this process has added. */
    public long windowsSealed() {
        return windowsSealed;
    }

    public boolean isBackedUp() {
        return sealer.isBackedUp();
    }

    /** Returns whether a read of this node's history has not ended for seconds. */
    public boolean areReadsHung() {
        return archive.areReadsHung();
    }

    /** Hides what each table has in the ended files up to its stamp. It leaves the disk once that is checkpointed. */
    public void trim(TableStamps through) {
        latest = latest.withTrim(through);
        historyView = null;
    }

    /** Hides files that the log ahead is known to have trimmed. A replica may need their room in order to get there. */
    public void foreseeTrim(long throughStamp) {
        foreseenTrim = Math.max(foreseenTrim, throughStamp);
        historyView = null;
    }

    /** Returns for each table the stamp at or below which its changes are hidden from readers. */
    public TableStamps trims() {
        return latest.trims().atLeast(foreseenTrim).atMost(durable.openStart());
    }

    /** Returns the stamp at or below which ended files are hidden from readers. Single tables may be {@linkplain #trims trimmed further}. */
    public long trimmedThrough() {
        return Math.min(Math.max(latest.trimmedThrough(), foreseenTrim), durable.openStart());
    }

    /** Returns the stamp of the last change that a checkpoint has taken the place of in the journal. */
    public long checkpointedThrough() {
        return checkpointedThrough;
    }

    TableStamps checkpointedTrims() {
        return checkpointedTrims;
    }

    public void onCheckpointed(Manifest manifest) {
        eraser.onCheckpointed(manifest);
        checkpointedTrims = checkpointedTrims.max(manifest.trims());
        checkpointedThrough = Math.max(checkpointedThrough, manifest.through());
        inventory.deleteTrimmed(manifest.trimmedThrough(), manifest.openStart());
    }

    /** Returns the retained files that have ended, oldest first. Soon after start-up, some do not show their end yet. */
    public List<StoredFile> endedFiles() {
        return endedFiles(this::fileBytes);
    }

    /** The same, where a file whose end is not saved yet has the size that is given for its start. */
    public List<StoredFile> endedFiles(LongUnaryOperator unsavedBytes) {
        List<StoredFile> files = new ArrayList<>(inventory.retained(trimmedThrough(), durable.openStart()));
        // On a full disk, trimming these may be the only way on. One that is trimmed already must not push out another.
        files.addAll(sealer.filesEnding(start -> isTrimmed(start) ? 0 : unsavedBytes.applyAsLong(start)));
        return files;
    }

    /** Returns whether the file with a start is known to be trimmed, though it may still be on the disk. */
    public boolean isTrimmed(long start) {
        return start < Math.max(latest.trimmedThrough(), foreseenTrim);
    }

    /** Returns whether one file is known to end at a stamp, and so the next to start there. */
    public boolean isBetweenFiles(long stamp) {
        return stamp == latest.openStart()
                || stamp == durable.openStart()
                || (stamp < latest.openStart() && inventory.has(stamp));
    }

    public boolean hasEndedFiles() {
        return trimmedThrough() < latest.openStart();
    }

    /** Returns the size of the file that takes the next window. */
    public long openFileBytes() {
        return inventory.bytesOf(latest.openStart());
    }

    /** Returns what this disk has of the file with a start. */
    public long fileBytes(long start) {
        return inventory.bytesOf(start);
    }

    /** Returns a size that none of the files exceeds. */
    public long largestFileBytes() {
        return inventory.largestBytes();
    }

    public long bytesStored() {
        return inventory.bytes();
    }

    /** Reads up to a stamp or the end of the durable history, whichever comes first. */
    public CompletableFuture<RunCollector> read(PartitionSet partitions, Position after, long through, int maxBytes) {
        return answer(historyView -> archive.prefetcher().read(historyView, partitions, after, through, maxBytes));
    }

    public CompletableFuture<Long> earliest(PartitionSet partitions) {
        return trims().highestIn(partitions) == 0
                ? CompletableFuture.completedFuture(0L)
                : ask((reader, historyView) -> reader.earliest(historyView, partitions));
    }

    /** Has a worker go through each of some partitions' last change up to the furthest trim of their tables, in stream order. */
    public <T> CompletableFuture<T> withLastTrimmed(PartitionSet partitions, Function<List<Position>, T> use) {
        return ask((reader, historyView) -> use.apply(reader.lastTrimmed(historyView, partitions)));
    }

    /**
     * Has a worker go through some partitions' durable changes between two stamps, a window at a time, and perhaps twice.
     * Like a scrub, that counts as nobody's read.
     */
    public CompletableFuture<Void> survey(PartitionSet partitions, long after, long through, Consumer<Piece> use) {
        if (after >= through) {
            return CompletableFuture.completedFuture(null);
        }
        if (through > durable.through()) {
            return Futures.refused(ErrorCode.BUSY, "History has not come so far.");
        }
        return ask((reader, historyView) -> reader.survey(historyView, partitions, after, through, use))
                .thenCompose(reached -> survey(partitions, reached, through, use));
    }

    public CompletableFuture<long[]> countThrough(PartitionSet partitions, long stamp, long[] cuts) {
        return ask((reader, historyView) -> reader.countThrough(historyView, partitions, stamp, cuts));
    }

    /** Returns the stamp of the first retained change between two stamps whose time is at or after this one. */
    public CompletableFuture<OptionalLong> firstStampReaching(
            PartitionSet partitions, long after, long through, SearchTime moment) {
        long from = inventory.skipEarlier(after, moment.millis());
        if (from >= through) {
            return CompletableFuture.completedFuture(OptionalLong.empty());
        }
        return ask((reader, view) -> reader.search(view, partitions, from, moment))
                .thenCompose(search -> search.found()
                        ? CompletableFuture.completedFuture(OptionalLong.of(search.stamp()))
                        : firstStampReaching(partitions, search.stamp(), through, moment));
    }

    /** Returns the clock on which the files' endings are noted. */
    public RunningClock clock() {
        return archive.clock();
    }

    public Borrowing borrowing() {
        return borrowing;
    }

    public TableSizes sizes() {
        return sizes;
    }

    public FileRewriter rewriter() {
        return rewriter;
    }

    public HistoryEraser eraser() {
        return eraser;
    }

    public Copies copies() {
        return copies;
    }

    /** Returns the start of the first retained file after the one that holds what follows a stamp, if there is one. */
    public long nextStartAfter(long stamp) {
        long retained = Math.max(stamp, trimmedThrough());
        return Arrays.stream(inventory.starts(trimmedThrough(), durable.openStart()))
                .filter(start -> start > retained)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Names each file known to be damaged or missing, by a stamp that some of its changes should follow. */
    public List<Long> damage() {
        return List.copyOf(damage);
    }

    /** Returns whether the checks at start-up are done, and nothing is known to be damaged or missing. */
    public boolean isWhole() {
        return checkedAtStart && damage.isEmpty();
    }

    /** Says that the file named by a stamp, which reaches another, is sound again. */
    public void onRepaired(long stamp, long through) {
        forget(damage.subSet(stamp, Math.max(stamp + 1, through)));
        noteGaps();
    }

    /** Continues from a checkpointed manifest whose files have been copied here. */
    public void restore(Manifest manifest) {
        latest = manifest;
        durable = manifest;
        foreseenTrim = 0;
        checkpointedThrough = 0;
        checkpointedTrims = TableStamps.NONE;
        eraser.onRestored();
        sizes.forgetAll();
        onMoved();
        sealer.abandon();
        onCheckpointed(manifest);
        // The log may have sealed a window of a file after the copy had ended it.
        if (inventory.surveyed().isDone()) {
            inventory.surveyUnended(inventory.retained(trimmedThrough(), manifest.openStart()));
        }
    }

    public void delete() {
        deleted = true;
        forget(damage);
        sealer.abandon();
        inventory.deleteAll();
        archive.onDeleted(this);
    }

    boolean isCheckedAtStart() {
        return checkedAtStart;
    }

    boolean isDamaged(StoredFile file) {
        return !damage.subSet(file.start(), file.end()).isEmpty();
    }

    boolean isDeleted() {
        return deleted;
    }

    /**
     * Deletes trimmed files without waiting for a checkpoint, which itself waits for a seal that has no room. After a
     * crash they will seem to be missing, so reads of them are refused, until the log has replayed the trim.
     */
    public void deleteTrimmedEarly() {
        inventory.deleteTrimmed(trimmedThrough(), durable.openStart());
    }

    /**
     * Deletes the files that start before a stamp, also the open one and those that an unfinished copy has left. It is for a
     * replica that the shard has left behind, and that has no room to save that. If it needs them after all, they count as damaged.
     */
    public void abandonBefore(long start) {
        inventory.deleteBefore(start);
        onMoved();
        noteGaps();
        if (start > durable.openStart() && durable.openWindows() > 0) {
            noteDamage(new DamageException(durable.openStart(), "the open file was deleted to make room"));
        }
    }

    /** Outdates what readers have cached. */
    void onMoved() {
        edition = archive.nextEdition();
        historyView = null;
    }

    /**
     * Runs a job on the present history view. Damage is noted for repair, and becomes a refusal that asks for a retry.
     */
    <T> CompletableFuture<T> guarded(Function<HistoryView, CompletableFuture<T>> job) {
        return inventory.listed().thenCompose(listed -> {
            if (deleted) {
                return Futures.refused(ErrorCode.UNAVAILABLE, "Shard " + shard + " has left this node.");
            }
            HistoryView used = historyView();
            return job.apply(used).exceptionallyCompose(error -> {
                if (Futures.cause(error) instanceof RemovedException removed) {
                    if (!used.trims().equals(trims())) {
                        return guarded(job);
                    }
                    sizes.onLackOfTrim();
                    return CompletableFuture.failedFuture(removed.refusal(shard));
                }
                if (!(Futures.cause(error) instanceof DamageException found)) {
                    return CompletableFuture.failedFuture(error);
                } else if (!rewriter.replacing().isDone()) {
                    return rewriter.replacing().thenCompose(replaced -> guarded(job));
                } else if (deleted || used.edition() != edition || used.trimmedThrough() != trimmedThrough()) {
                    return guarded(job); // The file may have gone for a good reason.
                }
                if (noteDamage(found)) {
                    onWriter(() -> writer.markDamaged(found.stamp()));
                }
                return Futures.refused(
                        ErrorCode.UNAVAILABLE,
                        "This node's history of shard %d is damaged, and is being repaired from another replica (%s)."
                                .formatted(shard, found.getMessage()));
            });
        });
    }

    private <T> CompletableFuture<T> ask(BiFunction<HistoryReader, HistoryView, T> question) {
        return answer(historyView -> archive.readers().submit(reader -> question.apply(reader, historyView)));
    }

    private <T> CompletableFuture<T> answer(Function<HistoryView, CompletableFuture<T>> job) {
        return guarded(job)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.cause(error) instanceof TrimmedException trimmed
                                ? trimmed.refusal(archive.dates())
                                : error));
    }

    HistoryView historyView() {
        if (historyView == null) {
            long[] starts = inventory.starts(trimmedThrough(), durable.openStart());
            historyView = new HistoryView(shard, edition, starts, trims(), durable);
        }
        return historyView;
    }

    private void onDurable(Manifest manifest, @Nullable StoredFile file) {
        durable = manifest;
        historyView = null;
        if (file != null) {
            inventory.onWritten(file);
        }
    }

    /** Each of these files is noted, however many there are: unlike a gap, it would not be found again. */
    private void checkTheRest() {
        long trimmedThrough = trimmedThrough();
        CompletableFuture<Void> checked = inventory
                .surveyed()
                .thenCompose(surveyed -> borrowing.findLost())
                .thenAccept(lost -> lost.forEach(this::addDamage))
                .thenCompose(noted -> archive.writer(shard).submit(() -> {
                    writer.deleteDrafts();
                    return writer.repairsBegun(trimmedThrough);
                }))
                .thenAccept(starts -> starts.forEach(
                        start -> addDamage(new DamageException(start, "it was not mended before the node stopped"))));
        Futures.whenDone(archive.loop(), checked, noted -> checkedAtStart = true, archive.loop()::fail);
    }

    private void noteGaps() {
        if (inventory.surveyed().isDone()) {
            for (long stamp : inventory.gaps(trimmedThrough(), durable.openStart())) {
                noteDamage(new DamageException(stamp, "no whole file has the changes after stamp " + stamp));
            }
        }
    }

    /** Returns whether that is news. */
    private boolean noteDamage(DamageException found) {
        int known = damage.size();
        if (known < MAX_NOTED_DAMAGE) {
            addDamage(found);
        }
        return damage.size() > known;
    }

    private void forget(Set<Long> mended) {
        for (long stamp : mended) {
            onWriter(() -> {
                writer.endRepair(stamp);
                return true;
            });
        }
        mended.clear();
    }

    private void onWriter(Callable<Boolean> job) {
        Futures.whenDone(archive.loop(), archive.writer(shard).submit(job), done -> {}, archive.loop()::fail);
    }

    private void addDamage(DamageException found) {
        if (!deleted && damage.add(found.stamp())) {
            LOG.warn("The history of shard {} needs repair from another replica: {}", shard, found.getMessage());
        }
    }
}
