package braid.kafka.fetch;

import braid.kafka.connection.Call;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.TopicPolicy;
import braid.protocol.CompactedProtocol.ReadPolicy;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.TopicConfig;

/**
 * MirrorMaker and Kafka Streams rebuild state from the beginning of a topic that they take to be compacted. If it is not, and has
 * lost records, the one would copy idle partitions again and the other would lack rows, both without a word.
 */
public final class StateInTopics {
    /** Releases up to 0.6.1 made these without the compaction that MirrorMaker asked for. */
    private static final Pattern MIRROR_MAKERS = Pattern.compile("mm2-(configs|offsets|status)\\..+\\.internal");

    private StateInTopics() {}

    /** Returns whether MirrorMaker would refuse to start if it were told this topic's {@code cleanup.policy}. */
    public static boolean isOfAnEarlierMirror(String topic, TopicPolicy policy) {
        return policy.given().isEmpty() && MIRROR_MAKERS.matcher(topic).matches();
    }

    /**
     * Fails if a client that asks for the beginning of a trimmed topic would take the rest for its whole state. Whoever has stated
     * a {@code cleanup.policy} means it to be trimmed, as Streams does for the changelogs of a join.
     */
    static CompletableFuture<Void> requireNoneIn(Feed topic, Call<?> call) {
        boolean restores = call.restoresAStore()
                || call.readsAGlobalStore()
                || (topic.name().startsWith("mm2-offsets.")
                        && MIRROR_MAKERS.matcher(topic.name()).matches());
        if (!restores) {
            return CompletableFuture.completedFuture(null);
        }
        return call.caller().client.call(new ReadPolicy(topic.id())).thenAccept(found -> {
            if (found.policy().valueOf(TopicConfig.CLEANUP_POLICY_CONFIG).isEmpty()) {
                throw new BraidException(
                        ErrorCode.CURSOR_EXPIRED,
                        "Retention has removed records, so state that is restored from this topic would be incomplete. To go on with"
                                + " what is left, give it a cleanup.policy: compact keeps each key's last record from now on.");
            }
        });
    }
}
