package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.KafkaErrors;
import braid.kafka.Outages;
import braid.kafka.admin.Topics;
import braid.kafka.connection.Call;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The offsets from before a loss that has renumbered a compacted topic. A fetch refuses them all, since it cannot tell what its consumer was
 * spared. A commit has a date, so a group that was at its offset early enough gets that record's new one.
 */
public final class RenumberedTopics {
    /** Its workers name the consumers of their three topics {@code GROUP-[CLIENT-]TOPIC}. */
    private static final Pattern OF_CONNECT = Pattern.compile("(.+-)(configs|offsets|statuses)");

    private static final int MOST_DASHES = 16;

    private RenumberedTopics() {}

    /** Refuses a fetch at an old offset, unless it is of one of Connect's workers. That would ask again for ever, and can take its topic anew. */
    public static CompletableFuture<Void> requireRepeatsWanted(Call<?> call, long offset) {
        Matcher id = OF_CONNECT.matcher(call.head().clientId());
        String names = call.isFromJava() && id.matches() ? id.group(1) : "";
        return Futures.all(IntStream.range(1, names.length())
                        .filter(end -> names.charAt(end) == '-')
                        .limit(MOST_DASHES)
                        .mapToObj(end -> isOfConnect(call, names.substring(0, end)))
                        .toList())
                .thenAccept(found -> {
                    if (!found.contains(true)) {
                        throw refusalOf(offset);
                    }
                });
    }

    private static CompletableFuture<Boolean> isOfConnect(Call<?> call, String group) {
        return KafkaErrors.orElse(
                call.groupReader()
                        .call(new ReadKafkaGroup(group))
                        .thenApply(record ->
                                Generation.decode(record.state()).protocolType().equals("connect")),
                why -> {
                    if (why.isRetryable()) {
                        throw why;
                    }
                    return false;
                });
    }

    private static BraidException refusalOf(long offset) {
        return new BraidException(
                ErrorCode.CURSOR_EXPIRED,
                ("Offset %d is from before a forced recovery or a restore. The topic is compacted, so this reader may have been spared"
                                + " records whose replacements are lost. Empty your copy, and read from the beginning.")
                        .formatted(offset));
    }

    /** Returns the offset to give out for a stored one. A consumer is refused at once, since Kafka Streams fills stores up to it before it fetches. */
    static CompletableFuture<Long> resume(
            Call<?> call, Feed feed, @Nullable KafkaOffset stored, long offset, boolean isConsumer) {
        if (stored == null || offset <= 0 || stored.stream() >= Topics.partitionsOf(feed)) {
            return completedFuture(offset);
        }
        return call.context().soundUntil(feed, stored.stream(), offset).thenCompose(until -> {
            boolean isSound =
                    until.filter(millis -> stored.reachedAt() <= millis).isPresent();
            if (until.isEmpty() || !(isSound || isConsumer)) {
                return completedFuture(offset);
            }
            return call.caller()
                    .outages
                    .either(
                            feed,
                            stored.stream(),
                            () -> call.caller().offset(feed, stored.stream(), Goal.RECENT, 0),
                            Outages::refusal)
                    .thenApply(Numbering::of)
                    .thenApply(now -> {
                        if (!isSound && now.isOutdated(offset)) {
                            throw refusalOf(offset);
                        }
                        return now.offsetAt(now.positionOf(offset));
                    })
                    .exceptionallyCompose(failure -> !isConsumer && Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)
                            ? completedFuture(offset)
                            : CompletableFuture.failedFuture(failure));
        });
    }
}
