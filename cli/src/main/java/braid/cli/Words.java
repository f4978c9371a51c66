package braid.cli;

import static java.util.stream.Collectors.joining;

import braid.protocol.AdminProtocol.Stalled;
import java.util.ArrayList;
import java.util.List;

/** Numbers as people read them. */
final class Words {
    private Words() {}

    static String count(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }

    /** Writes numbers in their order, with runs as ranges: {@code 0-3,7}. */
    static String ranges(List<Integer> numbers) {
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

    /** Names shards, of which the first may be the catalog. */
    static String shards(List<Integer> shards) {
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

    static String streams(List<Stalled> streams) {
        return streams.stream()
                .map(feed -> feed.feed() + " " + ranges(feed.streams()))
                .collect(joining("; "));
    }
}
