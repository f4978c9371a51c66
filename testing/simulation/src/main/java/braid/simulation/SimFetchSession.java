package braid.simulation;

import static braid.model.Invariants.check;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/** A consumer's side of an incremental fetch session, as the Java client's own class keeps it. */
final class SimFetchSession {
    static final short VERSION = 12;

    private FetchSessionHandler handler = new FetchSessionHandler(new LogContext(), 0);

    /** Returns the request for these offsets, which names only what differs from the last one. */
    FetchRequestData request(FetchRequestData pace, Map<TopicPartition, Long> offsets, int partitionMaxBytes) {
        FetchSessionHandler.Builder wanted = handler.newBuilder();
        offsets.forEach((partition, offset) -> wanted.add(
                partition,
                new FetchRequest.PartitionData(Uuid.ZERO_UUID, offset, -1, partitionMaxBytes, Optional.empty())));
        var change = wanted.build();
        return FetchRequest.Builder.forConsumer(VERSION, pace.maxWaitMs(), pace.minBytes(), change.toSend())
                .setMaxBytes(pace.maxBytes())
                .metadata(change.metadata())
                .removed(change.toForget())
                .build(VERSION)
                .data();
    }

    /** Checks that the client takes the reply, unless that says that the session has ended with its connection. */
    void onReply(FetchResponseData reply) {
        if (reply.errorCode() == Errors.FETCH_SESSION_ID_NOT_FOUND.code()) {
            beginAnew();
            return;
        }
        check(
                handler.handleResponse(FetchResponse.of(reply), VERSION),
                "The Java client would drop a fetch's reply",
                reply);
    }

    void beginAnew() {
        handler = new FetchSessionHandler(new LogContext(), 0);
    }
}
