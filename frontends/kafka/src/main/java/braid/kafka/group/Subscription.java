package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.KafkaErrors;
import braid.kafka.admin.Topics;
import braid.kafka.connection.Caller;
import braid.kafka.group.Assignment.Topic;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.server.FrontendContext;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.jspecify.annotations.Nullable;

/**
 * What a member of the consumer protocol asks for.
 *
 * @param regex empty for none
 * @param assignor empty for the default
 * @param topics those that the names and the pattern stood for when they were last looked up, with the member's own token
 */
record Subscription(
        List<String> names,
        String regex,
        String assignor,
        @Nullable String rack,
        List<Sized> topics) {
    static final Subscription NONE = new Subscription(List.of(), "", "", null, List.of());

    record Sized(Topic topic, int partitions) {}

    /** A heartbeat has only what has changed. */
    Subscription updatedBy(ConsumerGroupHeartbeatRequestData request) {
        return new Subscription(
                request.subscribedTopicNames() == null
                        ? names
                        : List.copyOf(new TreeSet<>(request.subscribedTopicNames())),
                Objects.requireNonNullElse(request.subscribedTopicRegex(), regex),
                Objects.requireNonNullElse(request.serverAssignor(), assignor),
                request.rackId() == null ? rack : request.rackId(),
                topics);
    }

    /** Looks the topics up. Refuses if one that is named may not be seen, and fails for a {@linkplain TopicPattern.Invalid bad pattern}. */
    CompletableFuture<Subscription> resolve(FrontendContext context, Caller caller) {
        CompletableFuture<List<Optional<Feed>>> named = Futures.all(names.stream()
                .map(name -> KafkaErrors.orElse(caller.topic(name).thenApply(Optional::of), why -> {
                    if (why.code() != ErrorCode.NOT_FOUND && why.code() != ErrorCode.INVALID_ARGUMENT) {
                        throw why;
                    }
                    return Optional.<Feed>empty();
                }))
                .toList());
        return named.thenCombine(
                matches(context, caller),
                (some, more) -> new Subscription(
                        names,
                        regex,
                        assignor,
                        rack,
                        Stream.concat(
                                        some.stream().flatMap(Optional::stream),
                                        more.stream().filter(feed -> !names.contains(feed.name())))
                                .map(feed -> new Sized(Topic.of(feed), Topics.partitionsOf(feed)))
                                .toList()));
    }

    private CompletableFuture<List<Feed>> matches(FrontendContext context, Caller caller) {
        if (regex.isEmpty()) {
            return completedFuture(List.of());
        }
        return caller.client
                .admin()
                .list()
                .thenCompose(feeds -> TopicPattern.select(
                        context, regex, feeds.stream().filter(Feed::hasTopic).toList()));
    }
}
