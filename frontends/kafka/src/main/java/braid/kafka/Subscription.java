package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.Assignment.Topic;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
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

    /** RE2 matches in linear time, but its program has a copy for each repetition, and its parser recurses. */
    private static final int MAX_REGEX_SIZE = 20_000;

    private static final int MAX_REGEX_GROUPS = 256;
    private static final Pattern REPETITION = Pattern.compile("(\\)?)\\{(?:\\d+,)?(\\d{1,4}),?\\}");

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

    /** Returns what is wrong with a pattern, if anything. */
    static Optional<String> faultOf(String regex) {
        double size = regex.length();
        for (var repetition = REPETITION.matcher(regex); repetition.find(); ) {
            int times = Math.max(1, Integer.parseInt(repetition.group(2)));
            size = repetition.group(1).isEmpty() ? size + times : size * times;
        }
        if (size > MAX_REGEX_SIZE || regex.chars().filter(each -> each == '(').count() > MAX_REGEX_GROUPS) {
            return Optional.of("The pattern is too large.");
        }
        try {
            Pattern.compile(regex);
            return Optional.empty();
        } catch (PatternSyntaxException invalid) {
            return Optional.of(String.valueOf(invalid.getMessage()));
        }
    }

    /** Looks the topics up. Refuses if one that is named may not be seen. */
    CompletableFuture<Subscription> resolve(Caller caller) {
        CompletableFuture<List<Optional<Feed>>> named = Futures.all(names.stream()
                .map(name -> KafkaErrors.orElse(caller.topic(name).thenApply(Optional::of), why -> {
                    if (why.code() != ErrorCode.NOT_FOUND && why.code() != ErrorCode.INVALID_ARGUMENT) {
                        throw why;
                    }
                    return Optional.<Feed>empty();
                }))
                .toList());
        return named.thenCombine(
                matches(caller),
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

    private CompletableFuture<List<Feed>> matches(Caller caller) {
        if (regex.isEmpty()) {
            return completedFuture(List.of());
        }
        Pattern pattern = Pattern.compile(regex);
        return caller.client
                .admin()
                .list()
                .thenApply(feeds -> feeds.stream()
                        .filter(feed -> feed.hasTopic() && pattern.matches(feed.name()))
                        .toList());
    }
}
