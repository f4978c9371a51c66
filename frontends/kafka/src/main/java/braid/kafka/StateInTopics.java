package braid.kafka;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * MirrorMaker and Kafka Streams rebuild state from the beginning of a topic that they take to be compacted. Once retention
 * has removed records, the one would copy idle partitions again and the other would lack rows, both without a word.
 */
final class StateInTopics {
    /** The group is the other cluster's alias, with whatever was added to it for a new start. */
    private static final Pattern MIRROR_PROGRESS = Pattern.compile("mm2-offsets\\.(.+)\\.internal");

    private StateInTopics() {}

    /** Throws if a client that asks for the beginning of a trimmed topic would take the rest for its whole state. */
    static void requireNoneIn(String topic, String clientId) {
        if (clientId.endsWith("-restore-consumer") || clientId.endsWith("-global-consumer")) {
            throw new BraidException(
                    ErrorCode.CURSOR_EXPIRED,
                    "Retention has removed records, so a table that Kafka Streams restored from this topic would lack rows.");
        }
        Matcher name = MIRROR_PROGRESS.matcher(topic);
        if (name.matches()) {
            throw new BraidException(
                    ErrorCode.CURSOR_EXPIRED,
                    ("Retention has removed some of MirrorMaker's progress, so it would copy idle partitions again. To"
                                    + " accept that, copy what is left to a topic such as mm2-offsets.%s.2.internal, and name"
                                    + " that in offset.storage.topic. One that only copies from Braid needs no worker here:"
                                    + " turn off the heartbeats towards Braid.")
                            .formatted(name.group(1)));
        }
    }
}
