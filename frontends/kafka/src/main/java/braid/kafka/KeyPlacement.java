package braid.kafka;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaChecks.Partitioner;
import braid.protocol.KafkaChecks.ProposePartitioner;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.agrona.collections.IntHashSet;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clients' default partitioners, which differ, from putting one key of a pinned table in two streams.
 *
 * <p>A client has <em>shown</em> a hash once so many of its keys fit it that chance is ruled out, on one connection or over
 * all. It is refused if the table's keys are placed by another.
 * A connection that has sent one key which does not fit chooses its partitions on purpose, and
 * is left alone.
 */
final class KeyPlacement {
    /** Keys that are placed by another rule fit a hash by a chance of one in this many. */
    private static final double ODDS = 1 << 24;

    /** A client that sends so many batches before it shows a hash has few keys, and did not just begin. */
    private static final int STANDING_BATCHES = 32;

    private static final int REMEMBERED = 1 << 13;
    private static final long ASK_AGAIN_MICROS = 10_000_000;

    /** A shard that is down must not stop the table's other partitions. */
    private static final long PATIENCE_MICROS = 2_500_000;

    private record Source(long sender, long table) {}

    private record Proposal(long table, Partitioner hash, long client, boolean isShown) {}

    /** The hashes that all of a connection's keys fit, or all of a client's last ones. */
    private static final class Evidence {
        final Set<Partitioner> fitting = EnumSet.allOf(Partitioner.class);
        final IntHashSet keys = new IntHashSet();
        long batches;
        long sinceMicros;

        long standingMillis(long nowMicros) {
            return batches < STANDING_BATCHES ? 0 : (nowMicros - sinceMicros) / 1000;
        }

        boolean suffices(int partitions) {
            return Math.pow(partitions, keys.size()) >= ODDS;
        }

        void add(List<byte[]> batch, int partitions, long nowMicros) {
            if (batches++ == 0) {
                sinceMicros = nowMicros;
            }
            for (int i = 0; i < batch.size() && !suffices(partitions); i++) {
                keys.add(Bytes.of(batch.get(i)).checksum());
            }
        }
    }

    private static final class OfTable {
        Optional<Partitioner> inUse = Optional.empty();
        CompletableFuture<?> asked = CompletableFuture.completedFuture(null);
        long askAgainAt = Long.MIN_VALUE;
        boolean isAwaited;
    }

    private final ChangeFormat change = new ChangeFormat();
    private final Map<Source, Evidence> byConnection = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Source, Evidence> byClient = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Proposal, OfTable> byTable = new LinkedHashMap<>(16, 0.75f, true);

