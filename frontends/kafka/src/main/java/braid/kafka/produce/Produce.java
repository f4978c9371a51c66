package braid.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.Broker;
import braid.kafka.KafkaErrors;
import braid.kafka.MissingFeatures;
import braid.kafka.admin.Topics;
import braid.kafka.connection.Call;
import braid.kafka.connection.ReplyText;
import braid.kafka.group.SkipGuard;
import braid.kafka.produce.Decoder.Decoded;
import braid.kafka.produce.KeyOrder.Sent;
import braid.kafka.produce.SentAnswers.Asked;
import braid.kafka.produce.SentAnswers.Place;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.ProducerConnection;
import braid.protocol.ProducerConnection.Client;
import braid.server.Assurance;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * One produce request. An idempotent producer's batches go through an intake, which checks their sequence numbers; all
 * others go to their connection's {@link WriteQueue}. The answer names an offset only for a pinned table. In any
 * other, a batch's keys scatter.
 */
public final class Produce {
    private static final long FAR_BELOW_ZERO = Long.MIN_VALUE / 2;

    private static final long MEMORY_PAUSE_MICROS = 20_000;

    /** A producer must get its answer before it hangs up, or it would send again what is saved in part. */
    private static final long MAX_PATIENCE_MILLIS = 15_000;

    /** What a plain producer's change takes beyond its bytes, in its part and its shard's answer. */
    private static final long WRITE_BYTES = 32;

    private final Call<ProduceRequestData> call;
    private final ProduceResponseData reply = new ProduceResponseData();
    private final List<CompletableFuture<Void>> outcomes = new ArrayList<>();
    private final List<Asked> numbered = new ArrayList<>();

    private Produce(Call<ProduceRequestData> call) {
        this.call = call;
    }

    public static CompletableFuture<InitProducerIdResponseData> newProducer(Call<InitProducerIdRequestData> call) {
        InitProducerIdResponseData reply = new InitProducerIdResponseData();
        if (call.request().transactionalId() != null) {
            return completedFuture(
                    reply.setErrorCode(MissingFeatures.refuseTransactions(call).code()));
        }
        return KafkaErrors.orElse(
                ExclusiveProducers.begin(call).thenApply(made -> reply.setProducerId(made.id())),
                why -> reply.setErrorCode(
                        (why.isRetryable() ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.CLUSTER_AUTHORIZATION_FAILED)
                                .code()));
    }

    public static CompletableFuture<ProduceResponseData> start(Call<ProduceRequestData> call) {
        call.requireFew(call.request().topicData(), TopicProduceData::partitionData);
        String first = call.request().topicData().stream()
                .findFirst()
                .map(TopicProduceData::name)
                .orElse("");
        call.connection().onWrite(first, call.request().acks() != 0);
        Produce production = new Produce(call);
        CompletableFuture<Void> handedOver = completedFuture(null);
        for (TopicProduceData topic : call.request().topicData()) {
            TopicProduceResponse answers = new TopicProduceResponse().setName(topic.name());
            production.reply.responses().add(answers);
            for (PartitionProduceData data : topic.partitionData()) {
                var answer =
                        new PartitionProduceResponse().setIndex(data.index()).setBaseOffset(production.noOffset());
                answers.partitionResponses().add(answer);
                handedOver = production.handOver(topic.name(), data, answer, handedOver);
            }
        }
        call.connection().beforeReply(production::onReply);
        return handedOver
                .thenRun(() -> {
                    if (!call.caller().outbox.isCrowded()) {
                        call.connection().letNextStart();
                    }
                })
                .thenCompose(inOrder -> Futures.all(production.outcomes))
                .thenApply(done -> production.reply);
    }

    private void onReply() {
        if (call.isFromLibrdkafka()) {
            call.connection().answers.keepOffsetsOfRetries(numbered, noOffset());
        }
        call.connection().answers.onReply(reply, numbered);
    }

    /** Only Java's client keeps -1 for a whole batch. librdkafka counts up from it, into other records' offsets. */
    private long noOffset() {
        return call.isFromJava() ? -1 : FAR_BELOW_ZERO;
    }

    /** Completes once the batch has its place in the order of writes, after the previous one, or is refused. */
    private CompletableFuture<Void> handOver(
            String topic,
            PartitionProduceData data,
            PartitionProduceResponse answer,
            CompletableFuture<Void> previous) {
        Function<BraidException, Void> refuse = why -> {
            refuse(topic, answer, why);
            return null;
        };
        Assurance assurance = new Assurance(call.context());
        call.connection()
                .beforeReply(() -> Optional.ofNullable(assurance.doubt())
                        .filter(doubt -> answer.errorCode() == Errors.NONE.code())
                        .ifPresent(doubt -> refuse(topic, answer, doubt)));
        return KafkaErrors.orElse(
                previous.thenCombine(call.caller().topicToWrite(topic, data.index()), (done, feed) -> feed)
                        .thenCompose(feed -> saveInTurn(
                                feed,
                                data,
                                answer,
                                assurance,
                                saved -> outcomes.add(KafkaErrors.orElse(
                                        withLogStart(feed, answer, saved)
                                                .thenAccept(offset -> acknowledge(feed, answer, offset)),
                                        refuse)))),
                refuse);
    }

