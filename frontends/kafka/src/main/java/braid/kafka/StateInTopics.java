package braid.kafka;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.TopicPolicy;
import java.util.regex.Pattern;

/**
 * MirrorMaker and Kafka Streams rebuild state from the beginning of a topic that they take to be compacted. If it is not, and has
 * lost records, the one would copy idle partitions again and the other would lack rows, both without a word.
 */
final class StateInTopics {
    /** Releases up to 0.6.1 made these without the compaction that MirrorMaker asked for. */
    private static final Pattern MIRROR_MAKERS = Pattern.compile("mm2-(configs|offsets|status)\\..+\\.internal");

    private StateInTopics() {}

    /** Returns whether MirrorMaker would refuse to start if it were told this topic's {@code cleanup.policy}. */
    static boolean isOfAnEarlierMirror(String topic, TopicPolicy policy) {
        return policy.given().isEmpty() && MIRROR_MAKERS.matcher(topic).matches();
    }

    /** Throws if a client that asks for the beginning of a trimmed topic would take the rest for its whole state. */
    static void requireNoneIn(String topic, String clientId) {
        if (clientId.endsWith("-restore-consumer")
                || clientId.endsWith("-global-consumer")
                || (topic.startsWith("mm2-offsets.")
                        && MIRROR_MAKERS.matcher(topic).matches())) {
            throw new BraidException(
                    ErrorCode.CURSOR_EXPIRED,
                    "Retention has removed records, so state that is restored from this topic would be incomplete. To go on with"
                            + " what is left, and keep each key's last record from now on, give it cleanup.policy=compact.");
        }
    }
}
