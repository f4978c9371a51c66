package braid.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import braid.client.Saved;
import braid.json.ChangeInput;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.LogPoint;
import braid.model.Owners;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.server.Assurance;
import braid.server.FrontendContext;
import braid.server.Parts;
import braid.server.Parts.Part;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one request, on their way to the shards. The same request becomes the same batches at any frontend. So if
 * its sender has numbered it, the shards save it once however often it is sent, and answer each time alike.
 *
 * <p>That holds across moves, since a shard's batches have exactly the changes of its slots that no shard before it has saved, and a
 * shard that has ended never changes its answer.
 */
final class BodyWrite {
    /** More batches than the largest request can make for one shard. */
    static final int PARTS = Batch.NUMBERS_OF_A_REQUEST;

    /** Saves a shard's first, second or later part. */
    interface Sender {
        CompletableFuture<Ack> save(Part part, int index);

        /** Fails if the shard would refuse the part for good. */
        default CompletableFuture<Void> check(Part part, int index) {
            return completedFuture(null);
        }

        /** Fails if the request must not go to these open shards, since its writer has lost writes in others. */
        default CompletableFuture<?> admit(Set<Integer> shards, ShardMap map) {
            return completedFuture(null);
        }

        /** Says whether an earlier attempt may have saved changes in the shards before one. */
        default CompletableFuture<Boolean> mayPrecede(ShardRange shard, ShardMap map) {
            return completedFuture(false);
        }
    }

    /**
     * What became of a request.
     *
     * @param changes where each line was saved, or null if this is a retry and a shard has forgotten that
     * @param reached by shard, the point in its log of the request's last part
     */
    record Outcome(@Nullable List<Saved> changes, Map<Integer, LogPoint> reached) {}

    /** A part, its place among its shard's, and the lines that it has. */
    private record Piece(Part part, int index, List<Integer> lines) {}

    private final FrontendContext context;
    private final Assurance assurance;
    private final Feed feed;
    private final Table table;
    private final List<ChangeInput> changes;
    private final Sender sender;
    private final int[] partitions;
    private final Saved[] saved;
    private final BitSet unsaved = new BitSet();
    private final Map<Integer, LogPoint> reached = new HashMap<>();
    private boolean lacksSequences;
    private boolean isChecked;

    BodyWrite(FrontendContext context, Feed feed, List<ChangeInput> changes, Sender sender) {
        this.context = context;
        this.assurance = new Assurance(context);
        this.feed = feed;
        this.table = feed.tables().get(0);
        this.changes = changes;
        this.sender = sender;
        this.partitions = changes.stream()
                .mapToInt(change -> table.partitionOf(change.decode()))
                .toArray();
        this.saved = new Saved[changes.size()];
        unsaved.set(0, changes.size());
    }

    CompletableFuture<Outcome> save() {
        return saveRest(context.shardMap())
                .thenCompose(saves -> assurance.confirm())
                .thenApply(done -> {
                    BraidException doubt = assurance.doubt();
                    if (doubt != null) {
                        throw doubt;
                    }
                    return new Outcome(lacksSequences ? null : Arrays.asList(saved), reached);
                });
    }

    private CompletableFuture<Void> saveRest(ShardMap map) {
        Owners open = map.now();
        Map<Integer, List<Integer>> byShard = new TreeMap<>();
        unsaved.stream()
                .forEach(line -> byShard.computeIfAbsent(
                                open.shardOf(table, partitions[line]), shard -> new ArrayList<>())
                        .add(line));
        Map<Integer, CompletableFuture<Void>> asked = new HashMap<>();
        return sender.admit(byShard.keySet(), map)
                .thenCompose(admitted -> Futures.all(byShard.keySet().stream()
                        .map(shard -> askEarlierShards(requireNonNull(map.range(shard)), map, asked))
                        .toList()))
                .thenCompose(known -> checkAndSend(byShard.entrySet().stream()
                        .map(lines -> divide(lines.getKey(), lines.getValue()))
                        .toList()))
                .thenCompose(answered -> unsaved.isEmpty()
                        ? completedFuture(null)
                        : context.shardsAfter(open.shardOf(table, partitions[unsaved.nextSetBit(0)]))
                                .thenCompose(this::saveRest));
    }

    /** Learns what the shards before one have saved, by sending each its batches again. {@code asked} has those that were sent them. */
    private CompletableFuture<Void> askEarlierShards(
            ShardRange shard, ShardMap map, Map<Integer, CompletableFuture<Void>> asked) {
        return sender.mayPrecede(shard, map).thenCompose(may -> {
            CompletableFuture<Void> all = completedFuture(null);
            for (ShardRange earlier : may ? map.before(shard.shard()) : List.<ShardRange>of()) {
                if (!asked.containsKey(earlier.shard())) {
                    List<Integer> lines = unsaved.stream()
                            .filter(line -> earlier.contains(table.slotOf(partitions[line])))
                            .boxed()
                            .toList();
                    asked.put(
                            earlier.shard(),
                            lines.isEmpty()
                                    ? completedFuture(null)
                                    : askEarlierShards(earlier, map, asked)
                                            .thenCompose(known -> send(divide(earlier.shard(), lines))));
                }
                all = CompletableFuture.allOf(all, asked.get(earlier.shard()));
            }
            return all;
        });
    }

    /** Makes a shard's parts from those of some lines that are unsaved. */
    private List<Piece> divide(int shard, List<Integer> lines) {
        Parts parts = new Parts(feed, partition -> shard, Limits.BATCH_BYTES);
        Map<Part, Piece> pieces = new LinkedHashMap<>();
        for (int line : lines) {
            if (unsaved.get(line)) {
                Part part = parts.add(partitions[line], changes.get(line).encoded());
                pieces.computeIfAbsent(part, first -> new Piece(part, pieces.size(), new ArrayList<>()))
                        .lines
                        .add(line);
            }
        }
        return List.copyOf(pieces.values());
    }

    /** The first parts are all checked, so that none is saved beside one that is refused. */
    private CompletableFuture<?> checkAndSend(List<List<Piece>> byShard) {
        List<Piece> all = byShard.stream().flatMap(List::stream).toList();
        List<Piece> doubted = isChecked || all.size() == 1 ? List.of() : all;
        isChecked = true;
        return Futures.all(doubted.stream()
                        .map(piece -> sender.check(piece.part, piece.index))
                        .toList())
                .thenCompose(
                        checked -> Futures.all(byShard.stream().map(this::send).toList()));
    }

    /** A shard's parts go one after the other, since it would let a later one overtake. Those that it refuses for its end stay unsaved. */
    private CompletableFuture<Void> send(List<Piece> inOrder) {
        CompletableFuture<Void> earlier = completedFuture(null);
        for (Piece piece : inOrder) {
            earlier = earlier.thenCompose(done -> sender.save(piece.part, piece.index))
                    .thenAccept(ack -> note(piece.lines, ack));
        }
        return earlier.exceptionallyCompose(
                error -> Futures.isRefusal(error, ErrorCode.MOVED) ? completedFuture(null) : failedFuture(error));
    }

    private void note(List<Integer> ofPart, Ack ack) {
        ofPart.forEach(unsaved::clear);
        assurance.onPartSaved(ack.shard());
        reached.put(ack.shard(), ack.point());
        lacksSequences |= ack.sequences().length == 0;
        for (int i = 0; i < ofPart.size() && !lacksSequences; i++) {
            int line = ofPart.get(i);
            saved[line] = new Saved(partitions[line], ack.sequences()[i], ack.stamp(), ack.savedAt());
        }
    }
}
