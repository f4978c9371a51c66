package braid.client;

import braid.model.ChangeFormat;
import braid.model.Header;
import braid.model.PartitionIds;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some writes to one shard, from the calls until their outcomes, with their bytes as a batch has them.
 *
 * <p>Each call makes one of these, which the {@link WriteBuffer} joins to the shard's last while its bytes are still in
 * the caller's cache. So the loop, to which they then belong, does nothing for each write but report its outcome.
 */
final class PendingWrites {
    /** Stands for the place of a single write whose table has not been looked up. */
    static final int UNPLACED = -1;

    private static final int FRAMING_BYTES = 24;
    private static final int OBJECT_BYTES = 160;

    /** What a caller waits for. */
    static final class Result extends CompletableFuture<Saved> {
        final FlushInterval.Share share;
        int partition;

        @Nullable
        Destination destination;

        private Result(FlushInterval.Share share) {
            this.share = share;
        }
    }

    final String table;
    final List<Result> results = new ArrayList<>(1);
    /** The shards among which these writes were placed. The writer may have heard of others since. */
    OpenShards among = OpenShards.NONE;

    int place = UNPLACED;
    /** The shard whose share of the buffer these writes were counted against. */
    int account;

    /** A named writer's change has these, and joins no other. */
    @Nullable
    Bytes position;

    @Nullable
    Spans spans;

    private @Nullable FlushInterval generation;

    /** For each write: its partition's id, then the change. */
    private ByteWriter bytes;

    private int bytesTaken;
    private int weight;
    private long tableSum;

    private PendingWrites(FlushInterval.Share share, String table, int changeBytes) {
        this.table = table;
        bytes = new ByteWriter(changeBytes + FRAMING_BYTES);
        results.add(new Result(share));
    }

    /** Makes an empty part of some writes. */
    private PendingWrites(PendingWrites whole, OpenShards shards, int place) {
        this.table = whole.table;
        this.account = whole.account;
        this.generation = whole.generation;
        this.position = whole.position;
        this.spans = whole.spans;
        this.among = shards;
        this.place = place;
        bytes = new ByteWriter();
    }

    /** Copies a change, or throws if it breaks a limit. {@code found} is the table, if it has been looked up. */
    static PendingWrites of(
            FlushInterval.Share share,
            String table,
            @Nullable Destination found,
            OpenShards shards,
            Bytes key,
            @Nullable Bytes value,
            List<Header> headers,
            int valueLimit) {
        PendingWrites write = new PendingWrites(share, table, key.length() + (value == null ? 0 : value.length()));
        write.begin(found, shards, found == null ? 0 : found.table.partitionOf(key));
        ChangeFormat.write(write.bytes, key, value, headers, valueLimit);
        return write.weighed();
    }

    static PendingWrites of(
            FlushInterval.Share share,
            String table,
            @Nullable Destination found,
            OpenShards shards,
            ChangeFormat change) {
        PendingWrites write = new PendingWrites(share, table, change.encoded().length());
        write.copy(found, shards, change);
        return write.weighed();
    }

    /** Places a write that was made before its table had been looked up. */
    void placeIn(Destination found, OpenShards shards) {
        ByteReader in = bytes.view().reader();
        long unused = in.readVarint();
        ChangeFormat change = new ChangeFormat();
        change.read(in);
        bytes = new ByteWriter(bytes.size() + FRAMING_BYTES);
        copy(found, shards, change);
    }

    /** Takes over a later call's write to the same shard, unless all together would not fit the smallest batch. */
    boolean tryJoin(PendingWrites later) {
        if (position != null || batchBytes() + later.batchBytes() > SendWindow.MIN_BATCH_BYTES) {
            return false;
        }
        bytes.writeRaw(later.bytes.view());
        results.add(later.results.get(0));
        weight += later.weight;
        tableSum += later.tableSum;
        return true;
    }

    /** Returns what takes the place of these writes among other shards. The parts count toward the same flush. */
    List<PendingWrites> divide(OpenShards shards) {
        Map<Integer, PendingWrites> byPlace = new TreeMap<>();
        ByteReader in = bytes.view().reader();
        ChangeFormat change = new ChangeFormat();
        for (Result result : results) {
            int start = in.position();
            long unused = in.readVarint();
            change.read(in);
            Destination destination = Objects.requireNonNull(result.destination);
            PendingWrites part = byPlace.computeIfAbsent(
                    shards.placeOf(destination.table, result.partition), at -> new PendingWrites(this, shards, at));
            part.bytes.writeRaw(in.array(), start, in.position() - start);
            part.results.add(result);
            part.tableSum += destination.identity;
            part.weight += weight / results.size();
        }
        List<PendingWrites> parts = List.copyOf(byPlace.values());
        parts.get(0).weight += weight % results.size();
        generation().unsettled += parts.size() - 1;
        return parts;
    }

    /** Returns the shard in which the writes have been placed. */
    int shard() {
        return Objects.requireNonNull(among).ranges.get(place).shard();
    }

    void enter(FlushInterval present) {
        generation = present;
    }

    FlushInterval generation() {
        return Objects.requireNonNull(generation, "The writes have not been through the buffer.");
    }

    /** Returns the sum of the tables' identities, one for each write. */
    long tableSum() {
        return tableSum;
    }

    Stream<Destination> destinations() {
        return results.stream().map(result -> Objects.requireNonNull(result.destination));
    }

    int batchBytes() {
        return bytes.size();
    }

    /** Returns the bytes of a batch of writes, which from then on has the only copy. */
    static Bytes takeBytes(List<PendingWrites> batch, int size) {
        if (batch.size() == 1) {
            return batch.get(0).takeBytes();
        }
        ByteWriter all = new ByteWriter(size);
        batch.forEach(writes -> all.writeRaw(writes.takeBytes()));
        return all.view();
    }

    /** Undoes {@link #takeBytes(List, int)}. */
    static void returnBytes(List<PendingWrites> batch, Bytes changes) {
        int at = 0;
        for (PendingWrites writes : batch) {
            writes.bytes.writeRaw(changes.slice(at, writes.bytesTaken));
            at += writes.bytesTaken;
        }
    }

    int weight() {
        return weight;
    }

    private Bytes takeBytes() {
        Bytes taken = bytes.view();
        bytesTaken = taken.length();
        bytes = new ByteWriter(0);
        return taken;
    }

    private void copy(@Nullable Destination found, OpenShards shards, ChangeFormat change) {
        begin(found, shards, found == null ? 0 : found.table.partitionOf(change));
        bytes.writeRaw(change.encoded());
    }

    private void begin(@Nullable Destination found, OpenShards shards, int partition) {
        results.get(0).partition = partition;
        results.get(0).destination = found;
        tableSum = found == null ? 0 : found.identity;
        among = shards;
        place = found == null ? UNPLACED : shards.placeOf(found.table, partition);
        bytes.writeVarint(found == null ? 0 : PartitionIds.of(found.table.id(), partition));
    }

    private PendingWrites weighed() {
        weight = bytes.view().array().length + OBJECT_BYTES;
        return this;
    }
}
