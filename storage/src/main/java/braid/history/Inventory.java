package braid.history;

import static java.util.Objects.requireNonNull;

import braid.host.Loop;
import braid.host.Worker;
import braid.link.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * The loop's list of the files that a shard has on disk. It learns their names at start-up, which is all that reads
 * need, and then their sizes and ages, a few at a time. Files beyond the manifest's open one are listed too: a crash or
 * an unfinished copy leaves such files, and they are used when the log gets there.
 */
final class Inventory {
    private static final int SURVEY_STEP = 16;

    private final Loop loop;
    private final Worker worker;
    private final HistoryWriter writer;
    private final RunningClock clock;
    private final Consumer<Loans> onLoansEnded;
    private final NavigableMap<Long, StoredFile> files = new TreeMap<>();
    private final CompletableFuture<Void> listed = new CompletableFuture<>();
    private final CompletableFuture<Void> surveyed = new CompletableFuture<>();
    private long bytes;
    private long largestBytes;

    Inventory(Loop loop, Worker worker, HistoryWriter writer, RunningClock clock, Consumer<Loans> onLoansEnded) {
        this.clock = clock;
        this.onLoansEnded = onLoansEnded;
        this.loop = loop;
        this.worker = worker;
        this.writer = writer;
        run(writer::list, starts -> {
            starts.forEach(start -> put(StoredFile.unended(start, 0)));
            listed.complete(null);
            survey(starts);
        });
    }

    CompletableFuture<Void> listed() {
        return listed;
    }

    CompletableFuture<Void> surveyed() {
        return surveyed;
    }

    long bytes() {
        return bytes;
    }

    /** Returns the size of the largest file that this process has seen. */
    long largestBytes() {
        return largestBytes;
    }

    long bytesOf(long start) {
        StoredFile file = files.get(start);
        return file == null ? 0 : file.bytes();
    }

    /** Notes a file that is about to be written, so that it is not left behind if the writing is given up. */
    void onWriting(long start) {
        files.putIfAbsent(start, StoredFile.unended(start, 0));
    }

    /** Notes a file that has been written, or found to match another replica's. */
    void onWritten(StoredFile file) {
        put(file);
        if (file.isEnded()) {
            // Only a history that a forced recovery gave up can have left a file that starts inside this one.
            delete(List.copyOf(
                    files.subMap(file.start(), false, file.end(), false).keySet()));
        }
    }

    /** Reads anew what the disk says of the files among these that are not known to have ended. */
    void surveyUnended(List<StoredFile> some) {
        List<Long> starts = some.stream()
                .filter(file -> !file.isEnded())
                .map(StoredFile::start)
                .toList();
        if (!starts.isEmpty()) {
            describe(starts, () -> {});
        }
    }

    /** Notes a file that was rewritten, and needs no kept segment any more. */
    void onReplaced(StoredFile file) {
        StoredFile before = files.remove(file.start());
        if (before != null) {
            onDeleted(before);
            put(file);
        }
    }

    boolean has(long start) {
        return files.containsKey(start);
    }

    void onLoansFound(long start, Loans loans) {
        StoredFile file = files.get(start);
        if (file != null) {
            put(file.with(loans));
        }
    }

    /** Notes that a file needs no kept segment up to an id any more. */
    void onBroughtHome(long start, int segment) {
        files.computeIfPresent(
                start,
                (key, file) ->
                        file.loans() == null ? file : file.with(file.loans().from(segment + 1)));
    }

    /** Passes over the ended files from a stamp on whose times are all below this one, and returns where they end. */
    long skipEarlier(long stamp, long millis) {
        long reached = stamp;
        Long first = files.floorKey(stamp);
        for (StoredFile file : files.tailMap(first == null ? stamp : first).values()) {
            if (file.start() > reached || !file.isEnded() || file.highestTime() >= millis) {
                break;
            }
            reached = Math.max(reached, file.end());
        }
        return reached;
    }

    /** Returns the files that have durable windows, trimmed or not. */
    Collection<StoredFile> written(Manifest durable) {
        return files.headMap(durable.openStart(), durable.openWindows() > 0).values();
    }

    /** Returns the starts of the retained files, ending with the open file's whether or not it exists. */
    long[] starts(long trimmedThrough, long openStart) {
        LongStream ended = retained(trimmedThrough, openStart).stream().mapToLong(StoredFile::start);
        return LongStream.concat(ended, LongStream.of(openStart)).toArray();
    }

    /** Returns the retained files before the open one, oldest first. */
    List<StoredFile> retained(long trimmedThrough, long openStart) {
        return List.copyOf(files.subMap(firstRetained(trimmedThrough, openStart), openStart)
                .values());
    }

    /** Returns a stamp for each break in the chain of retained files: no sound file is known to follow it. */
    List<Long> gaps(long trimmedThrough, long openStart) {
        List<Long> gaps = new ArrayList<>();
        long reached = trimmedThrough;
        for (StoredFile file : retained(trimmedThrough, openStart)) {
            if (file.start() > reached) {
                gaps.add(reached);
            }
            reached = Math.max(file.start(), file.end());
        }
        if (reached < openStart) {
            gaps.add(reached);
        }
        return gaps;
    }

    void deleteTrimmed(long trimmedThrough, long openStart) {
        delete(List.copyOf(
                files.headMap(firstRetained(trimmedThrough, openStart)).keySet()));
    }

    void deleteBefore(long start) {
        delete(List.copyOf(files.headMap(start).keySet()));
    }

    void deleteAll() {
        files.values().forEach(this::onDeleted);
        files.clear();
        run(
                () -> {
                    writer.deleteDrafts();
                    writer.delete(writer.list());
                    return true;
                },
                done -> {});
    }

    private long firstRetained(long trimmedThrough, long openStart) {
        Long floor = files.floorKey(trimmedThrough);
        return floor == null || trimmedThrough == openStart ? trimmedThrough : floor;
    }

    private void delete(List<Long> starts) {
        if (starts.isEmpty()) {
            return;
        }
        for (long start : starts) {
            onDeleted(requireNonNull(files.remove(start)));
        }
        run(
                () -> {
                    writer.delete(starts);
                    return true;
                },
                done -> {});
    }

    private void survey(List<Long> starts) {
        if (starts.isEmpty()) {
            surveyed.complete(null);
            return;
        }
        List<Long> step = starts.subList(0, Math.min(SURVEY_STEP, starts.size()));
        describe(step, () -> survey(starts.subList(step.size(), starts.size())));
    }

    private void describe(List<Long> starts, Runnable then) {
        run(() -> starts.stream().map(writer::describe).toList(), found -> {
            found.stream().filter(file -> files.containsKey(file.start())).forEach(this::put);
            then.run();
        });
    }

    private void onDeleted(StoredFile file) {
        bytes -= file.bytes();
        if (file.loans() != null) {
            onLoansEnded.accept(file.loans());
        }
    }

    /** Accounts of a file's loans come from many jobs, in any order, so each only widens them. */
    private void put(StoredFile found) {
        // A stop can set the clock back behind what a file has noted. It has ended by now all the same.
        StoredFile file = found.endedBy(clock.millis());
        StoredFile before = files.get(file.start());
        Loans known = before == null ? null : before.loans();
        files.put(
                file.start(), known == null ? file : file.with(file.loans() == null ? known : known.or(file.loans())));
        largestBytes = Math.max(largestBytes, file.bytes());
        bytes += file.bytes() - (before == null ? 0 : before.bytes());
    }

    private <T> void run(Callable<T> job, Consumer<T> then) {
        Futures.whenDone(loop, worker.submit(job), then, loop::fail);
    }
}
