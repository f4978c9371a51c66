package braid.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.history.Copies;
import braid.history.History;
import braid.history.Manifest;
import braid.history.Outline;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.Peers;
import braid.shard.CopyPace;
import braid.shard.Shard;
import braid.upkeep.UpkeepProtocol.GetOutline;
import braid.upkeep.UpkeepProtocol.GetPiece;
import braid.upkeep.UpkeepProtocol.OfferFiles;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Brings history here from other replicas: only the parts that are missing or damaged, one piece at a time, and for all
 * of a node's shards together at one {@link CopyPace}.
 */
final class Copier {
    private final Loop loop;
    private final Peers peers;
    private final int self;
    private final CopyPace pace;
    private final Offers offers;
    private long bytesCopied;

    Copier(Loop loop, Peers peers, int self, Offers offers) {
        this.offers = offers;
        this.loop = loop;
        this.peers = peers;
        this.self = self;
        this.pace = new CopyPace(loop);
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
        return new Job(shard, manifest, sources, Map.of(), false).filesAfter(manifest.trimmedThrough());
    }

    /**
     * Checks every part of the file that follows a stamp, and replaces the unsound. Returns the file's last stamp.
     *
     * @param mayBeSound whether it is worth trying this replica's own outline last, which finishes a file that has all its parts
     */
    CompletableFuture<Long> repair(Shard shard, long stamp, boolean mayBeSound) {
        History history = shard.logs().history();
        Map<Integer, OfferFiles> offered = offers.to(history);
        List<Integer> sources = new ArrayList<>(others(shard));
        offered.keySet().stream().filter(node -> !sources.contains(node)).forEach(sources::add);
        if (mayBeSound || !offered.isEmpty()) {
            sources.add(self);
        }
        return new Job(shard, history.durable(), sources, offered, true).fileAfter(stamp, 0);
    }

    private List<Integer> others(Shard shard) {
        return shard.replica().members().voters().stream()
                .filter(node -> node != self)
                .toList();
    }

    private final class Job {
        private final int shard;
        private final History history;
        private final Copies copies;
        private final Manifest manifest;
        private final List<Integer> sources;
        private final Map<Integer, OfferFiles> offered;
        private final FileAges ages;
        private final boolean isRepair;

        Job(Shard shard, Manifest manifest, List<Integer> sources, Map<Integer, OfferFiles> offered, boolean isRepair) {
            this.shard = shard.id();
            this.history = shard.logs().history();
            this.copies = history.copies();
            this.offered = offered;
            this.manifest = manifest;
            this.sources = sources;
            this.ages = new FileAges(loop, peers, history.clock(), shard.id(), sources);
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
            OfferFiles offer = offered.get(node);
            return peers.call(node, new GetOutline(shard, stamp))
                    .thenCompose(reply -> file(
                            node, offer == null ? reply.outline() : Offers.sharedPart(reply.outline(), offer, history)))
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
            return (isRepair ? copies.beginRepair(outline) : completedFuture(null))
                    .thenCompose(begun -> partsFrom(node, outline, 0));
        }

        private CompletableFuture<Void> partsFrom(int node, Outline outline, int part) {
            if (part == outline.parts()) {
                return completedFuture(null);
            }
            return copies.has(outline, part)
                    .thenCompose(here -> here
                            ? completedFuture(null)
                            : pieces(node, outline.start(), part, new ByteWriter())
                                    .thenCompose(bytes -> copies.write(outline, part, bytes)))
                    .thenCompose(done -> partsFrom(node, outline, part + 1));
        }

        private CompletableFuture<Bytes> pieces(int node, long start, int part, ByteWriter received) {
            return peers.call(node, new GetPiece(shard, start, part, received.size()))
                    .thenCompose(piece -> {
                        received.writeRaw(piece.bytes());
                        bytesCopied += piece.bytes().length();
                        return pace.paidFor(piece.bytes().length(), piece.writtenBytesPerSecond())
                                .thenCompose(paid -> piece.last()
                                        ? completedFuture(received.view())
                                        : pieces(node, start, part, received));
                    });
        }
    }
}
