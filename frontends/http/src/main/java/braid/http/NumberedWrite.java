package braid.http;

import braid.client.Saved;
import braid.json.ChangeInput;
import braid.link.Futures;
import braid.model.Limits;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A request that its sender has numbered. The same request becomes the same batches at any frontend, so the shards save
 * it once however often it is sent, and answer each time with the same sequence numbers.
 */
final class NumberedWrite {
    /** More batches than the largest request can make for one shard. */
    private static final int PARTS = 64;

    private static final class Part {
        final ByteWriter changes = new ByteWriter();
        final List<Integer> lines = new ArrayList<>();
    }

    private final WriterId writer;
    private final long firstNumber;
    private final int[] partitions;
    private final Saved[] saved;
    private final Map<Integer, List<Part>> partsByShard = new TreeMap<>();

    NumberedWrite(WriterId writer, int number, Table table, List<ChangeInput> changes) {
        this.writer = writer;
        this.firstNumber = (long) number * PARTS;
        this.partitions = new int[changes.size()];
        this.saved = new Saved[changes.size()];
        ByteWriter encoded = new ByteWriter();
        for (int line = 0; line < changes.size(); line++) {
            ChangeInput change = changes.get(line);
            partitions[line] = table.partitionOf(change.key());
            encoded.clear();
            encoded.writeVarint(PartitionIds.of(table.id(), partitions[line]));
            encoded.writeRaw(change.encoded());
            Part part = partWithRoom(table.shardOf(partitions[line]), encoded.size());
            part.changes.writeRaw(encoded.view());
            part.lines.add(line);
        }
    }

    /** Saves the changes. A shard's parts go one after the other, since it would let a later number overtake. */
    CompletableFuture<List<Saved>> save(Function<Batch, CompletableFuture<Ack>> sender) {
        List<CompletableFuture<Void>> shards = new ArrayList<>();
        partsByShard.forEach((shard, parts) -> {
            CompletableFuture<Void> earlier = CompletableFuture.completedFuture(null);
            for (int i = 0; i < parts.size(); i++) {
                Part part = parts.get(i);
                Batch batch = new Batch(
                        shard,
                        writer.session(),
                        writer.since(),
                        firstNumber + i,
                        firstNumber - 1,
                        part.changes.view(),
                        true,
                        writer.recoveries());
                earlier = earlier.thenCompose(done -> sender.apply(batch)).thenAccept(ack -> note(part, ack));
            }
            shards.add(earlier);
        });
        return Futures.all(shards).thenApply(done -> Arrays.asList(saved));
    }

    private void note(Part part, Ack ack) {
        for (int i = 0; i < part.lines.size(); i++) {
            int line = part.lines.get(i);
            saved[line] = new Saved(partitions[line], ack.sequences()[i], ack.stamp());
        }
    }

    private Part partWithRoom(int shard, int bytes) {
        List<Part> parts = partsByShard.computeIfAbsent(shard, unused -> new ArrayList<>());
        if (parts.isEmpty() || parts.get(parts.size() - 1).changes.size() + bytes > Limits.BATCH_BYTES) {
            parts.add(new Part());
        }
        return parts.get(parts.size() - 1);
    }
}
