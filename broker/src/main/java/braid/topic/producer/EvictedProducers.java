package braid.topic.producer;

import static java.util.Objects.requireNonNull;

import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * What is left of the marks of idle producers: a hash of the batch that each would send next. That lets one go on
 * without a guess. A batch from an unknown producer may as well have overtaken its first, which would then be lost.
 * A second hash says only that the mark existed, so that a late retry does not pass for a new producer's first batch.
 * When the oldest hashes make way for new ones, a timestamp still covers their records.
 */
final class EvictedProducers {
    static final String BUCKETS = "next/";
    private static final int BUCKET_COUNT = 256;
    private static final int HASHES_PER_BUCKET = 256;
    private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

    /** The newest hash is first. No record of a mark that was ever added has a timestamp above {@code latest}, and no such
     * mark was used after the uptime {@code lastUse}. */
    private record Bucket(long[] hashes, long latest, long lastUse) {}

    private final Shard shard;
    private final String prefix;
    private final Map<String, Bucket> changed = new TreeMap<>();

    EvictedProducers(Shard shard, String prefix) {
        this.shard = shard;
        this.prefix = prefix;
    }

    /** Returns a bucket as a successor of its shard keeps it, whose uptime begins at 0. */
    static Bytes bequeath(Bytes stored) {
        return join(List.of(stored));
    }

    /** Joins the same bucket of several shards. If it then lacks a hash it is full, and so its timestamp counts. */
    static Bytes join(List<Bytes> stored) {
        List<Bucket> buckets = stored.stream()
                .map(value -> Records.decode(Bucket.class, value))
                .toList();
        return Records.encode(
                Bucket.class,
                new Bucket(
                        buckets.stream()
                                .flatMapToLong(bucket -> Arrays.stream(bucket.hashes))
                                .distinct()
                                .limit(HASHES_PER_BUCKET)
                                .toArray(),
                        buckets.stream().mapToLong(Bucket::latest).max().orElse(0),
                        0));
    }

    /** Notes a mark, a timestamp that none of its records exceeds, and when it was last used. */
    void add(String mark, long latest, long usedAt) {
        add(hashOf(mark), latest, usedAt);
    }

    /** Lets a batch through, until the next loss. {@code loss} is the stamp of the last one, or 0. */
    void expect(String mark, int epoch, int next, long loss) {
        add(hashOf(mark, epoch, next, loss), 0, 0);
    }

    boolean includes(String mark) {
        return has(hashOf(mark));
    }

    /** Returns whether a mark with a record of this timestamp may have been added, though its hash is gone. */
    boolean mayHaveIncluded(String mark, long timestamp) {
        Bucket bucket = bucketOf(hashOf(mark));
        return bucket.hashes.length == HASHES_PER_BUCKET && timestamp <= bucket.latest;
    }

    /** Returns a timestamp that no record of a mark exceeds, if that was ever added. */
    long latestOf(String mark) {
        return bucketOf(hashOf(mark)).latest;
    }

    /** Returns an uptime after which a mark was not used, if that was ever added. */
    long lastUseOf(String mark) {
        return bucketOf(hashOf(mark)).lastUse;
    }

    boolean expects(String mark, int epoch, int sequence, long loss) {
        return has(hashOf(mark, epoch, sequence, loss));
    }

    void takeChanges(List<Put> puts) {
        changed.forEach((key, bucket) -> puts.add(new Put(key, Put.ANY, Records.encode(Bucket.class, bucket))));
        changed.clear();
    }

    private void add(long hash, long latest, long usedAt) {
        Bucket bucket = bucketOf(hash);
        long[] older = bucket.hashes;
        long[] hashes = new long[Math.min(older.length + 1, HASHES_PER_BUCKET)];
        hashes[0] = hash;
        System.arraycopy(older, 0, hashes, 1, hashes.length - 1);
        changed.put(keyOf(hash), new Bucket(hashes, Math.max(bucket.latest, latest), Math.max(bucket.lastUse, usedAt)));
    }

    private boolean has(long hash) {
        return Arrays.stream(bucketOf(hash).hashes).anyMatch(each -> each == hash);
    }

    private Bucket bucketOf(long hash) {
        String key = keyOf(hash);
        if (changed.containsKey(key)) {
            return changed.get(key);
        }
        Register stored = shard.registers().get(key);
        return stored == null
                ? new Bucket(new long[0], 0, 0)
                : Records.decode(Bucket.class, requireNonNull(stored.value()));
    }

    private String keyOf(long hash) {
        return prefix + BUCKETS + Math.floorMod(hash, BUCKET_COUNT);
    }

    private static long hashOf(String mark, int epoch, int sequence, long loss) {
        return hashOf(mark + "/" + epoch + "/" + sequence + (loss == 0 ? "" : "/" + loss));
    }

    private static long hashOf(String name) {
        Bytes text = Bytes.utf8(name);
        return HASH.hash(text.array(), text.offset(), text.length(), 0);
    }
}
