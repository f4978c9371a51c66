package braid.kafka;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * MirrorMaker keeps its progress in a topic of the target, which it takes to be compacted, and reads that from the
 * beginning when it starts. It would copy again, without a word, each partition whose record retention has removed.
 */
final class MirrorProgress {
    /** The group is the other cluster's alias, with whatever was added to it for a new start. */
    private static final Pattern TOPIC = Pattern.compile("mm2-offsets\\.(.+)\\.internal");

    private MirrorProgress() {}

    /** Throws if a topic that has lost records to retention holds such progress. */
    static void requireNoneIn(String topic) {
        Matcher name = TOPIC.matcher(topic);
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
