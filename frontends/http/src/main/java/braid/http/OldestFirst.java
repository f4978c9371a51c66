package braid.http;

import braid.client.Batch;
import braid.client.Reader;
import braid.host.Loop;
import braid.model.Cursor;
import braid.model.Stamps;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the batches of a worker's page: a stream's changes are held back while another stream is far behind it. A checkpoint moves only as far
 * as a page has read, so a stream that is slower to open or to read would otherwise lose to the others in every page, until it expired.
 *
 * <p>Streams that are behind are asked to come up to the held changes, which an idle one does at once. If none of them answers in time, the
 * page goes on without them, and leaves them to {@link StuckStreams}.
 *
 * <p>A page that a backlog is about to fill first has a {@link QuietTurn}.
 */
final class OldestFirst {
    /** Streams that are this close take turns. */
    private static final long TOGETHER_MILLIS = 3_000;

    /** Streams whose shards are busy have come up by then, at no cost to those. */
    private static final long CLOSE_AFTER_MICROS = 20_000;

    /** Beyond this, the streams whose changes are held back are closed, but for the oldest. */
    private static final long MOST_HELD_BYTES = 2 << 20;

    /**
     * How long a page waits for streams.
     *
     * @param stuck those that it does not wait for at all
     * @param onSpent hears of those that did not answer in time, and of the stamp that they were asked to reach
     */
    record Patience(long micros, BitSet stuck, ObjLongConsumer<List<Cursor>> onSpent) {}

    private final Loop loop;
    private final Exchange exchange;
    private final Patience patience;
    private final Reader reader;
    private final Collection<ReadPosition> places;
    private final QuietTurn quietTurn;
    private final BitSet unheard = new BitSet();
    private final BitSet atHandOff = new BitSet();
    private final BitSet held = new BitSet();
    private final Map<Integer, Long> askedMillis = new HashMap<>();

    /** The oldest batch that was left in the reader by the last poll that gave nothing. */
    private @Nullable Batch oldestHeld;

    private Loop.@Nullable Timer timer;
    private long hindmostMillis;
    private boolean hindmostIsKnown;
    private boolean pollsSoon;
    private boolean closesShardsSoon;
    private boolean due;
    private long awaitsOpeningsBelow;
    private boolean lacksStreams;

    /** Whether a stream that is behind has gone on since the page was due. Then it does not hang. */
    private boolean answeredLate;

    /** The caller keeps {@code places} up to date with the batches that it takes. */
    OldestFirst(
            Loop loop,
            Exchange exchange,
            Patience patience,
            OpenReader open,
            Collection<ReadPosition> places,
            long limit) {
        this.loop = loop;
        this.exchange = exchange;
        this.patience = patience;
        this.reader = open.reader();
        this.places = places;
        this.quietTurn = new QuietTurn(limit, open.places().size());
        open.opening().forEach(unheard::set);
        exchange.onEnd(this::stopWaiting);
    }

    /** Returns the next batch that the page may have, if one has come. */
    @Nullable
    Batch poll() {
        Batch next = quietTurn.isOn() ? null : pollOldest();
        if (next == null && quietTurn.isOn()) {
            BitSet toCome = (BitSet) unheard.clone();
            next = reader.pollIf(batch -> {
                toCome.clear(batch.stream());
                return quietTurn.admits(batch);
            });
            if (next == null && movable().noneMatch(at -> toCome.get(at.stream()))) {
                quietTurn.end();
                next = pollOldest();
            }
        }
        if (next != null) {
            quietTurn.onTaken(next);
            unheard.clear(next.stream());
        }
        return next;
    }

    private @Nullable Batch pollOldest() {
        Batch heldBefore = oldestHeld;
        oldestHeld = null;
        held.clear();
        hindmostIsKnown = false;
        pollsSoon = false;
        Batch next = reader.pollIf(this::admits);
        if (quietTurn.isOn()) {
            stopWaiting();
            exchange.after(QuietTurn.WAIT_MICROS, this::endQuietTurn);
            return next;
        }
        if (next == null) {
            await();
            return null;
        }
        oldestHeld = heldBefore;
        if (heldBefore == null || isFarBehind(startMillis(next), heldBefore)) {
            if (!due || unheard.get(next.stream())) {
                stopWaiting(); // The patience begins anew.
            } else {
                answeredLate = heldBefore != null;
            }
        }
        return next;
    }

    /** A stream that waits at a hand-off cannot go on, so it holds back no others. */
    void setAtHandOff(int stream, boolean waits) {
        if (waits && !atHandOff.get(stream) && !pollsSoon) {
            pollsSoon = true;
            exchange.resume();
        }
        atHandOff.set(stream, waits);
    }

