package braid.kafka.group;

import braid.model.Feed;
import braid.server.FrontendContext;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the topics that a consumer's pattern matches. The consumer chooses what that costs, so it runs on a thread of its own, in turns
 * with other consumers' patterns, and is bounded before RE2/J sees it, which has no limits.
 */
final class TopicPattern {
    /** The program has a copy for each repetition. */
    private static final int MAX_SIZE = 20_000;

    /** A Unicode class, such as {@code \pL}, has a table of ranges. */
    private static final int CLASS_SIZE = 100;

    /** A turn ends after so many instructions times characters. */
    private static final long STEPS_A_TURN = 5_000_000;

    /** A count repeats a single character or class, unless it follows one of the listed ones. With those it may repeat all before it. */
    private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d+,)?(\\d{1,4}),?\\}");

    private static final String ENDS_OF_MORE = ")}E*+?";
    private static final Pattern UNICODE_CLASS = Pattern.compile("\\\\[pP]");

    /** RE2/J never ends when it folds the case of some characters that are newer than its tables. No topic's name has any of them. */
    private static final Pattern IGNORES_CASE = Pattern.compile("\\(\\?[a-zA-Z-]*i");

    private static final Pattern BEYOND_ASCII = Pattern.compile("[^\\x00-\\x7f]|\\\\x\\{");

    static final class Invalid extends RuntimeException {
        Invalid(String why) {
            super(why);
        }
    }

    private record Turn(List<Feed> matching, int next) {}

    private TopicPattern() {}

    /** Fails with {@link Invalid}, also if there are no topics. */
    static CompletableFuture<List<Feed>> select(FrontendContext context, String regex, List<Feed> topics) {
        return selectFrom(0, context, regex, topics, new ArrayList<>());
    }

    private static CompletableFuture<List<Feed>> selectFrom(
            int first, FrontendContext context, String regex, List<Feed> topics, List<Feed> found) {
        return context.onThread("patterns", () -> takeTurn(regex, topics, first))
                .thenCompose(turn -> {
                    found.addAll(turn.matching);
                    return turn.next == topics.size()
                            ? CompletableFuture.completedFuture(found)
                            : selectFrom(turn.next, context, regex, topics, found);
                });
    }

    /** It compiles anew, so that only one program is in memory however many wait. */
    private static Turn takeTurn(String regex, List<Feed> topics, int first) {
        requireBounded(regex);
        try {
            Pattern pattern = Pattern.compile(regex);
            List<Feed> matching = new ArrayList<>();
            int next = first;
            for (long steps = 0; next < topics.size() && steps < STEPS_A_TURN; next++) {
                String name = topics.get(next).name();
                steps += (long) pattern.programSize() * name.length();
                if (pattern.matches(name)) {
                    matching.add(topics.get(next));
                }
            }
            return new Turn(matching, next);
        } catch (PatternSyntaxException invalid) {
            throw new Invalid(String.valueOf(invalid.getMessage()));
        } catch (StackOverflowError tooDeep) {
            throw new Invalid("The pattern is too large.");
        }
    }

    private static void requireBounded(String regex) {
        if (regex.length() > MAX_SIZE || sizeOf(regex) > MAX_SIZE) {
            throw new Invalid("The pattern is too large.");
        }
        if (IGNORES_CASE.matcher(regex).find() && BEYOND_ASCII.matcher(regex).find()) {
            throw new Invalid("A pattern that ignores case may have only ASCII characters, as topics' names do.");
        }
    }

    private static double sizeOf(String regex) {
        double size = regex.length();
        for (var repetition = REPETITION.matcher(regex); repetition.find(); ) {
            int times = Math.max(1, Integer.parseInt(repetition.group(1)));
            boolean isOfOne = repetition.start() > 0 && ENDS_OF_MORE.indexOf(regex.charAt(repetition.start() - 1)) < 0;
            size = isOfOne ? size + times : size * times;
        }
        for (var unicode = UNICODE_CLASS.matcher(regex); unicode.find(); ) {
            size += CLASS_SIZE;
        }
        return size;
    }
}
