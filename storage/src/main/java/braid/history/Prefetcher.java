package braid.history;

import braid.host.Loop;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.readiness.RunCollector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one cursor use all of a node's {@link ReadWorkers}. Once a read goes on where another has ended, the following
 * windows are loaded side by side, in <em>segments</em> of whole windows.
 *
 * <p>Readers share the workers equally, and get no segments while the heap has no room for them. A segment that fails is
 * dropped, and the reader meets the cause by itself. It also reads outsize pieces by itself, since a segment has no room for one.
 */
final class Prefetcher {
    private static final int SEGMENT_BYTES = 1 << 20;

    /** One is read while the next is loaded. Otherwise a merger would wait for each of its shards' windows in turn. */
    private static final int FEWEST_SEGMENTS = 2;

    private static final int MOST_WINDOWS_A_SEGMENT = 16;

    /** A reader that has not come back for between one and two of these is forgotten. */
    private static final long SWEEP_MICROS = 500_000;

    private static final int MOST_PAUSED = 64;

    private record Segment(long after, CompletableFuture<ReadAhead> loaded) {}

    /** One reader's way through a shard's history. */
    private static final class Scan {
        final PartitionSet partitions;
        final ArrayDeque<Segment> segments = new ArrayDeque<>(1);

        /** The stamps after {@link #loadedThrough} at which a segment may end. */
        final ArrayDeque<Long> ends = new ArrayDeque<>(1);

        HistoryView view;

        /** What the last read covered. Its reader may have had no room for all of it. */
        long readAfter;

        long readThrough;
        long loadedThrough;
        long limit;
        int windows = 1;

        @Nullable
        CompletableFuture<Void> findingEnds;

        boolean isIdle;

        Scan(HistoryView view, PartitionSet partitions) {
            this.view = view;
            this.partitions = partitions;
        }

        boolean goesOnWith(HistoryView now, PartitionSet wanted, long stamp) {
            return stamp >= readAfter
                    && stamp <= readThrough
                    && view.edition() == now.edition()
                    && partitions.equals(wanted);
        }
    }

    private final Loop loop;
    private final ReadWorkers workers;
    private final LongSupplier roomBytes;

    /** The scans that are between two reads. */
    private final ArrayDeque<Scan> paused = new ArrayDeque<>();

    private int scans;
    private int segments;
    private boolean sweeps;

    Prefetcher(Loop loop, ReadWorkers workers, LongSupplier roomBytes) {
        this.roomBytes = roomBytes;
        this.loop = loop;
        this.workers = workers;
    }

    /** Answers as {@link HistoryReader#read} does, and never at once. */
    CompletableFuture<RunCollector> read(
            HistoryView view, PartitionSet partitions, Position after, long through, int maxBytes) {
        Scan known = paused.stream()
                .filter(each -> each.goesOnWith(view, partitions, after.completeStamp()))
                .findFirst()
                .orElse(null);
        paused.remove(known);
        Scan scan = known == null ? new Scan(view, partitions) : known;
        scans += known == null ? 1 : 0;
        if (!scan.view.trims().equals(view.trims())) {
            dropSegments(scan); // Only a new read can tell whether the position has expired.
        }
        scan.view = view;
        scan.limit = Math.min(through, view.manifest().through());
        return next(scan, after, maxBytes).whenComplete((read, error) -> {
            if (error == null && read.through() < scan.limit) {
                scan.readAfter = after.completeStamp();
                scan.readThrough = read.through();
                pause(scan);
                if (known != null && Piece.outsizeBytesOf(read.pieces()) == 0) {
                    loadAhead(scan);
                }
            } else {
                end(scan);
            }
        });
    }

