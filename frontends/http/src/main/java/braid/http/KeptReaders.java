package braid.http;

import braid.client.BraidClient;
import braid.client.Reader;
import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.Position;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.Synced;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the readers of a loop's workers open from one page to the next. Opening hundreds of streams takes longer than a page is held, so each
 * page would have only some of them, and throw away the work on the rest.
 *
 * <p>This only saves time. A reader is used again only if each of its streams stands exactly at the checkpoint from which a new one would start.
 */
final class KeptReaders {
    private static final long KEEP_MICROS = 2_000_000;
    private static final long WEIGH_MICROS = 20_000;

    /** A reader that has gathered more than this is closed. */
    private static final long MOST_BYTES = 1 << 20;

    /** A reader has the rights of its client's token. */
    record Key(BraidClient client, String group, String feed, long member) {}

    private record Kept(
            Reader reader,
            List<ReadPosition> places,
            Synced synced,
            long erasures,
            MemoryBudget.Share held,
            long until,
            Loop.Timer timer) {}

    private final Loop loop;
    private final Function<Runnable, MemoryBudget.Share> shares;
    private final ToLongFunction<Feed> erasuresOf;
    private final Map<Key, Kept> byWorker = new LinkedHashMap<>();
    private int streams;

    KeptReaders(Loop loop, Function<Runnable, MemoryBudget.Share> shares, ToLongFunction<Feed> erasuresOf) {
        this.erasuresOf = erasuresOf;
        this.loop = loop;
        this.shares = shares;
    }

    /** Takes over a reader that has given nothing beyond these places, and has read nothing before its feed had so many erasures. */
    void keep(Key key, Reader reader, Collection<ReadPosition> places, Synced synced, long erasures) {
        close(key);
        reader.onReady(() -> {});
        streams += places.size();
        byWorker.put(
                key,
                new Kept(
                        reader,
                        List.copyOf(places),
                        synced,
                        erasures,
                        shares.apply(() -> close(key)),
                        loop.nowMicros() + KEEP_MICROS,
                        loop.every(WEIGH_MICROS, () -> weigh(key))));
    }

    /** Returns the worker's reader, with any further streams added, or null if it has none that stands at these checkpoints. */
    @Nullable
    OpenReader resume(Key key, List<Cursor> checkpoints, Synced synced) {
        Kept kept = remove(key);
        if (kept == null) {
            return null;
        }
        Reader reader = kept.reader;
        if (!fits(kept, checkpoints, synced) || kept.erasures != erasuresOf.applyAsLong(reader.feed())) {
            reader.close();
            return null;
        }
        Set<Integer> open =
                kept.places.stream().map(place -> place.cursor().stream()).collect(Collectors.toSet());
        List<Cursor> gained =
                checkpoints.stream().filter(at -> !open.contains(at.stream())).toList();
        reader.addAll(gained);
        return OpenReader.of(reader, kept.places, gained);
    }

    /** Closes the oldest readers until the rest have at most so many streams. */
    void shrinkTo(int most) {
        while (streams > most && !byWorker.isEmpty()) {
            close(byWorker.keySet().iterator().next());
        }
    }

    void close(Key key) {
        Kept kept = remove(key);
        if (kept != null) {
            kept.reader.close();
        }
    }

    private static boolean fits(Kept kept, List<Cursor> checkpoints, Synced now) {
        Map<Integer, Position> wanted =
                checkpoints.stream().collect(Collectors.toMap(Cursor::stream, Cursor::position));
        Map<Integer, Long> epochs = now.grants().stream().collect(Collectors.toMap(Grant::stream, Grant::epoch));
        return kept.synced.recoveries() == now.recoveries()
                && kept.synced.logEnd().epoch() == now.logEnd().epoch()
                && kept.synced.grants().stream()
                        .allMatch(grant -> epochs.getOrDefault(grant.stream(), -1L) == grant.epoch())
                && kept.places.stream()
                        .map(ReadPosition::cursor)
                        .allMatch(at -> at.position().equals(wanted.get(at.stream())));
    }

    private void weigh(Key key) {
        Kept kept = byWorker.get(key);
        if (kept == null) {
            return;
        }
        long bytes = kept.reader.bufferedBytes();
        if (bytes > MOST_BYTES || loop.nowMicros() >= kept.until) {
            close(key);
        } else {
            kept.held.set(bytes);
        }
    }

    private @Nullable Kept remove(Key key) {
        Kept kept = byWorker.remove(key);
        if (kept != null) {
            streams -= kept.places.size();
            kept.timer.cancel();
            kept.held.close();
        }
        return kept;
    }
}
