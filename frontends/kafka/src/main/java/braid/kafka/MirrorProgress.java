package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * MirrorMaker keeps its progress in a topic of the target, which it takes to be compacted, and reads that from the
 * beginning when it starts. It would copy again, without a word, each partition whose record retention has removed.
 */
final class MirrorProgress {
    /** The first group is the source cluster's alias. */
    private static final Pattern TOPIC = Pattern.compile("mm2-offsets\\.([^.]+)\\.(.+\\.)?internal");

    private MirrorProgress() {}

    /**
     * Refuses the beginning of a topic that has lost records, if they may have been such progress. A source has the topic
     * too, for heartbeats, which need none. Only a target has one for checkpoints.
     */
    static CompletableFuture<Void> requireNoneIn(Caller caller, String topic) {
        Matcher name = TOPIC.matcher(topic);
        if (!name.matches()) {
            return completedFuture(null);
        }
        String source = name.group(1);
        return Refusals.orElse(caller.topic(source + ".checkpoints.internal").thenApply(found -> true), why -> {
                    if (why.code() != ErrorCode.NOT_FOUND) {
                        throw why;
                    }
                    return false;
                })
                .thenAccept(isTarget -> {
                    if (isTarget) {
                        throw new BraidException(
                                ErrorCode.CURSOR_EXPIRED,
                                ("Retention has removed some of MirrorMaker's progress, so it would copy idle partitions"
                                                + " again. To accept that, copy what is left to a topic such as"
                                                + " mm2-offsets.%s.2.internal, and name that in offset.storage.topic.")
                                        .formatted(source));
                    }
                });
    }
}
