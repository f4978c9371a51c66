package braid.kafka.produce;

import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key of a hashed table in order when its producer sends it to several partitions, as a round-robin partitioner does.
 *
 * <p>A client batches each partition by itself, so only the timestamps say which of two such records it took first. A
 * key may therefore change partition only with a later timestamp, and once its last record is saved. Otherwise the batch
 * is refused. A producer that sends each key to one partition, by whatever rule, never waits and is never refused.
 *
 * <p>The frontend's recent keys are kept in a table of fixed size, where a new one displaces whichever had its slot. Once a
 * producer is known to move keys, a record whose key is not there is held to all that it has had displaced.
 */
public final class KeyOrder {
    private static final int SLOTS = 1 << 17;
    private static final int SOURCES = 1 << 14;
    private static final String ADVICE =
            " Use a partitioner that sends each key to one partition, or a topic that keeps the producer's partitions:"
                    + " one that a Kafka client creates, or a table made with --partition-by producer. If this is"
                    + " MirrorMaker, the source topic has the key in two partitions, as after it has gained partitions.";

    public static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

    /**
     * A batch, without its records.
     *
     * @param source stands for the table and the producer, or for all that cannot be told from it
     * @param sender stands for the table and for one producer at most. Nothing lasting is held against a wider circle.
     * @param saved completes with whether the batch was saved
     */
    record Sent(
            long source, long sender, BooleanSupplier senderHasLeft, int partition, CompletableFuture<Boolean> saved) {}

    /** What is known of a producer beyond its keys in the table. */
    private static final class Source {
        boolean movesKeys;
        long displacedTimestamp = Long.MIN_VALUE;

        /** Batches with displaced keys that may not be saved yet. */
        final Set<CompletableFuture<Boolean>> displacedBatches = new LinkedHashSet<>();
    }

    /** The least recently used come first. */
    private final Map<Long, Source> sources = new LinkedHashMap<>(16, 0.75f, true);

    private final @Nullable Source[] owners = new Source[SLOTS];
    private final ChangeFormat change = new ChangeFormat();
    private final long[] hashes = new long[SLOTS];
    private final long[] timestamps = new long[SLOTS];
    private final @Nullable Sent[] batches = new Sent[SLOTS];

    // The keys of the batch in hand, which count only if all of them pass.
    private long[] newHashes = new long[256];
    private long[] newTimestamps = new long[256];

    /**
     * Records a batch's keys and returns null, if it may be saved now. Otherwise returns what it must wait for before it
     * asks again, or throws if it can never be saved in order.
     */
    @Nullable
    CompletableFuture<?> admit(Sent batch, Bytes changes) {
        Source source = sourceOf(batch);
        int count = 0;
        for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
            change.read(in);
            if (change.keyLength() == 0) {
                continue; // librdkafka scatters empty keys by default, as it does missing ones.
            }
            long hash = HASH.hash(change.array(), change.keyOffset(), change.keyLength(), batch.source);
            int slot = slotOf(hash);
            Sent earlier = hashes[slot] == hash ? batches[slot] : null;
            if (earlier != null && earlier.sender != batch.sender && earlier.senderHasLeft.getAsBoolean()) {
                earlier = null; // It may be of an earlier run, with the same timestamps and another partitioner.
            }
            if (earlier == null && source.movesKeys) {
                if (change.timestamp() <= source.displacedTimestamp) {
                    throw new BraidException(
                            ErrorCode.INVALID_ARGUMENT,
                            "The producer sends a key to several partitions, and has too many keys under way for"
                                    + " their order to be checked." + ADVICE);
                }
                if (!source.displacedBatches.isEmpty()) {
                    return source.displacedBatches.iterator().next();
                }
            }
            if (earlier != null && earlier.partition != batch.partition) {
                boolean isOwn = earlier.sender == batch.sender;
                source.movesKeys |= isOwn;
                if (change.timestamp() <= timestamps[slot] || (isOwn && !earlier.saved.getNow(true))) {
                    throw new BraidException(
                            ErrorCode.INVALID_ARGUMENT,
                            "The producer sent one key to partitions %d and %d at once, so the order of its records is lost.%s"
                                    .formatted(earlier.partition, batch.partition, ADVICE));
                }
                if (!earlier.saved.isDone()) {
                    return earlier.saved;
                }
            }
            if (count == newHashes.length) {
                newHashes = Arrays.copyOf(newHashes, 2 * count);
                newTimestamps = Arrays.copyOf(newTimestamps, 2 * count);
            }
            newHashes[count] = hash;
            newTimestamps[count++] = change.timestamp();
        }
        for (int i = 0; i < count; i++) {
            int slot = slotOf(newHashes[i]);
            if (hashes[slot] != newHashes[i]) {
                displace(slot);
            }
            owners[slot] = source;
            hashes[slot] = newHashes[i];
            timestamps[slot] = newTimestamps[i];
            batches[slot] = batch;
        }
        return null;
    }

    private Source sourceOf(Sent batch) {
        Source source = sources.computeIfAbsent(batch.sender, unknown -> new Source());
        if (sources.size() > SOURCES) {
            sources.remove(sources.keySet().iterator().next());
        }
        source.displacedBatches.removeIf(CompletableFuture::isDone);
        return source;
    }

    private void displace(int slot) {
        Source owner = owners[slot];
        Sent batch = batches[slot];
        if (owner != null && batch != null) {
            owner.displacedTimestamp = Math.max(owner.displacedTimestamp, timestamps[slot]);
            if (owner.movesKeys && !batch.saved.isDone()) {
                owner.displacedBatches.add(batch.saved);
            }
        }
    }

    private static int slotOf(long hash) {
        return (int) hash & (SLOTS - 1);
    }
}
