package braid.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.link.Futures;
import braid.protocol.KafkaChecks.CheckRoom;
import braid.protocol.KafkaChecks.Room;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Knows which shards have room for writes. It asks those that have not just taken one. */
public final class ShardSpace {
    private static final long FRESH_MICROS = 250_000;

    /** A shard that is silent for longer has other trouble, for which its writes wait. */
    private static final long PATIENCE_MICROS = 1_000_000;

    private static final Room ENOUGH = new Room(null);

    private final Loop loop;
    private final BraidClient client;
    private final Map<Integer, Long> freshUntil = new HashMap<>();
    private final Map<Integer, CompletableFuture<Void>> asked = new HashMap<>();

    public ShardSpace(Loop loop, BraidClient client) {
        this.loop = loop;
        this.client = client;
    }

    /** Fails with {@code DISK_FULL} if one of the shards would. */
    CompletableFuture<?> require(int table, Collection<Integer> shards) {
        return Futures.all(shards.stream().map(shard -> require(table, shard)).toList());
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
            answer = Futures.within(loop, PATIENCE_MICROS, client.call(new CheckRoom(table, shard)), ENOUGH)
                    .thenAccept(room -> {
                        onAnswer(shard, room.refusal() == null);
                        if (room.refusal() != null) {
                            throw room.refusal().toException();
                        }
                    });
            asked.put(shard, answer);
        }
        return answer;
    }
}
