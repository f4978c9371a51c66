package braid.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Numbers as people read them. */
public final class Words {
    private Words() {}

    public static String count(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    /** Writes numbers in their order, with runs as ranges: {@code 0-3,7}. */
    public static String ranges(List<Integer> numbers) {
        List<String> runs = new ArrayList<>();
        for (int from = 0, to; from < numbers.size(); from = to + 1) {
            to = from;
            while (to + 1 < numbers.size() && numbers.get(to + 1) == numbers.get(to) + 1) {
                to++;
            }
            runs.add(numbers.get(from) + (to > from ? "-" + numbers.get(to) : ""));
        }
        return runs.isEmpty() ? "-" : String.join(",", runs);
    }

    public static String nodes(List<Integer> nodes) {
        return (nodes.size() == 1 ? "node " : "nodes ") + ranges(nodes);
    }

    /** Names shards, of which the first may be the catalog. */
    public static String shards(List<Integer> shards) {
        List<Integer> numbered = shards.stream().filter(shard -> shard >= 0).toList();
        List<String> parts = new ArrayList<>();
        if (numbered.size() < shards.size()) {
            parts.add("the catalog");
        }
        if (!numbered.isEmpty()) {
            parts.add((numbered.size() == 1 ? "shard " : "shards ") + ranges(numbered));
        }
        return String.join(" and ", parts);
    }
}
