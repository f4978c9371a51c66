package braid.retention;

import static java.util.Objects.requireNonNull;

import braid.history.History;
import braid.history.StoredFile;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's record of when the other shards closed the ends of its files. None of their changes up to such an end is younger than
 * that moment, whatever the clocks showed. So a file's age counts from then, and holds for those changes too.
 *
 * @param through the last end that is on record
 * @param usualMillis the longest that a closing has taken, but for the exceptions
 * @param exceptions in order, where not every shard closed an end within {@link #PROMPT_MILLIS}
 */
record ClosedEnds(long through, long usualMillis, List<Late> exceptions) {
    static final long PROMPT_MILLIS = 500;
    static final ClosedEnds NONE = new ClosedEnds(0, 0, List.of());

    private static final String KEY = "closed-ends";
    private static final int MAX_EXCEPTIONS = 64;

    /** The files between two stamps were closed so long after the last of them ended, by all shards but the silent ones. */
    record Late(long after, long through, long millis, List<Integer> silent) {
        Late joining(Late next) {
            return new Late(
                    after,
                    next.through,
                    next.millis,
                    Stream.concat(silent.stream(), next.silent.stream())
                            .distinct()
                            .toList());
        }
    }

    static boolean isKeptBy(Shard shard) {
        return shard.registers().get(KEY) != null;
    }

    static ClosedEnds of(Shard shard) {
        Registers.Register register = shard.registers().get(KEY);
        return register == null ? NONE : Records.decode(ClosedEnds.class, requireNonNull(register.value()));
    }

    CompletableFuture<Long> saveIn(Shard shard) {
        return shard.update(List.of(new Registers.Put(KEY, Registers.Put.ANY, Records.encode(ClosedEnds.class, this))));
    }

    /** Adds the files up to an end. The two exceptions that lie closest together make room for a new one. */
    ClosedEnds with(Late late) {
        List<Late> all = new ArrayList<>(exceptions);
        all.add(late);
        if (all.size() > MAX_EXCEPTIONS) {
            int first = IntStream.range(0, all.size() - 1)
                    .boxed()
                    .min(Comparator.comparingLong(i -> all.get(i + 1).through - all.get(i).after))
                    .orElseThrow();
            Late second = all.remove(first + 1);
            all.set(first, all.get(first).joining(second));
        }
        return new ClosedEnds(late.through, usualMillis, all);
    }

    /** Drops the exceptions for trimmed files, but not the silent shards of an end that can still be named as past retention. */
    ClosedEnds without(long trimmed, long lapsed) {
        return new ClosedEnds(
                through,
                usualMillis,
                exceptions.stream()
                        .filter(late -> late.through > trimmed || (late.through >= lapsed && !late.silent.isEmpty()))
                        .toList());
    }

    /** Returns the shards that may have younger changes below the end of a file. */
    List<Integer> silentAt(long end) {
        Late late = exceptionAt(end);
        return late == null ? List.of() : late.silent;
    }

    /** Returns the end of the last file that was closed so long ago, or 0. One that is not on record counts from its ending. */
    long olderThan(long millis, long graceMillis, History history) {
        long old = 0;
        for (StoredFile file : history.endedFiles()) {
            Late late = exceptionAt(file.end());
            if (!file.isEnded() || (late != null && file.end() < late.through)) {
                continue;
            }
            long wait = late == null ? Math.max(usualMillis, graceMillis) : late.millis + graceMillis;
            if (history.clock().millis() - file.endedAtMillis() < millis + wait) {
                break;
            }
            old = file.end();
        }
        return old;
    }

    private @Nullable Late exceptionAt(long end) {
        for (Late late : exceptions) {
            if (late.after < end && end <= late.through) {
                return late;
            }
        }
        return null;
    }
}
