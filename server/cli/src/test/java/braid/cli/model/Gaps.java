package braid.cli.model;

import braid.cli.model.History.Cause;
import braid.cli.model.History.Effect;
import braid.cli.model.History.Entry;
import braid.cli.model.History.Seen;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The times in which one table's changes may be missing. Each begins with a step that can cause that, or with a suspension, and
 * ends where the source defines the table anew. Without such a definition there is no gap.
 */
final class Gaps {
    private record Gap(long from, Seen define) {}

    private final List<Gap> gaps = new ArrayList<>();
    private final List<Seen> defines = new ArrayList<>();

    /** The times of those markers that a reader can tell. */
    private final NavigableSet<Long> markers = new TreeSet<>();

    Gaps(String table, History history) {
        Map<String, Long> suspendedAt = new HashMap<>();
        for (Seen seen : history.feed()) {
            if (seen.table().equals(History.PROGRESS)) {
                markers.add(History.throughOf(seen.json()));
            } else if (seen.op().equals("r") || seen.op().equals("define")) {
                markers.add(seen.committedAt());
            }
            if (seen.table().equals(History.NOTICES) && tableOf(seen).equals(table)) {
                onNotice(seen, suspendedAt);
            }
        }
        for (Cause cause : history.causes()) {
            if (cause.concerns(table) && (cause.effect() == Effect.GAP || cause.effect() == Effect.NEW_SLOT)) {
                answerTo(cause).ifPresent(define -> gaps.add(new Gap(cause.from(), define)));
            }
        }
    }

    static String tableOf(Seen notice) {
        return History.PREFIX + History.rootOf(notice.json().at("/source/table").asText());
    }

    boolean excuse(Entry entry) {
        return gaps.stream()
                .anyMatch(gap -> gap.from <= entry.returnedAt()
                        && entry.beganAtLsn()
                                < gap.define.json().at("/source/lsn").asLong());
    }

    boolean include(long time) {
        return gaps.stream().anyMatch(gap -> gap.from <= time && time <= gap.define.committedAt());
    }

    private void onNotice(Seen notice, Map<String, Long> suspendedAt) {
        if (notice.op().equals("suspend")) {
            suspendedAt.putIfAbsent(notice.key(), notice.committedAt());
        } else if (notice.op().equals("define")) {
            defines.add(notice);
            Optional.ofNullable(suspendedAt.remove(notice.key())).ifPresent(from -> gaps.add(new Gap(from, notice)));
        }
    }

    /**
     * Returns the first definition whose survey surely came after the cause, or else the last one. A source's rounds follow each
     * other, so a survey is later than any earlier marker.
     */
    private Optional<Seen> answerTo(Cause cause) {
        long surelyAfter = cause.effect() == Effect.NEW_SLOT
                ? cause.to()
                : Optional.ofNullable(markers.higher(cause.to())).orElse(Long.MAX_VALUE);
        return defines.stream()
                .filter(define -> define.committedAt() > surelyAfter)
                .findFirst()
                .or(() -> defines.stream()
                        .filter(define -> define.committedAt() >= cause.from())
                        .reduce((earlier, later) -> later));
    }
}
