package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.KafkaChecks.CheckRoom;
import braid.protocol.KafkaChecks.Room;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Knows which shards have room for writes, and a leader. It asks those that have not just taken one. */
final class ShardSpace {
    private static final long FRESH_MICROS = 250_000;

    /** A shard that is silent for longer has other trouble, for which its writes wait. */
    private static final long PATIENCE_MICROS = 1_000_000;

    /** Longer than a failover. A leader answers at once, however many writes wait for it. */
    private static final long SILENCE_MICROS = 2_500_000;

    /** Longer than a producer pauses before a retry. */
    private static final long SILENCE_REMEMBERED_MICROS = 10_000_000;

    private final Loop loop;
    private final BraidClient client;
    private final Map<Integer, Long> freshUntil = new HashMap<>();
    private final Map<Integer, CompletableFuture<Void>> asked = new HashMap<>();
    private final Map<Integer, CompletableFuture<Boolean>> probes = new HashMap<>();
    private final Map<Integer, Long> silentUntil = new HashMap<>();

    ShardSpace(Loop loop, BraidClient client) {
        this.loop = loop;
        this.client = client;
    }

    /** Fails with {@code DISK_FULL} if one of the shards would, and with {@code UNAVAILABLE} if one is still silent. */
    CompletableFuture<?> require(int table, Collection<Integer> shards) {
        return Futures.all(shards.stream().map(shard -> require(table, shard)).toList());
    }

    /** Completes with whether a shard has no leader that answers. */
    CompletableFuture<Boolean> isSilent(int table, int shard) {
        CompletableFuture<Boolean> probe = probes.get(shard);
        if (probe == null || probe.isDone()) {
            probe = ask(table, shard, wasSilent(shard) ? PATIENCE_MICROS : SILENCE_MICROS, true)
                    .thenApply(Optional::isEmpty);
            probes.put(shard, probe);
        }
        return probe;
    }

    static BraidException silent(int shard) {
        return new BraidException(ErrorCode.UNAVAILABLE, "Shard " + shard + " does not answer.");
    }

    void onAnswer(int shard, boolean hasRoom) {
        freshUntil.put(shard, hasRoom ? loop.nowMicros() + FRESH_MICROS : Long.MIN_VALUE);
    }

    private CompletableFuture<Void> require(int table, int shard) {
        if (loop.nowMicros() < freshUntil.getOrDefault(shard, Long.MIN_VALUE)) {
            return completedFuture(null);
        }
        CompletableFuture<Void> answer = asked.get(shard);
        if (answer == null || answer.isDone()) {
            boolean wasSilent = wasSilent(shard);
            answer = ask(table, shard, PATIENCE_MICROS, wasSilent).thenAccept(room -> {
                if (room.isEmpty() && wasSilent) {
                    throw silent(shard);
                }
                var refusal = room.map(Room::refusal);
                onAnswer(shard, refusal.isEmpty());
                if (refusal.isPresent()) {
                    throw refusal.get().toException();
                }
            });
            asked.put(shard, answer);
        }
        return answer;
    }

    private boolean wasSilent(int shard) {
        return loop.nowMicros() < silentUntil.getOrDefault(shard, Long.MIN_VALUE);
    }

    private CompletableFuture<Optional<Room>> ask(int table, int shard, long micros, boolean showsSilence) {
        var answer = client.call(new CheckRoom(table, shard)).thenApply(Optional::of);
        return Futures.within(loop, micros, answer, Optional.empty()).thenApply(room -> {
            if (room.isPresent()) {
                silentUntil.remove(shard);
            } else if (showsSilence) {
                silentUntil.put(shard, loop.nowMicros() + SILENCE_REMEMBERED_MICROS);
            }
            return room;
        });
    }
}
