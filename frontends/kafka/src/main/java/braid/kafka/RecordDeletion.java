package braid.kafka;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.NewStart;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** Answers DeleteRecords, with one change of the catalog for each topic. */
final class RecordDeletion {
    private static final long UP_TO_THE_END = -1;
    private static final long NO_OFFSET = -1;

    /** What a partition is to be told, and the offset to record if that moves its start. */
    private record Checked(DeleteRecordsPartitionResult result, long newStart) {}

    private RecordDeletion() {}

    /** Throws if the record at an offset has been deleted. Its file may not have been trimmed yet. */
    static void requireKept(Broker broker, Feed feed, int partition, long offset) {
        long start = broker.context.deletedBelow(feed, partition);
        if (offset < start && start > 0) {
            throw new BraidException(
                    ErrorCode.CURSOR_EXPIRED,
                    "DeleteRecords has removed offset %d; the oldest kept is %d.".formatted(offset, start));
        }
    }

    static CompletableFuture<DeleteRecordsResponseData> start(Call<DeleteRecordsRequestData> call) {
        call.requireFew(call.request().topics(), DeleteRecordsTopic::partitions);
        return Futures.all(call.request().topics().stream()
                        .map(topic -> delete(call, topic))
                        .toList())
                .thenApply(results -> {
                    DeleteRecordsResponseData reply = new DeleteRecordsResponseData();
                    reply.topics().addAll(results);
                    return reply;
                });
    }

    private static CompletableFuture<DeleteRecordsTopicResult> delete(Call<?> call, DeleteRecordsTopic asked) {
        CompletableFuture<List<DeleteRecordsPartitionResult>> results = call.caller()
                .freshTopic(asked.name())
                .thenCompose(feed -> Futures.all(asked.partitions().stream()
                                .map(partition -> check(call, feed, partition))
                                .toList())
                        .thenCompose(checked -> record(call, feed, checked)));
        return KafkaErrors.orElse(
                        results,
                        why -> asked.partitions().stream()
                                .map(partition -> refusal(call, asked.name(), partition, why))
                                .toList())
                .thenApply(partitions -> {
                    DeleteRecordsTopicResult result = new DeleteRecordsTopicResult().setName(asked.name());
                    result.partitions().addAll(partitions);
                    return result;
                });
    }

    private static CompletableFuture<Checked> check(Call<?> call, Feed feed, DeleteRecordsPartition asked) {
        Caller caller = call.caller();
        int partition = asked.partitionIndex();
        Supplier<CompletableFuture<Checked>> lookup = () -> caller.offset(feed, partition, Goal.LATEST, asked.offset())
                .thenCombine(
                        caller.offset(feed, partition, Goal.FIRST_KEPT, Offset.NONE),
                        (end, first) -> check(asked, first, end));
        return KafkaErrors.orElse(
                caller.outages.either(feed, partition, lookup, Outages::refusal),
                why -> new Checked(refusal(call, feed.name(), asked, why), NO_OFFSET));
    }

    private static Checked check(DeleteRecordsPartition asked, Offset first, Offset end) {
        Numbering numbering = Numbering.of(end);
        long position = asked.offset() == UP_TO_THE_END ? end.changes() : numbering.positionOf(asked.offset());
        if (position < 0 || position > end.changes()) {
            throw new BraidException(ErrorCode.CURSOR_FOREIGN, "Offset " + asked.offset() + " does not exist.");
        }
        return new Checked(
                new DeleteRecordsPartitionResult()
                        .setPartitionIndex(asked.partitionIndex())
                        .setLowWatermark(numbering.offsetAt(Math.max(position, first.changes()))),
                position > first.changes() ? numbering.offsetAt(position) : NO_OFFSET);
    }

    /** It is sent even if no start moves, for the token's right to be checked. */
    private static CompletableFuture<List<DeleteRecordsPartitionResult>> record(
            Call<?> call, Feed feed, List<Checked> checked) {
        List<NewStart> starts = checked.stream()
                .filter(each -> each.newStart != NO_OFFSET)
                .map(each -> new NewStart(each.result.partitionIndex(), each.newStart))
                .toList();
        return TopicChanges.change(call, new DeleteRecords(feed.name(), feed.identity(), starts))
                .thenApply(done -> checked.stream().map(Checked::result).toList());
    }

    private static DeleteRecordsPartitionResult refusal(
            Call<?> call, String topic, DeleteRecordsPartition asked, BraidException why) {
        call.complain("cannot delete records of " + topic + "-" + asked.partitionIndex() + ": " + why.getMessage());
        Errors error = switch (why.code()) {
            case CURSOR_FOREIGN, CURSOR_UNSAFE -> Errors.OFFSET_OUT_OF_RANGE;
            case INVALID_ARGUMENT, CONFLICT -> Errors.POLICY_VIOLATION;
            default -> KafkaErrors.ofTopic(why);
        };
        return new DeleteRecordsPartitionResult()
                .setPartitionIndex(asked.partitionIndex())
                .setLowWatermark(NO_OFFSET)
                .setErrorCode(error.code());
    }
}
