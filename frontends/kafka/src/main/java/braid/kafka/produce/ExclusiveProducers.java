package braid.kafka.produce;

import braid.kafka.connection.Call;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.Producer;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.utils.Utils;

/**
 * Idempotent producers that replace each other, as the tasks of one connector do. Once a later one has written to a partition, an
 * earlier one is refused there, so one that was paused cannot put old records behind its successor's. Kafka needs transactions for
 * that. They say so by their {@code client.id}, since ordinary producers may share one.
 */
final class ExclusiveProducers {
    private static final String PREFIX = "exclusive-";

    private ExclusiveProducers() {}

    /** Returns any producer's id. A cluster that has yet to be upgraded gives no turns. */
    static CompletableFuture<Producer> begin(Call<?> call) {
        return call.caller()
                .client
                .call(new NewProducer(call.head().clientId().startsWith(PREFIX)))
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.UNSUPPORTED_VERSION)
                        ? call.caller().client.call(new NewProducer())
                        : CompletableFuture.failedFuture(failure));
    }

    /** Returns the number that a producer shares with those that it replaces, or 0. Another owner's are not among them. */
    static long nameOf(Call<?> call, long producer) {
        if (!call.head().clientId().startsWith(PREFIX) || Producer.turnOf(producer) == 0) {
            return 0;
        }
        byte[] name = Utils.utf8(call.caller().owner + " " + call.head().clientId());
        return KeyOrder.HASH.hash(name, 0, name.length, 0) | 1;
    }
}