    private CompletableFuture<RunCollector> next(Scan scan, Position after, int maxBytes) {
        Segment first = scan.segments.peekFirst();
        if (first == null && scan.findingEnds != null) {
            return scan.findingEnds.thenCompose(found -> next(scan, after, maxBytes)); // Or both would load a window.
        } else if (first == null || first.after > after.completeStamp()) {
            HistoryView view = scan.view;
            long through = first == null ? scan.limit : Math.min(scan.limit, first.after);
            return workers.read(reader -> reader.read(view, scan.partitions, after, through, maxBytes));
        }
        return first.loaded.handleAsync((loaded, error) -> loaded, loop).thenCompose(loaded -> {
            if (loaded == null || !loaded.covers(after)) {
                dropFirstSegment(scan);
                return next(scan, after, maxBytes);
            }
            RunCollector read = new RunCollector(Math.min(scan.limit, loaded.through()), maxBytes);
            loaded.offer(after, read);
            return CompletableFuture.completedFuture(read);
        });
    }

    private void loadAhead(Scan scan) {
        while (scan.loadedThrough < scan.limit
                && segments < roomBytes.getAsLong() / SEGMENT_BYTES
                && scan.segments.size() < Math.max(FEWEST_SEGMENTS, workers.size() / scans)) {
            scan.ends.removeIf(end -> end <= scan.loadedThrough || end < scan.readThrough);
            if (scan.ends.isEmpty()) {
                findEnds(scan);
                return;
            } else if (scan.loadedThrough < scan.readThrough) {
                scan.loadedThrough = scan.ends.getFirst(); // The reader has loaded that window itself.
            } else {
                load(scan, Math.min(scan.windows, scan.ends.size()));
            }
        }
    }

    private void findEnds(Scan scan) {
        if (scan.findingEnds != null) {
            return;
        }
        HistoryView view = scan.view;
        long after = Math.max(scan.loadedThrough, scan.readThrough - 1);
        scan.findingEnds = workers.submit(reader -> reader.windowEndsAfter(view, scan.partitions, after))
                .exceptionally(leftToTheReader -> List.of())
                .thenAcceptAsync(
                        ends -> {
                            scan.findingEnds = null;
                            if (scan.ends.addAll(ends)) {
                                loadAhead(scan);
                            }
                        },
                        loop);
    }

    private void load(Scan scan, int windows) {
        HistoryView view = scan.view;
        Position after = Position.endOf(scan.loadedThrough);
        for (int i = 0; i < windows; i++) {
            scan.loadedThrough = Math.min(scan.limit, scan.ends.removeFirst());
        }
        long through = scan.loadedThrough;
        CompletableFuture<ReadAhead> loaded = workers.submit(reader -> {
                    RunCollector read = reader.read(view, scan.partitions, after, through, 2 * SEGMENT_BYTES);
                    if (Piece.outsizeBytesOf(read.pieces()) > 0) {
                        return new ReadAhead(after, List.of(), after.stamp(), SEGMENT_BYTES); // It covers nothing.
                    }
                    long bytes =
                            read.pieces().stream().mapToLong(Piece::rawBytes).sum();
                    return new ReadAhead(after, read.pieces(), read.through(), bytes);
                })
                .thenApply(ahead -> {
                    long fitting = (long) windows * SEGMENT_BYTES / Math.max(1, ahead.bytes());
                    scan.windows = (int) Math.max(1, Math.min(MOST_WINDOWS_A_SEGMENT, fitting));
                    return ahead;
                });
        scan.segments.add(new Segment(after.stamp(), loaded));
        segments++;
    }

    private void pause(Scan scan) {
        scan.isIdle = false;
        paused.add(scan);
        if (paused.size() > MOST_PAUSED) {
            end(paused.remove());
        }
        sweepLater();
    }

    private void sweepLater() {
        if (!sweeps && !paused.isEmpty()) {
            sweeps = true;
            loop.schedule(SWEEP_MICROS, () -> {
                sweeps = false;
                paused.stream().filter(scan -> scan.isIdle).forEach(this::end);
                paused.removeIf(scan -> scan.isIdle);
                paused.forEach(scan -> scan.isIdle = true);
                sweepLater();
            });
        }
    }

    private void end(Scan scan) {
        dropSegments(scan);
        scan.limit = 0;
        scans--;
    }

    private void dropSegments(Scan scan) {
        segments -= scan.segments.size();
        scan.segments.clear();
    }

    private void dropFirstSegment(Scan scan) {
        scan.segments.removeFirst();
        segments--;
    }
}