    /** Returns null if a batch may be saved now, or what it must wait for before it asks again. Throws if it may not be. */
    @Nullable
    CompletableFuture<?> admit(Call<?> call, Feed table, int partition, Bytes changes) {
        Evidence ofConnection =
                remembered(byConnection, new Source(call.connection().id, table.identity()), Evidence::new);
        Set<Partitioner> fitting = ofConnection.fitting;
        fitting.removeIf(hash -> call.isFromJava() && hash != Partitioner.MURMUR2);
        List<byte[]> keys = fitting.isEmpty() ? List.of() : keysIn(changes);
        if (keys.isEmpty()) {
            return null;
        }
        int partitions = Topics.partitionsOf(table);
        fitting.removeIf(hash -> !fit(keys, hash, partition, partitions));
        Evidence ofClient = remembered(byClient, new Source(call.client(), table.identity()), Evidence::new);
        if (Collections.disjoint(ofClient.fitting, fitting)) {
            ofClient.keys.clear();
            ofClient.batches = 0;
            ofClient.fitting.addAll(fitting);
        }
        ofClient.fitting.retainAll(fitting);
        if (fitting.isEmpty()) {
            return null;
        }
        long now = call.broker().loop.nowMicros();
        ofConnection.add(keys, partitions, now);
        ofClient.add(keys, partitions, now);
        Evidence evidence = ofConnection.suffices(partitions) ? ofConnection : ofClient;
        if (!evidence.suffices(partitions)) {
            long standingMillis = Math.max(ofConnection.standingMillis(now), ofClient.standingMillis(now));
            if (standingMillis > 0) {
                fitting.forEach(hash -> propose(call, table, hash, standingMillis));
            }
            return null;
        }
        Partitioner shown = evidence.fitting.iterator().next();
        OfTable known = propose(call, table, shown, 0);
        if (known.isAwaited) {
            return known.asked;
        }
        Partitioner inUse = known.inUse.orElse(shown);
        if (inUse != shown && !fit(keys, inUse, partition, partitions)) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("This producer places keys by %s, and the topic's other producers by %s. A key would lie in two"
                                    + " partitions, and lose its order. Give all producers one partitioner, or write to a"
                                    + " table made by 'braid table create'.")
                            .formatted(describe(shown), describe(inUse)));
        }
        return null;
    }

    /** Batches wait for the answer only if none is fresh, and the last did not agree. */
    private OfTable propose(Call<?> call, Feed table, Partitioner shown, long standingMillis) {
        OfTable known = remembered(
                byTable, new Proposal(table.identity(), shown, call.client(), standingMillis == 0), OfTable::new);
        long now = call.broker().loop.nowMicros();
        if (now >= known.askAgainAt) {
            known.isAwaited = now - ASK_AGAIN_MICROS >= known.askAgainAt && !known.inUse.equals(Optional.of(shown));
            known.askAgainAt = now + ASK_AGAIN_MICROS;
            var answer = call.caller()
                    .client
                    .call(new ProposePartitioner(table.id(), shown, standingMillis, call.client()))
                    .thenApply(found -> Optional.of(found.partitioner()));
            known.asked = Futures.within(call.broker().loop, PATIENCE_MICROS, answer, known.inUse)
                    .thenAccept(inUse -> {
                        known.inUse = inUse;
                        known.isAwaited = false;
                    });
        }
        return known;
    }

    /** librdkafka scatters empty keys, as it does missing ones. */
    private List<byte[]> keysIn(Bytes changes) {
        List<byte[]> keys = new ArrayList<>();
        for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
            change.read(in);
            if (change.keyLength() > 0) {
                keys.add(change.key().copy());
            }
        }
        return keys;
    }

    private static boolean fit(List<byte[]> keys, Partitioner hash, int partition, int partitions) {
        return keys.stream().allMatch(key -> partitionOf(key, hash, partitions) == partition);
    }

    private static int partitionOf(byte[] key, Partitioner hash, int partitions) {
        return switch (hash) {
            case MURMUR2 -> Utils.toPositive(Utils.murmur2(key)) % partitions;
            case CRC32 -> {
                CRC32 checksum = new CRC32();
                checksum.update(key);
                yield (int) (checksum.getValue() % partitions);
            }
            case FNV1A -> {
                int sum = 0x811c9dc5;
                for (byte each : key) {
                    sum = (sum ^ (each & 0xFF)) * 0x01000193;
                }
                yield Math.abs(sum % partitions);
            }
        };
    }

    private static String describe(Partitioner hash) {
        return switch (hash) {
            case MURMUR2 -> "murmur2 (the default of Java and kafkajs; partitioner=murmur2_random in librdkafka)";
            case CRC32 -> "CRC-32 (librdkafka's default)";
            case FNV1A -> "FNV-1a (sarama's default; partitioner=fnv1a_random in librdkafka)";
        };
    }

    private static <K, V> V remembered(Map<K, V> recent, K key, Supplier<V> fresh) {
        V value = recent.computeIfAbsent(key, absent -> fresh.get());
        if (recent.size() > REMEMBERED) {
            recent.remove(recent.keySet().iterator().next());
        }
        return value;
    }
}
