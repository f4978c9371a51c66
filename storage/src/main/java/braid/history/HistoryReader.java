package braid.history;

import braid.host.Disk;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.RunIndex;
import braid.model.SearchTime;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.readiness.RunCollector;
import braid.readiness.Tally;
import braid.readiness.Visits;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Answers readers from history files. Any worker may call, and all shards share its caches. */
final class HistoryReader {
    /** A read stops after this many summaries and windows, so that a long search takes turns with other readers. */
    private static final int STEPS = 64;

    private static final int INDEX_CACHE_BYTES = 4 << 20;

    private record FileKey(long edition, long start, int openWindows) {}

    private record WindowKey(long edition, long end) {}

    private record RouteKey(FileKey file, PartitionSet partitions) {}

    /**
     * What one reader needs of a summary. It stays cached when a summary of many partitions does not.
     *
     * @param ready a bit for each window that has changes for the reader
     */
    private record Route(Summary windows, long ready) {}

    /** The stamp of the change that was looked for, or one up to which there is none. */
    record Search(long stamp, boolean found) {}

    /** Where the logs ended at the start of a file, but for the tables that a rewrite has left out. */
    private record Ends(EndIndex index, PartitionSet removed) {}

    private record ReaderKey(WindowKey window, PartitionSet partitions) {}

    private final Disk disk;
    private final Visits visits;
    private final LongAdder bytesRead;
    private final Cache<FileKey, Summary> summaries;
    private final Cache<FileKey, Ends> headers;
    private final Cache<RouteKey, Route> routes = new Cache<>(() -> INDEX_CACHE_BYTES);
    private final Cache<WindowKey, Window> windows = new Cache<>(() -> INDEX_CACHE_BYTES);
    private final Cache<ReaderKey, ReadAhead> readAheads;

    /** Headers and summaries grow with the partitions, which only the heap limits. They share {@code indexBytes}. */
    HistoryReader(Disk disk, Visits visits, LongAdder bytesRead, LongSupplier readAheadBytes, LongSupplier indexBytes) {
        this.disk = disk;
        this.visits = visits;
        this.bytesRead = bytesRead;
        this.summaries = new Cache<>(() -> Math.max(INDEX_CACHE_BYTES, indexBytes.getAsLong() / 2));
        this.headers = new Cache<>(() -> Math.max(INDEX_CACHE_BYTES, indexBytes.getAsLong() / 2));
        this.readAheads = new Cache<>(readAheadBytes);
    }

    RunCollector read(HistoryView historyView, PartitionSet partitions, Position after, long through, int maxBytes) {
        RunCollector collector =
                new RunCollector(Math.min(through, historyView.manifest().through()), maxBytes);
        Position at = skipTrimmed(historyView, partitions, after);
        for (int step = 0; step < STEPS && !collector.isFull() && at.completeStamp() < collector.through(); step++) {
            at = Position.endOf(step(historyView, partitions, at, collector, maxBytes));
        }
        collector.endAt(at.completeStamp());
        return collector;
    }

    /** Returns the ends of the windows with news after a stamp, as far as their file goes, and then the end of that file. */
    List<Long> windowEndsAfter(HistoryView historyView, PartitionSet partitions, long stamp) {
        Route route = routeAfter(historyView, partitions, stamp);
        long[] ends = route.windows.ends();
        return IntStream.range(route.windows.windowAfter(stamp), ends.length)
                .filter(index -> (route.ready >>> index & 1) != 0 || index == ends.length - 1)
                .mapToObj(index -> ends[index])
                .toList();
    }

    /** Returns the stamp of these partitions' last trimmed change, or 0. */
    long earliest(HistoryView historyView, PartitionSet partitions) {
        return historyView.trims().split(partitions).entrySet().stream()
                .mapToLong(part ->
                        lastAtTrim(historyView, part.getKey(), part.getValue()).stamp())
                .max()
                .orElse(Stamps.NONE);
    }

    /** Returns each of these partitions' last change up to the furthest trim of any of their tables, in stream order. */
    List<Position> lastTrimmed(HistoryView historyView, PartitionSet partitions) {
        long start = historyView.startAfterTrim(historyView.trims().highestIn(partitions));
        HistoryFile.Header header = headerAt(historyView, start);
        RemovedException.check(header.removed(), partitions, TableStamps.NONE, start);
        return EndPositions.decode(header.endPositions(), partitions);
    }