    /** Returns whether each stream of a reader until now is read to its end, or waits at a hand-off. */
    boolean isExhausted() {
        return places.stream()
                .map(ReadPosition::cursor)
                .allMatch(at -> atHandOff.get(at.stream()) || at.position().completeStamp() >= reader.lastStamp());
    }

    long heldBytes() {
        return oldestHeld == null ? 0 : reader.bufferedBytes();
    }

    /** Returns whether streams were taken out of the reader, so that its end is not theirs. */
    boolean lacksStreams() {
        return lacksStreams;
    }

    /**
     * Hears that the page's time is up. It still waits for streams that are far behind. If it has nothing, it waits for all that are opening, or
     * a short wait would starve some.
     */
    void onDue(boolean hasNothing) {
        due = true;
        awaitsOpeningsBelow = hasNothing
                ? Long.MAX_VALUE
                : places.stream()
                                .mapToLong(place -> millis(place.cursor()))
                                .max()
                                .orElse(0)
                        - TOGETHER_MILLIS;
        await();
    }

    /** Returns whether the page should go now. */
    boolean isDue() {
        return due && timer == null && !quietTurn.isOn();
    }

    private boolean admits(Batch batch) {
        if (batch.page().changes() == 0) {
            return true;
        }
        if (!hindmostIsKnown) {
            hindmostMillis = movable().mapToLong(OldestFirst::millis).min().orElse(Long.MAX_VALUE);
            hindmostIsKnown = true;
        }
        if (!isFarBehind(hindmostMillis, batch)) {
            return !quietTurn.holdsBack(batch);
        }
        held.set(batch.stream());
        if (oldestHeld == null || batch.after().isBefore(oldestHeld.after())) {
            oldestHeld = batch;
        }
        return false;
    }

    private void endQuietTurn() {
        if (quietTurn.isOn()) {
            quietTurn.end();
            exchange.resume();
        }
    }

    private void await() {
        List<Cursor> awaited = awaited();
        if (awaited.isEmpty()) {
            stopWaiting();
        } else if (timer == null) {
            timer = loop.schedule(patience.micros, () -> exchange.attempt(this::giveUp));
        }
        if (oldestHeld == null) {
            return;
        }
        long stamp = awaitedStamp();
        for (Cursor at : awaited) {
            if (isFarBehind(askedMillis.getOrDefault(at.stream(), 0L), oldestHeld)) {
                askedMillis.put(at.stream(), Stamps.toMillis(stamp));
                reader.askForProgress(at.stream(), stamp);
                closeShardsSoon();
            }
        }
        held.clear(oldestHeld.stream());
        if (!held.isEmpty() && heldBytes() > MOST_HELD_BYTES) {
            lacksStreams = true;
            patience.stuck.or(held);
            held.stream().forEach(reader::remove);
        }
    }

    /** An idle shard's stamps stand still. Locating the end of some streams brings all their shards up to the foremost. */
    private void closeShardsSoon() {
        if (closesShardsSoon) {
            return;
        }
        closesShardsSoon = true;
        exchange.after(CLOSE_AFTER_MICROS, () -> {
            closesShardsSoon = false;
            if (oldestHeld != null) {
                List<Integer> streams = Stream.concat(
                                awaited().stream().map(Cursor::stream), Stream.of(oldestHeld.stream()))
                        .toList();
                var unused = exchange.client().call(new Locate(reader.feed().id(), streams, Edge.LATEST));
            }
        });
    }

    private List<Cursor> awaited() {
        Batch first = oldestHeld;
        if (first != null) {
            return movable().filter(at -> isFarBehind(millis(at), first)).toList();
        }
        return due
                ? movable()
                        .filter(at -> unheard.get(at.stream()) && millis(at) < awaitsOpeningsBelow)
                        .toList()
                : List.of();
    }

    /** Returns a stamp that a shard has given out. A checkpoint would not do, since it may lie in the future. */
    private long awaitedStamp() {
        return oldestHeld == null ? Stamps.NONE : oldestHeld.cursor().position().stamp();
    }

    private void giveUp() {
        timer = null;
        List<Cursor> awaited = awaited();
        awaited.forEach(at -> patience.stuck.set(at.stream()));
        if (!awaited.isEmpty() && !answeredLate) {
            patience.onSpent.accept(awaited, awaitedStamp());
        }
        exchange.resume();
    }

    private void stopWaiting() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private Stream<Cursor> movable() {
        return places.stream()
                .map(ReadPosition::cursor)
                .filter(at -> !patience.stuck.get(at.stream()) && !atHandOff.get(at.stream()));
    }

    private static boolean isFarBehind(long millis, Batch batch) {
        return millis < startMillis(batch) - TOGETHER_MILLIS;
    }

    private static long startMillis(Batch batch) {
        return Stamps.toMillis(batch.after().stamp());
    }

    private static long millis(Cursor at) {
        return Stamps.toMillis(at.position().stamp());
    }
}