    private CompletableFuture<Void> saveInTurn(
            Feed table,
            PartitionProduceData data,
            PartitionProduceResponse answer,
            Assurance assurance,
            Consumer<CompletableFuture<Long>> onStarted) {
        if (!table.isTable()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "'" + table.name() + "' is a feed, which can only be read. Write to one of its tables.");
        }
        return call.connection().writes.awaitTurn().thenCompose(turn -> {
            CompletableFuture<?> obstacle;
            try {
                obstacle = trySave(table, data, answer, assurance, onStarted);
            } catch (BraidException refusal) {
                // The memory budget paces the batches that are taken. One that is refused may have cost as much.
                return Broker.pause(call.loop(), 0).thenCompose(later -> CompletableFuture.<Void>failedFuture(refusal));
            }
            return obstacle == null
                    ? completedFuture(null)
                    : obstacle.thenCompose(gone -> saveInTurn(table, data, answer, assurance, onStarted));
        });
    }

    /** Starts to save a batch and returns null, or returns what it must wait for. Nothing decoded is kept meanwhile. */
    private @Nullable CompletableFuture<?> trySave(
            Feed table,
            PartitionProduceData data,
            PartitionProduceResponse answer,
            Assurance assurance,
            Consumer<CompletableFuture<Long>> onStarted) {
        Broker broker = call.broker();
        if (call.request().acks() != 0 && call.connection().hasClientLeft()) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The producer has gone, and will send this again.");
        }
        if (broker.budget.isExhausted()) {
            return Broker.pause(broker.loop, MEMORY_PAUSE_MICROS);
        }
        Decoded decoded = broker.decoder.decode(data.records(), table, data.index());
        try {
            return trySave(table, decoded, answer, assurance, onStarted);
        } catch (BraidException refusal) {
            if (decoded.batch().hasProducerId() && refusal.code() == ErrorCode.INVALID_ARGUMENT) {
                call.connection().answers.onTurnedAway(new Asked(new Place(table.id(), data.index()), decoded, answer));
            }
            throw refusal;
        }
    }

    private @Nullable CompletableFuture<?> trySave(
            Feed table,
            Decoded decoded,
            PartitionProduceResponse answer,
            Assurance assurance,
            Consumer<CompletableFuture<Long>> onStarted) {
        Broker broker = call.broker();
        List<Integer> keyless = broker.context.isCompacting(table) ? decoded.keyless() : List.of();
        if (!keyless.isEmpty()) {
            answer.setRecordErrors(keyless.stream()
                    .map(place -> new BatchIndexAndErrorMessage().setBatchIndex(place))
                    .toList());
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Topic " + table.name() + " is compacted, so each record needs a key.");
        }
        if (broker.context.isNotedAsAllKeyed(table) && !decoded.keyless().isEmpty()) {
            return broker.keyPlacement.allowKeyless(call, table);
        }
        long length = decoded.changes().length();
        long bytes = decoded.batch().hasProducerId() ? length : 2 * length + WRITE_BYTES * decoded.count();
        if (decoded.batch().hasProducerId()) {
            call.connection().handover.onIdempotentWrite();
        } else {
            CompletableFuture<?> elsewhere = call.connection().handover.admit(call, table);
            if (elsewhere != null) {
                // Or producers that begin together would all be admitted into the same room.
                Runnable giveBack = call.connection().countWrite(bytes);
                return elsewhere.whenComplete((done, failure) -> giveBack.run());
            }
        }
        CompletableFuture<Boolean> saved = new CompletableFuture<>();
        if (Topics.partitionsOf(table) > 1) {
            Sent sent = sent(table, decoded.batch(), answer.index(), saved);
            CompletableFuture<?> earlier = checkKeyOrder(table, sent, decoded);
            if (earlier != null) {
                return earlier;
            }
        }
        Runnable giveBack = call.connection().countWrite(bytes);
        onStarted.accept(completedFuture(decoded)
                .thenCompose(batch -> save(table, answer, batch, assurance))
                .whenComplete((done, failure) -> {
                    giveBack.run();
                    saved.complete(failure == null);
                }));
        return null;
    }

    /** A producer with acks=0 has reported its records as sent and hears no refusal, so they are saved as they come. */
    private @Nullable CompletableFuture<?> checkKeyOrder(Feed table, Sent sent, Decoded decoded) {
        Feed current = call.context().current(table);
        try {
            if (!table.isPinned() && current.keyRule() == null) {
                return call.broker().keyOrder.admit(sent, decoded.changes());
            }
            CompletableFuture<?> proposal =
                    call.broker().keyPlacement.admit(call, current, sent.partition(), decoded.changes());
            return call.request().acks() == 0 ? null : proposal;
        } catch (BraidException disorder) {
            if (call.request().acks() != 0) {
                throw disorder;
            }
            call.complain("writes to %s with acks=0: %s".formatted(table.name(), disorder.getMessage()));
            return null;
        }
    }

    /**
     * A producer without an id is known by its connection, if its kind of client keeps to one. kafka-go sends each partition's
     * batch on any of several, and has no name to be known by.
     */
    private Sent sent(Feed table, RecordBatch batch, int partition, CompletableFuture<Boolean> saved) {
        boolean mayBeKafkaGo =
                SkipGuard.isNeededFor(call) && !call.head().clientId().startsWith("sarama");
        long sender = batch.hasProducerId() ? batch.producerId() : call.connection().id;
        long source = mayBeKafkaGo && !batch.hasProducerId() ? call.client() : sender;
        long ofTable = (long) table.id() << Integer.SIZE;
        return new Sent(source ^ ofTable, sender ^ ofTable, call.connection().hasEnded::get, partition, saved);
    }

    private CompletableFuture<Long> save(
            Feed table, PartitionProduceResponse answer, Decoded decoded, Assurance assurance) {
        RecordBatch batch = decoded.batch();
        if (!batch.hasProducerId()) {
            long patienceMillis = Math.min(call.request().timeoutMs() / 2, MAX_PATIENCE_MILLIS);
            return call.connection()
                    .writes
                    .write(call.caller(), table, decoded.changes(), assurance, patienceMillis * 1000);
        }
        int partition = answer.index();
        Asked asked = new Asked(new Place(table.id(), partition), decoded, answer);
        numbered.add(asked);
        Outbox.IntakeId intake = call.caller().outbox.intakeOf(table, partition);
        call.connection().departure.onWrite(intake.shardAmong(table.shards()));
        Client client = call.isFromJava() ? Client.JAVA : call.isFromLibrdkafka() ? Client.LIBRDKAFKA : Client.OTHER;
        int unused = client == Client.OTHER && call.context().hasAllFields()
                ? call.connection().answers.unusedBefore(asked)
                : 0;
        return call.caller()
                .outbox
                .add(
                        call.connection().scope,
                        table,
                        new ProducerBatch(
                                table.id(),
                                partition,
                                batch.producerId(),
                                batch.producerEpoch(),
                                batch.baseSequence(),
                                decoded.count(),
                                decoded.changes(),
                                table.identity(),
                                new ProducerConnection(
                                        call.connection().id,
                                        client,
                                        call.connection().answers.before(asked),
                                        ExclusiveProducers.nameOf(call, batch.producerId()),
                                        unused)))
                .whenComplete((offset, failure) -> {
                    if (failure != null && Futures.cause(failure) instanceof BraidException refusal) {
                        asked.refusal = refusal.code();
                    }
                })
                .thenApply(offset -> {
                    assurance.onSaved();
                    return offset;
                });
    }

    private CompletableFuture<Long> withLogStart(
            Feed table, PartitionProduceResponse answer, CompletableFuture<Long> saved) {
        if (!table.isPinned() || call.request().acks() == 0) {
            return saved;
        }
        CompletableFuture<Long> start = call.broker().writtenStarts.of(table, answer.index());
        return saved.thenCompose(offset -> start.thenApply(first -> {
            answer.setLogStartOffset(first);
            return offset;
        }));
    }

    private static void acknowledge(Feed table, PartitionProduceResponse answer, long offset) {
        if (table.isPinned() && offset != Outcome.NO_OFFSET) {
            answer.setBaseOffset(offset);
        }
    }

    private void refuse(String topic, PartitionProduceResponse answer, BraidException why) {
        if (why.code() == ErrorCode.NOT_FOUND) {
            call.caller().forgetTopic(topic);
        }
        answer.setErrorCode(KafkaErrors.ofWriting(why, call).code())
                .setErrorMessage(ReplyText.of(why))
                .setBaseOffset(noOffset());
        String refused = "a write to " + topic + " was refused: " + why.getMessage();
        if (call.request().acks() == 0 && call.connection().scope.whyWithdrawn() == null) {
            call.connection().reportLoss(refused); // To hang up would lose the writes around this one.
        } else if (call.request().acks() == 0) {
            call.connection().drop(refused);
        } else if (!why.isRetryable() || why.code() == ErrorCode.DISK_FULL) {
            call.complain("cannot write to " + topic + ": " + why.getMessage());
        }
    }
}
