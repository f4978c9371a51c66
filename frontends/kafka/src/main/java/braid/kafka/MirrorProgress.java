package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * MirrorMaker keeps its progress in a topic of the target, which it takes to be compacted, and reads that from the
 * beginning when it starts. It would copy again, without a word, each partition whose record retention has removed.
 */
final class MirrorProgress {
    /** The group is the other cluster's alias, with whatever was added to it for a new start. */
    private static final Pattern TOPIC = Pattern.compile("mm2-offsets\\.(.+)\\.internal");

    private static final Pattern SYNCS = Pattern.compile("mm2-offset-syncs\\.(.+)\\.internal");

    private MirrorProgress() {}

    /** Refuses the beginning of a topic that has lost records, unless they cannot have been such progress. */
    static CompletableFuture<Void> requireNoneIn(Broker broker, String topic) {
        Matcher name = TOPIC.matcher(topic);
        if (!name.matches()) {
            return completedFuture(null);
        }
        return broker.own.client.admin().list().thenAccept(feeds -> {
            if (!isOnlyASourceFor(name.group(1), feeds.stream().map(Feed::name).toList())) {
                throw new BraidException(
                        ErrorCode.CURSOR_EXPIRED,
                        ("Retention has removed some of MirrorMaker's progress, so it would copy idle partitions again. To"
                                        + " accept that, copy what is left to a topic such as mm2-offsets.%s.2.internal, and name"
                                        + " that in offset.storage.topic. One that only copies from Braid needs no worker here:"
                                        + " turn off the heartbeats towards Braid.")
                                .formatted(name.group(1)));
            }
        });
    }

    /**
     * A source has the topic too, for heartbeats, which need no progress. It is known by its topic of offset syncs, and by
     * having no topic with the other's alias in front, as copies and checkpoints have.
     */
    private static boolean isOnlyASourceFor(String other, List<String> topics) {
        return topics.stream()
                .map(SYNCS::matcher)
                .filter(Matcher::matches)
                .map(syncs -> syncs.group(1) + ".")
                .anyMatch(alias ->
                        (other + ".").startsWith(alias) && topics.stream().noneMatch(topic -> topic.startsWith(alias)));
    }
}
