package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Saved;
import braid.kafka.Decoder.Decoded;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * One produce request. An idempotent producer's batches go through an intake, which checks their sequence numbers; all
 * others go straight to the client library's writer. The answer names no offset, since a batch's keys scatter.
 */
final class Production {
    private static final long NO_OFFSET = -1;

    private final Call<ProduceRequestData> call;
    private final ProduceResponseData reply = new ProduceResponseData();
    private final List<CompletableFuture<Void>> outcomes = new ArrayList<>();

    private Production(Call<ProduceRequestData> call) {
        this.call = call;
    }

    /** Debezium writes these only so that its source can discard its log, and stops if they are refused. */
    static boolean isHeartbeat(String topic) {
        return topic.startsWith("__debezium-heartbeat.");
    }

    static CompletableFuture<InitProducerIdResponseData> newProducer(Call<InitProducerIdRequestData> call) {
        InitProducerIdResponseData reply = new InitProducerIdResponseData();
        if (call.request().transactionalId() != null) {
            call.complain("has a transactional.id, and Braid has no transactions.");
            return completedFuture(reply.setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code()));
        }
        return Refusals.orElse(
                call.caller().client.call(new NewProducer()).thenApply(made -> reply.setProducerId(made.id())),
                why -> reply.setErrorCode(
                        (why.isRetryable() ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.CLUSTER_AUTHORIZATION_FAILED)
                                .code()));
    }

    static CompletableFuture<ProduceResponseData> start(Call<ProduceRequestData> call) {
        call.requireFew(call.request().topicData(), TopicProduceData::partitionData);
        if (call.request().acks() == 0) {
            call.connection().skipReply();
        }
        Production production = new Production(call);
        List<CompletableFuture<Void>> handedOver = new ArrayList<>();
        for (TopicProduceData topic : call.request().topicData()) {
            TopicProduceResponse answers = new TopicProduceResponse().setName(topic.name());
            production.reply.responses().add(answers);
            for (PartitionProduceData data : topic.partitionData()) {
                var answer =
                        new PartitionProduceResponse().setIndex(data.index()).setBaseOffset(NO_OFFSET);
                answers.partitionResponses().add(answer);
                if (!isHeartbeat(topic.name())) {
                    handedOver.add(production.handOver(topic.name(), data, answer));
                }
            }
        }
        return Futures.all(handedOver)
                .thenRun(() -> {
                    if (!call.caller().outbox.isCrowded()) {
                        call.connection().letNextStart();
                    }
                })
                .thenCompose(inOrder -> Futures.all(production.outcomes))
                .thenApply(done -> production.reply);
    }

    /** Completes once the batch has its place in the order of writes, or is refused. */
    private CompletableFuture<Void> handOver(String topic, PartitionProduceData data, PartitionProduceResponse answer) {
        Function<BraidException, Void> refuse = why -> {
            refuse(topic, answer, why);
            return null;
        };
        return Refusals.orElse(
                call.caller()
                        .topic(topic, data.index())
                        .thenAccept(feed -> outcomes.add(Refusals.orElse(save(feed, data), refuse))),
                refuse);
    }

    private CompletableFuture<Void> save(Feed feed, PartitionProduceData data) {
        if (!feed.isTable()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "'" + feed.name() + "' is a feed, which can only be read. Write to one of its tables.");
        }
        Decoded decoded = call.broker().decoder.decode(data.records());
        RecordBatch batch = decoded.batch();
        if (!batch.hasProducerId()) {
            return write(feed, decoded);
        }
        return call.caller()
                .outbox
                .add(
                        Directory.sectionOf(feed, data.index()),
                        new ProducerBatch(
                                feed.id(),
                                data.index(),
                                batch.producerId(),
                                batch.producerEpoch(),
                                batch.baseSequence(),
                                decoded.count(),
                                decoded.changes()),
                        call.broker().directory.tickMicros());
    }

    private CompletableFuture<Void> write(Feed table, Decoded decoded) {
        List<CompletableFuture<Saved>> writes = new ArrayList<>(decoded.count());
        ChangeFormat change = new ChangeFormat();
        for (ByteReader in = decoded.changes().reader(); in.hasRemaining(); ) {
            change.read(in);
            writes.add(
                    call.caller().client.writer().write(table.name(), change.key(), change.value(), change.headers()));
        }
        return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
    }

    private void refuse(String topic, PartitionProduceResponse answer, BraidException why) {
        answer.setErrorCode(Refusals.ofWriting(why).code()).setErrorMessage(why.getMessage());
        if (call.request().acks() == 0) {
            call.connection().drop("a write to " + topic + " was refused: " + why.getMessage());
        } else if (!why.isRetryable()) {
            call.complain("cannot write to " + topic + ": " + why.getMessage());
        }
    }
}
