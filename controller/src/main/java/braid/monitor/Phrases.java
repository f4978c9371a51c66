package braid.monitor;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Parts of the sentences that an operator reads. */
final class Phrases {
    private static final int NAMED = 8;

    private Phrases() {}

    /** Returns such as "node 3" or "nodes 3, 4". */
    static String named(String noun, Collection<? extends Comparable<?>> which) {
        String some = which.stream()
                .distinct()
                .sorted()
                .limit(NAMED)
                .map(Object::toString)
                .collect(joining(", "));
        long count = which.stream().distinct().count();
        return noun + (count == 1 ? " " : "s ") + some + (count > NAMED ? " and " + (count - NAMED) + " more" : "");
    }

    static String time(long millis) {
        long seconds = millis / 1000;
        if (seconds < 120) {
            return seconds + " s";
        }
        return seconds < 7200 ? seconds / 60 + " min" : seconds / 3600 + " h " + seconds / 60 % 60 + " min";
    }

    static String streams(Map<String, List<Integer>> byFeed) {
        return byFeed.entrySet().stream()
                .map(feed -> named("stream", feed.getValue()) + " of " + feed.getKey())
                .collect(joining("; "));
    }

    /** Writes a user's text so that a shell takes it for one word. Quotes would clash with those around a command. */
    static String shellWord(String text) {
        return text.replaceAll("[^\\p{L}\\p{N}_./:@-]", "\\\\$0");
    }
}