    /** Passes on some partitions' changes between two stamps in the next window that has any. Returns how far it has come. */
    long survey(HistoryView historyView, PartitionSet partitions, long after, long through, Consumer<Piece> use) {
        Position at = skipTrimmed(historyView, partitions, Position.endOf(after));
        if (at.stamp() >= through) {
            return through;
        }
        Route route = routeAfter(historyView, partitions, at.stamp());
        Summary summary = route.windows;
        int index = summary.windowAfter(at.stamp());
        if (route.ready >>> index == 0) {
            return summary.through();
        }
        index += Long.numberOfTrailingZeros(route.ready >>> index);
        Window window = window(historyView, summary, index);
        Selection selection = use(
                historyView,
                summary.start(),
                file -> window.read(file, partitions, at, historyView.trims(), new Visits()));
        for (Piece piece : selection.pieces()) {
            if (piece.stamp() <= through) {
                use.accept(piece.select(selection::isNews));
            }
        }
        return summary.ends()[index];
    }

    /** Returns the {@link Tally} of these partitions' sequence numbers at the end of a stamp. */
    long[] countThrough(HistoryView historyView, PartitionSet partitions, long stamp, long[] cuts) {
        Position at = skipTrimmed(historyView, partitions, Position.endOf(stamp));
        Tally tally = new Tally(cuts);
        // A table that is trimmed further has had no change from here to there.
        historyView
                .trims()
                .split(partitions)
                .forEach((trim, part) -> count(
                        historyView,
                        part,
                        trim > Math.max(at.stamp(), historyView.trimmedThrough()) ? Position.endOf(trim) : at,
                        tally));
        return tally.sums();
    }

    private void count(HistoryView historyView, PartitionSet partitions, Position at, Tally tally) {
        long start = historyView.startBefore(at.stamp());
        endsAt(historyView, start, partitions).count(partitions, tally);
        if (at.stamp() == start) {
            return;
        }
        Route route = routeAfter(historyView, partitions, at.stamp() - 1);
        Summary summary = route.windows;
        int last = summary.windowAfter(at.stamp() - 1);
        for (int index = 0; index <= last; index++) {
            if ((route.ready >>> index & 1) != 0) {
                Window window = window(historyView, summary, index);
                window.directory()
                        .entriesOf(partitions, visits)
                        .forEach(entry -> tally.add(entry.partition(), entry.changes()));
                if (index == last) {
                    for (Piece later : use(
                                    historyView,
                                    start,
                                    file -> window.read(file, partitions, at, historyView.trims(), visits))
                            .pieces()) {
                        for (RunIndex run = later.runIndex(); run.next(); ) {
                            tally.add(run.partition(), partitions.contains(run.partition()) ? -run.count() : 0);
                        }
                    }
                }
            }
        }
    }

    /** Looks for a change whose time is at or after this one, as far as the end of a file or of a window that may have one. */
    Search search(HistoryView historyView, PartitionSet partitions, long after, SearchTime moment) {
        if (after < historyView.trimmedThrough() && after < historyView.firstStart()) {
            return new Search(historyView.firstStart(), false);
        }
        Route route = routeAfter(historyView, partitions, after);
        Summary summary = route.windows;
        for (int index = summary.windowAfter(after); index < summary.ends().length; index++) {
            Window window = (route.ready >>> index & 1) == 0 ? null : window(historyView, summary, index);
            if (window != null
                    && window.directory().mayReach(partitions, Position.endOf(after), moment.millis(), visits)) {
                return use(
                                historyView,
                                summary.start(),
                                file -> window.read(
                                        file, partitions, Position.endOf(after), historyView.trims(), visits))
                        .pieces()
                        .stream()
                        .filter(piece -> piece.reaches(partitions, moment))
                        .findFirst()
                        .map(piece -> new Search(piece.stamp(), true))
                        .orElse(new Search(summary.ends()[index], false));
            }
        }
        return new Search(summary.through(), false);
    }

    /** Skips windows without news, or reads on in one with some. Returns the stamp up to which all is done. */
    private long step(
            HistoryView historyView, PartitionSet partitions, Position at, RunCollector collector, int maxBytes) {
        Route route = routeAfter(historyView, partitions, at.completeStamp());
        Summary summary = route.windows;
        int index = summary.windowAfter(at.completeStamp());
        long ready = route.ready >>> index;
        if ((ready & 1) == 0) {
            return ready == 0 ? summary.through() : summary.after(index + Long.numberOfTrailingZeros(ready));
        }
        long end = summary.ends()[index];
        ReaderKey key = new ReaderKey(new WindowKey(historyView.edition(), end), partitions);
        ReadAhead ahead = readAheads.get(key);
        if (ahead == null || !ahead.covers(at)) {
            Window window = window(historyView, summary, index);
            Selection selection = use(
                    historyView,
                    summary.start(),
                    file -> window.read(file, partitions, at, historyView.trims(), visits));
            // With too many readers for the cache, each keeps less, instead of all evicting each other in turn.
            ahead = ReadAhead.of(selection, at, end, Math.max(2L * maxBytes, readAheads.fairShareBytes()));
            readAheads.put(key, bytesOf(partitions), ahead, ahead.bytes());
            if (ahead.through() < end) {
                collector.endAt(ahead.through()); // It has expanded enough for one turn.
            }
        }
        if (ahead.offer(at, collector)) {
            readAheads.remove(key);
        }
        return ahead.through();
    }

