package braid.kafka;

import braid.kafka.Claims.Claim;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * The offsets that clients were refused as not of their partitions. A consumer that fails on one is often restarted, and
 * would skip all before it once the topic has grown. It comes back to the same frontend, with the same host and id.
 */
final class RefusedOffsets {
    private static final int MOST_KEPT = 8192;

    /** A client's id may be long, so only its hash is kept. */
    private record Reader(String owner, String host, int clientId, TopicPartition partition) {
        static Reader of(Call<?> call, TopicPartition partition) {
            int clientId = String.valueOf(call.head().clientId()).hashCode();
            return new Reader(call.caller().owner, call.connection().host(), clientId, partition);
        }
    }

    private final Map<Reader, Long> offsets = new LinkedHashMap<>();

    /** Claims a partition for a fetch, unless the client's last one was refused this same offset. */
    CompletableFuture<Claim> claim(Call<?> call, TopicPartition name, long offset) {
        Long refused = offsets.isEmpty() ? null : offsets.remove(Reader.of(call, name));
        if (refused != null && refused == offset) {
            offsets.put(Reader.of(call, name), offset);
            return Futures.refused(
                    ErrorCode.CURSOR_FOREIGN,
                    "Offset " + offset + " did not exist when this client first asked for it. Seek to another.");
        }
        return call.connection().claims.of(call, name, offset);
    }

    void onRefused(Call<?> call, TopicPartition name, long offset, BraidException why) {
        if (why.code() == ErrorCode.CURSOR_FOREIGN) {
            offsets.put(Reader.of(call, name), offset);
        }
        if (offsets.size() > MOST_KEPT) {
            offsets.remove(offsets.keySet().iterator().next());
        }
    }
}
