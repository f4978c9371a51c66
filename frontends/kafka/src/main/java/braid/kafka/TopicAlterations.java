package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.BraidClient;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Right.Level;
import braid.model.TopicPolicy;
import braid.protocol.CompactedProtocol.Policy;
import braid.protocol.CompactedProtocol.ReadPolicy;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** Changes the settings of topics. As on Kafka there is no preview, though a change may remove records. */
final class TopicAlterations {
    /** Takes a topic's policy and the settings that are reported for it, and gives new values. A null is the default. */
    private interface Changes {
        Map<String, @Nullable String> of(TopicPolicy policy, Map<String, String> reported);
    }

    private record Outcome(Errors error, @Nullable String message) {
        static final Outcome DONE = new Outcome(Errors.NONE, null);
    }

    private TopicAlterations() {}

    static CompletableFuture<IncrementalAlterConfigsResponseData> alterSome(
            Call<IncrementalAlterConfigsRequestData> call) {
        call.requireFew(call.request().resources());
        return Futures.all(call.request().resources().stream()
                        .map(each -> alter(
                                        call,
                                        each.resourceType(),
                                        each.resourceName(),
                                        call.request().validateOnly(),
                                        (policy, reported) -> {
                                            Map<String, @Nullable String> changes = new TreeMap<>();
                                            each.configs()
                                                    .forEach(operation -> changes.put(
                                                            operation.name(), resultOf(operation, reported)));
                                            return changes;
                                        })
                                .thenApply(outcome ->
                                        new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                                                .setResourceType(each.resourceType())
                                                .setResourceName(each.resourceName())
                                                .setErrorCode(outcome.error.code())
                                                .setErrorMessage(outcome.message)))
                        .toList())
                .thenApply(new IncrementalAlterConfigsResponseData()::setResponses);
    }

    /** The settings that this older request leaves out go back to their defaults. */
    static CompletableFuture<AlterConfigsResponseData> replaceAll(Call<AlterConfigsRequestData> call) {
        call.requireFew(call.request().resources());
        return Futures.all(call.request().resources().stream()
                        .map(each -> alter(
                                        call,
                                        each.resourceType(),
                                        each.resourceName(),
                                        call.request().validateOnly(),
                                        (policy, reported) -> {
                                            Map<String, @Nullable String> changes = new TreeMap<>();
                                            policy.given().forEach(setting -> changes.put(setting.name(), null));
                                            each.configs()
                                                    .forEach(setting -> changes.put(setting.name(), setting.value()));
                                            return changes;
                                        })
                                .thenApply(outcome -> new AlterConfigsResponseData.AlterConfigsResourceResponse()
                                        .setResourceType(each.resourceType())
                                        .setResourceName(each.resourceName())
                                        .setErrorCode(outcome.error.code())
                                        .setErrorMessage(outcome.message)))
                        .toList())
                .thenApply(new AlterConfigsResponseData()::setResponses);
    }

    private static CompletableFuture<Outcome> alter(
            Call<?> call, byte type, String topic, boolean onlyChecks, Changes changes) {
        if (type != ConfigResource.Type.TOPIC.id()) {
            return completedFuture(new Outcome(
                    Errors.INVALID_REQUEST,
                    "Kafka clients can change only the settings of topics. See 'braid cluster set'."));
        }
        CompletableFuture<Outcome> altered = AuthorizedOperations.of(call, true)
                .thenCompose(allowed -> allowed.token().may(Level.ADMIN, topic)
                        ? call.caller().currentTopic(topic)
                        : Futures.<Feed>refused(
                                ErrorCode.FORBIDDEN, "Changing a topic needs a token with --admin on its name."))
                .thenCompose(feed -> TopicSettings.of(call)
                        .thenCompose(settings -> change(call, feed, settings, onlyChecks, changes)))
                .thenApply(done -> Outcome.DONE);
        return KafkaErrors.orElse(
                altered,
                why -> new Outcome(
                        why.code() == ErrorCode.INVALID_ARGUMENT ? Errors.INVALID_CONFIG : KafkaErrors.ofTopic(why),
                        ReplyText.of(why)));
    }

    /** It begins anew if another change comes between, for as long as the client waits. */
    private static CompletableFuture<Void> change(
            Call<?> call, Feed feed, TopicSettings settings, boolean onlyChecks, Changes changes) {
        BraidClient client = call.caller().client;
        return client.call(new ReadPolicy(feed.id())).thenApply(Policy::policy).thenCompose(before -> {
            int partitions = Topics.partitionsOf(feed);
            TopicPolicy after = settings.changed(
                    feed.name(), partitions, before, changes.of(before, settings.of(before, partitions)));
            if (after.equals(before)) {
                return completedFuture(null);
            }
            after.requireFitting(feed);
            return onlyChecks
                    ? completedFuture(null)
                    : client.admin()
                            .onlyIf(call::awaited)
                            .changeTopic(feed, before, after)
                            .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CONFLICT)
                                    ? change(call, feed, settings, false, changes)
                                    : CompletableFuture.failedFuture(error));
        });
    }

    private static @Nullable String resultOf(AlterableConfig operation, Map<String, String> reported) {
        OpType type = OpType.forId(operation.configOperation());
        if (type == OpType.DELETE) {
            return null;
        }
        if (type == null
                || operation.value() == null
                || (type != OpType.SET && TopicSettings.typeOf(operation.name()) != ConfigType.LIST)) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Set %.200s to a value, or delete it.".formatted(operation.name()));
        }
        if (type == OpType.SET) {
            return operation.value();
        }
        Set<String> items = new LinkedHashSet<>(TopicSettings.itemsOf(reported.getOrDefault(operation.name(), "")));
        TopicSettings.itemsOf(operation.value()).forEach(type == OpType.APPEND ? items::add : items::remove);
        return String.join(",", items);
    }
}
