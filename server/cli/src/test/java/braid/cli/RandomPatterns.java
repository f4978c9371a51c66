package braid.cli;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes the patterns of Kafka's subscriptions: mostly well-formed, and often far more costly than they are long. */
final class RandomPatterns {
    private static final List<String> ATOMS = List.of(
            "orders",
            "a",
            ".",
            ".*",
            "",
            "^",
            "$",
            "\\b",
            "\\d",
            "[a-z]",
            "[^a]",
            "[[:alpha:]]",
            "\\pL",
            "\\P{Greek}",
            "[\\pL\\pN]",
            "\\Qa{9}\\E",
            "\\Q\\E",
            "\\x{1c80}",
            "[\\x00-\\x{10ffff}]",
            "\u1c80",
            "\\)",
            "[)]",
            "(?i)",
            "(?s)");
    private static final List<String> REPEATS =
            List.of("*", "+", "?", "*?", "{2}", "{0}", "{30}", "{1000}", "{0,1000}", "{999,}", "{1001}", "{00999}");
    private static final List<String> OPENINGS = List.of("(", "(?:", "(?i:", "(?U:", "(?P<name>");
    private static final List<String> SCRAPS = List.of("(", ")", "[", "]", "{", "}", "\\", "\\Q", "(?", "|");

    private RandomPatterns() {}

    static String next(Mutator mutator) {
        return partOf(mutator, mutator.random.nextInt(6));
    }

    private static String partOf(Mutator mutator, int depth) {
        if (depth == 0) {
            return mutator.oneOf(mutator.isOdd() ? SCRAPS : ATOMS);
        }
        String inner = partOf(mutator, depth - 1);
        int times = Math.min(mutator.oneOf(List.of(2, 30, 900, 6000)), 30_000 / (inner.length() + 4));
        return switch (mutator.random.nextInt(7)) {
            case 0 -> inner + mutator.oneOf(REPEATS);
            case 1, 2 -> mutator.oneOf(OPENINGS) + inner + ")" + mutator.oneOf(REPEATS);
            case 3 ->
                "(".repeat(times) + inner + mutator.oneOf(List.of(")", ")*")).repeat(times);
            case 4 -> inner.repeat(times);
            default ->
                Stream.of(inner, partOf(mutator, depth - 1))
                        .collect(Collectors.joining(mutator.oneOf(List.of("", "|"))));
        };
    }
}
