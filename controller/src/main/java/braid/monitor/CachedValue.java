package braid.monitor;

import braid.host.Loop;
import braid.link.RequestBoundary;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is costly to gather. It is gathered on demand, once at a time, for all who ask. */
final class CachedValue<T> {
    /** A value that is older than wanted by this much is no better than none. */
    private static final long STALE_MICROS = 60_000_000;

    private record Dated<T>(T value, long since) {}

    private final Loop loop;
    private final Supplier<CompletableFuture<T>> gather;
    private @Nullable Dated<CompletableFuture<T>> latest;
    private @Nullable Dated<T> known;

    CachedValue(Loop loop, Supplier<CompletableFuture<T>> gather) {
        this.loop = loop;
        this.gather = gather;
    }

    /** Returns the outcome of a gathering that is under way or began within this time, or else starts one. */
    CompletableFuture<T> within(long maxAgeMicros) {
        return gathering(maxAgeMicros).value;
    }

    /** Does the same, but makes do with the last value if the gathering fails or has taken longer than this. */
    CompletableFuture<Optional<T>> withinOrLast(long maxAgeMicros, long patienceMicros) {
        Dated<CompletableFuture<T>> gathering = gathering(maxAgeMicros);
        CompletableFuture<Optional<T>> result = new CompletableFuture<>();
        Runnable makeDo = () -> result.complete(Optional.ofNullable(known)
                .filter(last -> loop.nowMicros() - last.since < maxAgeMicros + STALE_MICROS)
                .map(Dated::value));
        RequestBoundary.<T>run(
                loop, gathering::value, value -> result.complete(Optional.of(value)), no -> makeDo.run());
        if (!result.isDone()) {
            loop.schedule(Math.max(0, gathering.since + patienceMicros - loop.nowMicros()), makeDo);
        }
        return result;
    }

    private Dated<CompletableFuture<T>> gathering(long maxAgeMicros) {
        long now = loop.nowMicros();
        if (latest == null || (latest.value.isDone() && now - latest.since >= maxAgeMicros)) {
            CompletableFuture<T> outcome = gather.get().thenApply(value -> {
                known = new Dated<>(value, loop.nowMicros()); // By its start, a slow one would be stale at once.
                return value;
            });
            latest = new Dated<>(outcome, now);
        }
        return latest;
    }
}
