package braid.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import braid.client.Saved;
import braid.json.ChangeInput;
import braid.json.Receipt;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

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
    }

    /** Says whether an earlier attempt may have saved changes in the shards before one. */
    interface EarlierAttempts {
        CompletableFuture<Boolean> mayPrecede(ShardRange shard, ShardMap map);
    }

    private final FrontendContext context;
    private final Assurance assurance;
    private final Feed feed;
    private final List<ChangeInput> changes;
    private final Sender sender;
    private final EarlierAttempts attempts;
    private final int[] partitions;
    private final long[] slots;
    private final Saved[] saved;

    BodyWrite(FrontendContext context, Feed feed, List<ChangeInput> changes, EarlierAttempts attempts, Sender sender) {
        Table table = feed.tables().get(0);
        this.context = context;
        this.assurance = new Assurance(context);
        this.feed = feed;
        this.changes = changes;
        this.sender = sender;
        this.attempts = attempts;
        this.partitions = changes.stream()
                .mapToInt(change -> table.partitionOf(change.decode()))
                .toArray();
        this.slots = Arrays.stream(partitions).mapToLong(table::slotOf).toArray();
        this.saved = new Saved[changes.size()];
    }

    CompletableFuture<List<Saved>> save() {
        return saveRest(context.shardMap())
                .thenCompose(saves -> assurance.confirm())
                .thenApply(done -> {
                    BraidException doubt = assurance.doubt();
                    if (doubt != null) {
                        throw doubt;
                    }
                    return Arrays.asList(saved);
                });
    }

    private CompletableFuture<Void> saveRest(ShardMap map) {
        Map<Integer, List<Integer>> byShard = new TreeMap<>();
        unsavedLines()
                .forEach(line -> byShard.computeIfAbsent(map.now().shardAt(slots[line]), shard -> new ArrayList<>())
                        .add(line));
        Map<Integer, CompletableFuture<?>> asked = new HashMap<>();
        List<CompletableFuture<Void>> shards = new ArrayList<>();
        byShard.forEach((shard, lines) -> shards.add(askEarlierShards(requireNonNull(map.range(shard)), map, asked)
                .thenCompose(known -> send(shard, lines))));
        return Futures.all(shards).thenCompose(answered -> {
            OptionalInt moved = unsavedLines().findFirst();
            return moved.isEmpty()
                    ? completedFuture(null)
                    : context.shardsAfter(map.now().shardAt(slots[moved.getAsInt()]))
                            .thenCompose(this::saveRest);
        });
    }

    /** Learns what the shards before one have saved, by sending each its batches again. {@code asked} has those that were sent them. */
    private CompletableFuture<?> askEarlierShards(
            ShardRange shard, ShardMap map, Map<Integer, CompletableFuture<?>> asked) {
        return attempts.mayPrecede(shard, map).thenCompose(may -> {
            CompletableFuture<?> all = completedFuture(null);
            for (ShardRange earlier : may ? map.before(shard.shard()) : List.<ShardRange>of()) {
                if (!asked.containsKey(earlier.shard())) {
                    List<Integer> lines = unsavedLines()
                            .filter(line -> earlier.contains(slots[line]))
                            .boxed()
                            .toList();
                    asked.put(
                            earlier.shard(),
                            lines.isEmpty()
                                    ? completedFuture(null)
                                    : askEarlierShards(earlier, map, asked)
                                            .thenCompose(known -> send(earlier.shard(), lines)));
                }
                all = CompletableFuture.allOf(all, asked.get(earlier.shard()));
            }
            return all;
        });
    }

    /** Sends those of some lines that are unsaved. The parts go one after the other, since a shard would let a later one overtake. */
    private CompletableFuture<Void> send(int shard, List<Integer> lines) {
        Parts parts = new Parts(feed, partition -> shard, Limits.BATCH_BYTES);
        Map<Part, List<Integer>> linesOfPart = new LinkedHashMap<>();
        for (int line : lines) {
            if (saved[line] == null) {
                linesOfPart
                        .computeIfAbsent(
                                parts.add(partitions[line], changes.get(line).encoded()), part -> new ArrayList<>())
                        .add(line);
            }
        }
        CompletableFuture<Void> earlier = completedFuture(null);
        int count = 0;
        for (Map.Entry<Part, List<Integer>> part : linesOfPart.entrySet()) {
            int index = count++;
            earlier = earlier.thenCompose(done -> sender.save(part.getKey(), index))
                    .thenAccept(ack -> note(part.getValue(), ack));
        }
        return earlier.exceptionallyCompose(
                error -> Futures.isRefusal(error, ErrorCode.MOVED) ? completedFuture(null) : failedFuture(error));
    }

    private IntStream unsavedLines() {
        return IntStream.range(0, saved.length).filter(line -> saved[line] == null);
    }

    private void note(List<Integer> ofPart, Ack ack) {
        assurance.onPartSaved(ack.shard());
        for (int i = 0; i < ofPart.size(); i++) {
            int line = ofPart.get(i);
            long sequence = ack.sequences().length == 0 ? Receipt.UNKNOWN_SEQUENCE : ack.sequences()[i];
            saved[line] = new Saved(partitions[line], sequence, ack.stamp(), ack.savedAt());
        }
    }
}
