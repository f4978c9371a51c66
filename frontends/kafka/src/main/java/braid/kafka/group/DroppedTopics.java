package braid.kafka.group;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.kafka.KafkaErrors;
import braid.kafka.produce.KeyOrder;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.protocol.ReadProtocol.Describe;
import braid.wire.Bytes;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;

/**
 * The names of the dropped feeds whose offsets a group has given up, in a Bloom filter. Such offsets only said that a
 * later feed of the name is to be read from its beginning. A false match makes a group start there too, and skips nothing.
 */
record DroppedTopics(Bytes bits) {
    static final DroppedTopics NONE = new DroppedTopics(Bytes.EMPTY);

    private static final int BYTES = 64 << 10;
    private static final int HASHES = 5;
    private static final int NAMES_AT_ONCE = 256;
    private static final long PATIENCE_MICROS = 1_000_000;

    /** Returns the names that the catalog does not have, as far as it answers. */
    static CompletableFuture<Set<String>> findAmong(List<String> topics, BraidClient client, Loop loop) {
        Set<String> dropped = new HashSet<>();
        CompletableFuture<Boolean> goesOn = CompletableFuture.completedFuture(true);
        for (int from = 0; from < topics.size(); from += NAMES_AT_ONCE) {
            List<String> some = topics.subList(from, Math.min(topics.size(), from + NAMES_AT_ONCE));
            goesOn = goesOn.thenCompose(answered -> answered
                    ? Futures.within(loop, PATIENCE_MICROS, addDropped(some, client, dropped), false)
                    : CompletableFuture.completedFuture(false));
        }
        return goesOn.thenApply(done -> Set.copyOf(dropped));
    }

    private static CompletableFuture<Boolean> addDropped(List<String> topics, BraidClient client, Set<String> into) {
        return Futures.all(topics.stream()
                        .map(topic -> KafkaErrors.orElse(
                                client.call(new Describe(topic)).thenApply(found -> false),
                                why -> why.code() == ErrorCode.NOT_FOUND && into.add(topic)))
                        .toList())
                .thenApply(all -> true);
    }

    boolean mayInclude(String topic) {
        return bits.length() > 0
                && placesOf(topic).allMatch(bit -> (bits.array()[bits.offset() + bit / 8] & (1 << (bit % 8))) != 0);
    }

    DroppedTopics with(Collection<String> topics) {
        byte[] more = bits.length() == 0 ? new byte[BYTES] : bits.copy();
        topics.stream().flatMapToInt(DroppedTopics::placesOf).forEach(bit -> more[bit / 8] |= (byte) (1 << (bit % 8)));
        return new DroppedTopics(Bytes.of(more));
    }

    private static IntStream placesOf(String topic) {
        byte[] name = Utils.utf8(topic);
        return IntStream.range(0, HASHES)
                .map(seed -> Math.floorMod(KeyOrder.HASH.hash(name, 0, name.length, seed), 8 * BYTES));
    }
}