    /**
     * Moves a position past the trimmed files, or refuses if they had a change after it. The header of the file
     * at which a table is trimmed has the last trimmed position of each of its partitions, so the answer is exact.
     */
    private Position skipTrimmed(HistoryView historyView, PartitionSet partitions, Position after) {
        long stamp = after.completeStamp();
        if (stamp >= historyView.trims().highest()) {
            return after;
        }
        historyView.trims().split(partitions).tailMap(stamp, false).forEach((trim, part) -> {
            Position last =
                    stamp >= historyView.startAfterTrim(trim) ? Position.START : lastAtTrim(historyView, trim, part);
            if (last.stamp() != Stamps.NONE && after.isBefore(last)) {
                throw new TrimmedException(after, last);
            }
        });
        return stamp >= historyView.trimmedThrough() || stamp >= historyView.firstStart()
                ? after
                : Position.endOf(historyView.firstStart());
    }

    private Position lastAtTrim(HistoryView historyView, long trim, PartitionSet partitions) {
        return endsAt(historyView, historyView.startAfterTrim(trim), partitions).last(partitions);
    }

    /** Returns where the logs ended at the start of a file, which no later window changes. */
    private EndIndex endsAt(HistoryView historyView, long start, PartitionSet wanted) {
        FileKey key = new FileKey(historyView.edition(), start, 0);
        Ends ends = headers.get(key);
        if (ends == null) {
            HistoryFile.Header header = headerAt(historyView, start);
            ends = new Ends(new EndIndex(header.endPositions(), visits), header.removed());
            headers.put(key, ends, ends.index.bytes());
        }
        RemovedException.check(ends.removed, wanted, TableStamps.NONE, start);
        return ends.index;
    }

    private HistoryFile.Header headerAt(HistoryView historyView, long start) {
        if (start == Stamps.NONE) {
            return new HistoryFile.Header(historyView.shard(), start, Bytes.EMPTY);
        }
        return historyView.header(start, disk, bytesRead::add);
    }

    /** Returns the way through the file that holds what follows a stamp. */
    private Route routeAfter(HistoryView historyView, PartitionSet partitions, long stamp) {
        long start = historyView.startBefore(stamp);
        RouteKey key =
                new RouteKey(new FileKey(historyView.edition(), start, historyView.openWindows(start)), partitions);
        Route route = routes.get(key);
        if (route == null) {
            Summary summary = summary(historyView, key.file);
            route = new Route(summary.withoutPartitions(), summary.windowsOf(partitions, visits));
            routes.put(key, bytesOf(partitions), route, route.windows.bytes());
        }
        historyView.checkChain(route.windows, stamp);
        RemovedException.check(route.windows.removed(), partitions, historyView.trims(), start);
        return route;
    }

    private static long bytesOf(PartitionSet partitions) {
        return (long) Long.BYTES * partitions.bounds().length;
    }

    private Summary summary(HistoryView historyView, FileKey key) {
        Summary summary = summaries.get(key);
        if (summary == null) {
            summary = use(historyView, key.start, file -> historyView.summary(key.start, file));
            visits.countExamined(summary.partitions().length, 0);
            summaries.put(key, summary, summary.bytes());
        }
        return summary;
    }

    private Window window(HistoryView historyView, Summary summary, int index) {
        WindowKey key = new WindowKey(historyView.edition(), summary.ends()[index]);
        Window window = windows.get(key);
        if (window == null) {
            window = use(
                    historyView, summary.start(), file -> file.window(summary.offsets()[index], summary.after(index)));
            window.directory()
                    .blocks()
                    .forEach(block -> visits.countExamined(block.entries().size(), 0));
            windows.put(key, window, window.directory().bytes());
        }
        return window;
    }

    private <T> T use(HistoryView historyView, long start, HistoryFile.Use<T> use) {
        return HistoryFile.use(disk, historyView.shard(), start, bytesRead::add, use);
    }
}
