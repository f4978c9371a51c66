package braid.kafka.produce;

import braid.kafka.admin.Topics;
import braid.kafka.connection.Call;
import braid.link.Futures;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KeyRule;
import braid.model.Partitioner;
import braid.protocol.CompactedProtocol.AllowKeyless;
import braid.protocol.KafkaChecks.ProposePartitioner;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Holds every key to its table's {@link KeyRule}, so that clients' default partitioners, which differ, cannot put it in two
 * partitions. A batch that rules out a hash waits until the catalog has that. One that only adds to the table's first keys does not.
 */
public final class KeyPlacement {
    private static final long RETRY_PAUSE_MICROS = 100_000;

    /** A table's one proposal that is under way, and the keys that have come since. */
    private record Asking(CompletableFuture<Void> ended, Set<Integer> laterKeys) {}

    private final ChangeFormat change = new ChangeFormat();

    /** By the table's identity. */
    private final Map<Long, Asking> asking = new HashMap<>();

    /**
     * Returns null if a batch may be saved now, or what it must wait for before it asks again. Throws if it may not be.
     *
     * @param table as the node's catalog has it now
     */
    @Nullable
    CompletableFuture<?> admit(Call<?> call, Feed table, int partition, Bytes changes) {
        KeyRule rule = table.keyRule();
        List<byte[]> keys = table.partitioner() == Partitioner.ANY ? List.of() : keysIn(changes);
        if (keys.isEmpty()) {
            return null;
        }
        int partitions = Topics.partitionsOf(table);
        List<Partitioner> fitting = (rule == null ? Partitioner.HASHES : rule.candidates())
                .stream()
                        .filter(hash -> keys.stream().allMatch(key -> partitionOf(key, hash, partitions) == partition))
                        .toList();
        if (rule != null && rule.refuses(fitting)) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("Table '%s' places keys by %s, and a key of this batch does not belong in partition %d. Give the producer"
                                    + " that partitioner. If it chooses partitions on purpose, run 'braid table set %1$s --partitioner any'.")
                            .formatted(table.name(), describe(rule.candidates().get(0)), partition));
        }
        if (rule == null || !rule.takes(fitting)) {
            Asking earlier = asking.get(table.identity());
            return earlier != null ? earlier.ended : propose(call, table, fitting, checksumsOf(keys));
        }
        if (!rule.isFirm()) {
            count(call, table, checksumsOf(keys));
        }
        return null;
    }

    /** Returns what a table's first record without a key must wait for: the readers of its snapshots learn of it from the catalog. */
    CompletableFuture<Void> allowKeyless(Call<?> call, Feed table) {
        Asking earlier = asking.get(table.identity());
        return earlier != null ? earlier.ended : ask(call, table, new AllowKeyless(table.id()));
    }

    private void count(Call<?> call, Feed table, Set<Integer> keys) {
        KeyRule rule = call.context().current(table).keyRule();
        if (rule == null || rule.isFirm() || rule.keys().containsAll(keys)) {
            return;
        }
        Asking earlier = asking.get(table.identity());
        if (earlier == null) {
            var unused = propose(call, table, Partitioner.HASHES, keys);
        } else {
            keys.stream()
                    .takeWhile(key -> earlier.laterKeys.size() < KeyRule.FIRST_KEYS)
                    .forEach(earlier.laterKeys::add);
        }
    }

    private CompletableFuture<Void> propose(Call<?> call, Feed table, List<Partitioner> fitting, Set<Integer> keys) {
        return ask(call, table, new ProposePartitioner(table.id(), table.identity(), fitting, List.copyOf(keys)));
    }

    /** Completes once the node's catalog has the outcome, or after a failure and a pause. It fails only if the table is lost, since later batches would pass a refused one. */
    private CompletableFuture<Void> ask(Call<?> call, Feed table, Request<?> change) {
        Asking now = new Asking(new CompletableFuture<>(), new LinkedHashSet<>());
        asking.put(table.identity(), now);
        var unused = call.caller()
                .client
                .call(change)
                .thenCompose(done -> call.context().refreshCatalog())
                .whenComplete((fresh, failure) -> {
                    asking.remove(table.identity());
                    if (failure == null) {
                        count(call, table, now.laterKeys);
                        now.ended.complete(null);
                    } else if (Futures.isRefusal(failure, ErrorCode.NOT_FOUND)) {
                        now.ended.completeExceptionally(failure);
                    } else {
                        call.loop().schedule(RETRY_PAUSE_MICROS, () -> now.ended.complete(null));
                    }
                });
        return now.ended;
    }

    private static Set<Integer> checksumsOf(List<byte[]> keys) {
        Set<Integer> checksums = new LinkedHashSet<>();
        for (int i = 0; i < keys.size() && checksums.size() < KeyRule.FIRST_KEYS; i++) {
            checksums.add(Bytes.of(keys.get(i)).checksum());
        }
        return checksums;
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
            case ANY, AUTO -> throw new IllegalArgumentException(hash + " is no hash");
        };
    }

    private static String describe(Partitioner hash) {
        return switch (hash) {
            case MURMUR2 -> "murmur2 (the default of Java and kafkajs; partitioner=murmur2_random in librdkafka)";
            case CRC32 -> "CRC-32 (librdkafka's default)";
            case FNV1A -> "FNV-1a (sarama's default; partitioner=fnv1a_random in librdkafka)";
            case ANY, AUTO -> hash.word();
        };
    }
}
