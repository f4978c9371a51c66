package braid.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.history.Copies;
import braid.history.Manifest;
import braid.history.Outline;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.upkeep.UpkeepProtocol.GetOutline;
import braid.upkeep.UpkeepProtocol.GetPiece;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Brings history here from other replicas: only the parts that are missing or damaged, a few at a time, and for all
 * of a node's shards together at one {@link CopyPace}.
 */
final class Copier {
    /** For all shards together, beside the part that each copy waits for. */
    private static final int MOST_PARTS_AHEAD = 8;

    /** If a piece takes longer, the link or its source is full, and more requests would only delay other messages. */
    private static final long QUICK_MICROS = 20_000;

    private final NodeContext context;
    private final CopyPace pace;
    private long bytesCopied;
    private int partsAhead;
    private boolean isQuick;

    Copier(NodeContext context) {
        this.context = context;
        this.pace = new CopyPace(context.loop());
    }

    long bytesCopied() {
        return bytesCopied;
    }

    /**
     * Makes all that a manifest refers to durable here. It goes from the oldest file on, which is the one that the
     * sender may trim. If it does, this fails, and the next attempt, with a later checkpoint, keeps what has arrived.
     */
    CompletableFuture<Void> fetch(Shard shard, Manifest manifest, int fromNode) {
        List<Integer> sources = Stream.concat(Stream.of(fromNode), others(shard).stream())
                .distinct()
                .toList();
        shard.logs().history().foreseeTrim(manifest.trimmedThrough());
        return new Job(shard, manifest, sources, false).filesAfter(manifest.trimmedThrough());
    }

    /** Checks every part of the file that follows a stamp, and replaces the unsound. Returns the file's last stamp. */
    CompletableFuture<Long> repair(Shard shard, long stamp) {
        return new Job(shard, shard.logs().history().durable(), others(shard), true).fileAfter(stamp, 0);
    }

    private List<Integer> others(Shard shard) {
        return shard.replica().members().voters().stream()
                .filter(node -> node != context.self())
                .toList();
    }

    private final class Job {
        private final int shard;
        private final Copies copies;
        private final Manifest manifest;
        private final List<Integer> sources;
        private final FileAges ages;
        private final boolean isRepair;

        Job(Shard shard, Manifest manifest, List<Integer> sources, boolean isRepair) {
            this.shard = shard.id();
            this.copies = shard.logs().history().copies();
            this.manifest = manifest;
            this.sources = sources;
            this.ages = new FileAges(context, shard.logs().history().clock(), shard.id(), sources);
            this.isRepair = isRepair;
        }

        CompletableFuture<Void> filesAfter(long stamp) {
            return stamp >= manifest.through()
                    ? completedFuture(null)
                    : fileAfter(stamp, 0).thenCompose(this::filesAfter);
        }

        /** Tries each source in turn. What one could give is kept, so replicas damaged in different places add up. */
        CompletableFuture<Long> fileAfter(long stamp, int source) {
            if (sources.isEmpty()) {
                return Futures.refused(ErrorCode.UNAVAILABLE, "Shard " + shard + " has no other replica.");
            }
            int node = sources.get(source);
            return context.peers()
                    .call(node, new GetOutline(shard, stamp))
                    .thenCompose(reply -> file(node, reply.outline()))
                    .exceptionallyCompose(
                            error -> Futures.cause(error) instanceof BraidException && source + 1 < sources.size()
                                    ? fileAfter(stamp, source + 1)
                                    : CompletableFuture.failedFuture(error));
        }

        /** A source that is damaged itself gives what comes before its damage. Then this replica can mend that. */
        private CompletableFuture<Long> file(int node, Outline theirs) {
            if (!theirs.reaches(manifest)) {
                return (theirs.partial() ? parts(node, theirs) : completedFuture(null))
                        .thenCompose(some -> Futures.refused(
                                ErrorCode.UNAVAILABLE,
                                "Node " + node + " has only a part of a file of shard " + shard + "."));
            }
            Outline outline = theirs.asOf(manifest);
            return (isRepair ? completedFuture(false) : copies.hasEnded(outline))
                    .thenCompose(here -> here
                            ? completedFuture(null)
                            : parts(node, outline)
                                    .thenCompose(all -> copies.finish(outline, ages.endedAtMillis(outline.through()))))
                    .thenApply(done -> outline.through());
        }

        private CompletableFuture<Void> parts(int node, Outline outline) {
            Queue<CompletableFuture<Bytes>> ahead = new ArrayDeque<>();
            return (isRepair ? copies.beginRepair(outline) : completedFuture(null))
                    .thenCompose(begun -> partsFrom(node, outline, 0, ahead))
                    .whenComplete((done, error) -> partsAhead -= ahead.size());
        }

        /** The queue has this part and the next ones, as far as they have been asked for. */
        private CompletableFuture<Void> partsFrom(
                int node, Outline outline, int part, Queue<CompletableFuture<Bytes>> ahead) {
            if (part == outline.parts()) {
                return completedFuture(null);
            }
            CompletableFuture<Bytes> asked = ahead.poll();
            partsAhead -= asked == null ? 0 : 1;
            return copies.has(outline, part)
                    .thenCompose(here -> {
                        if (here) {
                            return completedFuture(null);
                        }
                        CompletableFuture<Bytes> fetched =
                                asked != null ? asked : pieces(node, outline.start(), part, new ByteWriter());
                        askAhead(node, outline, part, ahead);
                        return fetched.thenCompose(bytes -> copies.write(outline, part, bytes));
                    })
                    .thenCompose(done -> partsFrom(node, outline, part + 1, ahead));
        }

        /** Except in a repair, the parts after a missing one are missing too. */
        private void askAhead(int node, Outline outline, int part, Queue<CompletableFuture<Bytes>> ahead) {
            while (!isRepair && isQuick && partsAhead < MOST_PARTS_AHEAD && part + ahead.size() + 1 < outline.parts()) {
                ahead.add(pieces(node, outline.start(), part + ahead.size() + 1, new ByteWriter()));
                partsAhead++;
            }
        }

        private CompletableFuture<Bytes> pieces(int node, long start, int part, ByteWriter received) {
            long askedAt = context.loop().nowMicros();
            return context.peers()
                    .call(node, new GetPiece(shard, start, part, received.size()))
                    .thenCompose(piece -> {
                        received.writeRaw(piece.bytes());
                        bytesCopied += piece.bytes().length();
                        isQuick = part > 0 && context.loop().nowMicros() - askedAt < QUICK_MICROS; // A header is small.
                        return pace.paidFor(piece.micros())
                                .thenCompose(paid -> piece.last()
                                        ? completedFuture(received.view())
                                        : pieces(node, start, part, received));
                    });
        }
    }
}
