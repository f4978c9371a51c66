package braid.kafka.admin;

import braid.client.BraidClient;
import braid.kafka.KafkaErrors;
import braid.kafka.connection.Call;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.TopicAdminProtocol.MeasurePartitions;
import braid.protocol.TopicAdminProtocol.PartitionSize;
import braid.protocol.TopicAdminProtocol.PartitionSizes;
import braid.server.Configuration;
import braid.server.FrontendContext;
import braid.server.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.Errors;

/** Answers DescribeLogDirs. A node has one folder, and a feed takes no room in it. */
public final class LogDirs {
    private LogDirs() {}

    public static CompletableFuture<DescribeLogDirsResponseData> describe(Call<DescribeLogDirsRequestData> call) {
        var asked = call.request().topics();
        BraidClient client = call.caller().client;
        CompletableFuture<PartitionSizes> measured = client.admin()
                .list()
                .thenCompose(feeds -> client.call(new MeasurePartitions(feeds.stream()
                        .filter(Feed::isTable)
                        .map(Feed::name)
                        .filter(name -> asked == null || asked.find(name) != null)
                        .toList())));
        return KafkaErrors.orElse(
                measured.thenApply(sizes -> replyWith(call, resultOf(call.request(), sizes))),
                why -> why.code() == ErrorCode.FORBIDDEN
                        ? new DescribeLogDirsResponseData().setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code())
                        : replyWith(
                                call,
                                new DescribeLogDirsResult()
                                        .setErrorCode(KafkaErrors.ofTopic(why).code())));
    }

    private static DescribeLogDirsResponseData replyWith(Call<?> call, DescribeLogDirsResult result) {
        return new DescribeLogDirsResponseData().setResults(List.of(result.setLogDir(folderOf(call.broker().context))));
    }

    static String folderOf(FrontendContext node) {
        Configuration file = node.configuration();
        return file.get(Settings.DATA)
                .map(data -> file.resolve(data).toAbsolutePath().toString())
                .orElse("");
    }

    private static DescribeLogDirsResult resultOf(DescribeLogDirsRequestData request, PartitionSizes measured) {
        Map<String, DescribeLogDirsTopic> topics = new LinkedHashMap<>();
        for (PartitionSize size : measured.sizes()) {
            if (request.topics() == null
                    || request.topics().find(size.table()).partitions().contains(size.partition())) {
                topics.computeIfAbsent(size.table(), name -> new DescribeLogDirsTopic().setName(name))
                        .partitions()
                        .add(new DescribeLogDirsPartition()
                                .setPartitionIndex(size.partition())
                                .setPartitionSize(size.bytes()));
            }
        }
        return new DescribeLogDirsResult()
                .setTopics(List.copyOf(topics.values()))
                .setUsableBytes(measured.freeBytes())
                .setIsCordoned(!measured.takesReplicas());
    }
}
