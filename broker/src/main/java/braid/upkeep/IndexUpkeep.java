package braid.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.history.History;
import braid.history.IndexRepair;
import braid.history.Manifest;
import braid.host.Loop;
import braid.index.IndexFolder;
import braid.index.IndexLayer;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.peer.Peers;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies, repairs and scrubs the indexes of this node's shards, and hands out copies of them. */
final class IndexUpkeep {
    private static final Logger LOG = LoggerFactory.getLogger(IndexUpkeep.class);
    private static final long FIRST_PASS_MICROS = 30_000_000;
    private static final long PASSES_APART_MICROS = 600_000_000;

    private record Unchecked(int shard, IndexLayer layer) {}

    private final Loop loop;
    private final Peers peers;
    private final int self;
    private final Set<Integer> repairing = new HashSet<>();
    private final ArrayDeque<Unchecked> unchecked = new ArrayDeque<>();
    private long nextPassMicros;
    private boolean checking;

    IndexUpkeep(Loop loop, Peers peers, int self) {
        this.loop = loop;
        this.peers = peers;
        this.self = self;
        this.nextPassMicros = loop.nowMicros() + FIRST_PASS_MICROS;
    }

    static void serve(Dispatcher dispatcher, Shards shards, IntFunction<History> histories) {
        dispatcher.serve(UpkeepProtocol.GetLastCheckpoint.class, (link, get) -> {
            Shard shard = shards.get(get.shard());
            return completedFuture(new UpkeepProtocol.LastCheckpoint(
                    shard == null ? null : shard.replica().lastCheckpoint()));
        });
        dispatcher.serve(
                UpkeepProtocol.GetIndexLayers.class,
                (link, get) -> completedFuture(new UpkeepProtocol.IndexLayers(
                        histories.apply(get.shard()).index().soundLayers())));
        dispatcher.serve(
                UpkeepProtocol.GetIndexPiece.class,
                (link, get) -> histories
                        .apply(get.shard())
                        .index()
                        .read(get.layer(), get.offset())
                        .thenApply(UpkeepProtocol.IndexPiece::new));
    }

    /** Makes durable here the index of a checkpoint whose history files have come. */
    CompletableFuture<Void> fetch(Shard shard, Manifest manifest, int fromNode) {
        return shard.logs().history().indexRepair().fetch(manifest, sourcesOf(shard, fromNode));
    }

    void round(Shards shards) {
        for (Shard shard : shards.all()) {
            if (shard.logs().history().index().needsRepair() && repairing.add(shard.id())) {
                Futures.whenDone(
                        loop,
                        shard.logs().history().indexRepair().repair(sourcesOf(shard, self)),
                        done -> {
                            repairing.remove(shard.id());
                            LOG.info("The index of shard {} is sound again", shard.id());
                        },
                        refusal -> skipAhead(shard));
            }
        }
        if (!checking) {
            scrub(shards);
        }
    }

    /** The others may have trimmed the history that this replica is at, and its version of the index with it. */
    private void skipAhead(Shard shard) {
        List<CompletableFuture<Boolean>> asked = shard.replica().members().voters().stream()
                .filter(node -> node != self)
                .map(node -> peers.call(node, new UpkeepProtocol.GetLastCheckpoint(shard.id()))
                        .handle((theirs, refusal) -> {
                            if (theirs != null && theirs.checkpoint() != null) {
                                shard.replica().skipTo(theirs.checkpoint(), node);
                            }
                            return true;
                        }))
                .toList();
        Futures.whenDone(loop, Futures.all(asked), all -> repairing.remove(shard.id()), loop::fail);
    }

    /** Reads one layer a round. The reading itself notes any damage. */
    private void scrub(Shards shards) {
        if (unchecked.isEmpty() && loop.nowMicros() >= nextPassMicros) {
            nextPassMicros = loop.nowMicros() + PASSES_APART_MICROS;
            shards.all()
                    .forEach(shard -> shard.logs()
                            .history()
                            .index()
                            .soundLayers()
                            .forEach(layer -> unchecked.add(new Unchecked(shard.id(), layer))));
        }
        Unchecked next = unchecked.poll();
        Shard shard = next == null ? null : shards.get(next.shard);
        if (next != null && shard != null) {
            checking = true;
            Futures.whenDone(
                    loop,
                    shard.logs().history().index().verify(next.layer),
                    sound -> checking = false,
                    noted -> checking = false);
        }
    }

    private List<IndexRepair.Source> sourcesOf(Shard shard, int first) {
        return Stream.concat(Stream.of(first), shard.replica().members().voters().stream())
                .distinct()
                .filter(node -> node != self)
                .map(node -> sourceOn(node, shard.id()))
                .toList();
    }

    private IndexRepair.Source sourceOn(int node, int shard) {
        return new IndexRepair.Source() {
            @Override
            public CompletableFuture<List<IndexLayer>> layers() {
                return peers.call(node, new UpkeepProtocol.GetIndexLayers(shard))
                        .thenApply(UpkeepProtocol.IndexLayers::layers);
            }

            @Override
            public CompletableFuture<IndexFolder.Chunk> read(IndexLayer layer, long offset) {
                return peers.call(node, new UpkeepProtocol.GetIndexPiece(shard, layer, offset))
                        .thenApply(UpkeepProtocol.IndexPiece::chunk);
            }
        };
    }
}
