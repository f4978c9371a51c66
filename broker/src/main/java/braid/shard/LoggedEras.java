package braid.shard;

import braid.raft.Entry;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where the dated eras begin in a shard's log. Replicated state.
 *
 * @param earlier oldest first. Releases up to 0.6.1 kept only the last.
 */
record LoggedEras(List<EraStart> earlier, EraStart last) {
    static final LoggedEras NONE = new LoggedEras(List.of(), EraStart.NONE);

    LoggedEras after(Entry entry) {
        EraStart next = last.after(entry);
        if (next.era() != last.era() && last.era() != 0) {
            return new LoggedEras(
                    Stream.concat(earlier.stream(), Stream.of(last)).toList(), next);
        }
        return next.equals(last) ? this : new LoggedEras(earlier, next);
    }

    /** Returns the stamp with which the eras after one begin, or {@link Long#MAX_VALUE}. */
    long startAfter(long era) {
        return Stream.concat(earlier.stream(), Stream.of(last))
                .filter(start -> start.era() > era && start.era() != 0)
                .mapToLong(EraStart::stamp)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
