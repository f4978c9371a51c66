package braid.cli.model;

import braid.cli.model.History.Cause;
import braid.cli.model.History.Effect;
import braid.cli.model.History.Entry;
import braid.cli.model.History.Seen;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The times in which one table's changes may be missing: from a step that can cause that, until the source defines the table anew. */
final class Gaps {
    private record Gap(long from, long to, long toLsn) {}

    private final List<Gap> gaps = new ArrayList<>();

    Gaps(String table, History history) {
        Map<Long, Long> defines = history.feed().stream()
                .filter(seen ->
                        seen.table().equals(History.NOTICES) && seen.op().equals("define"))
                .filter(seen -> tableOf(seen).equals(table))
                .collect(Collectors.toMap(
                        Seen::committedAt, seen -> seen.json().at("/source/lsn").asLong(), Math::max));
        List<Cause> causes = history.causes().stream()
                .filter(cause -> cause.concerns(table))
                .sorted(Comparator.comparingLong(Cause::from))
                .toList();
        for (int i = 0; i < causes.size(); i++) {
            if (causes.get(i).effect() != Effect.NOTICE) {
                long end = endOf(causes, i, defines.keySet());
                gaps.add(new Gap(causes.get(i).from(), end, defines.getOrDefault(end, 0L)));
            }
        }
    }

    static String tableOf(Seen notice) {
        return History.PREFIX + History.rootOf(notice.json().at("/source/table").asText());
    }

    boolean excuse(Entry entry) {
        return gaps.stream().anyMatch(gap -> gap.from <= entry.returnedAt() && entry.beganAtLsn() < gap.toLsn);
    }

    boolean include(long time) {
        return gaps.stream().anyMatch(gap -> gap.from <= time && time <= gap.to);
    }

    /**
     * Returns the time of the last definition before the next cause, or 0 if the gap was never announced. A single definition can stem
     * from a survey that came before the cause, so if an earlier cause may still have been unanswered, the gap lasts through the next.
     */
    private static long endOf(List<Cause> causes, int index, Set<Long> defines) {
        Cause cause = causes.get(index);
        boolean ambiguous = index > 0 && lastIn(defines, causes.get(index - 1).to(), cause.from()) == 0;
        for (int next = index + 1; next < causes.size(); next++) {
            long end = lastIn(defines, cause.to(), causes.get(next).from());
            if (end != 0 && !ambiguous) {
                return end;
            }
            ambiguous &= end == 0;
        }
        return lastIn(defines, cause.from(), Long.MAX_VALUE);
    }

    private static long lastIn(Set<Long> times, long from, long to) {
        return times.stream().filter(time -> from <= time && time < to).reduce(0L, Math::max);
    }
}
