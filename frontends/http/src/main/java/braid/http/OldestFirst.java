package braid.http;

import braid.client.Batch;
import braid.client.Reader;
import braid.host.Loop;
import braid.model.Cursor;
import braid.model.Stamps;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the batches of a worker's page: a stream's changes are held back while another stream is far behind it. A checkpoint moves only as far
 * as a page has read, so a stream that is slower to open or to read would otherwise lose to the others in every page, until it expired.
 *
 * <p>Streams that are behind are asked to come up to the held changes, which an idle one does at once.
 */
final class OldestFirst {
    /** Streams that are this close take turns. */
    private static final long TOGETHER_MILLIS = 3_000;

    /** If none of the streams that are behind answers for this long, the page goes on without them. */
    private static final long PATIENCE_MICROS = 1_000_000;

    private final Site site;
    private final Exchange exchange;
    private final long worker;
    private final Reader reader;
    private final Collection<ReadPosition> places;

    /** These two kinds of streams cannot go on, so they hold back no others. */
    private final BitSet stuck;

    private final BitSet atHandOff = new BitSet();

    /** The oldest batch that the last poll left in the reader. */
    private @Nullable Batch heldBack;

    private Loop.@Nullable Timer patience;
    private long hindmostMillis;
    private boolean hindmostIsKnown;
    private boolean pollsSoon;
    private boolean due;

    /** Whether a stream that is behind has answered since the page was due. Then it is only slow, and the next page waits for it again. */
    private boolean answeredLate;

    /** The caller keeps {@code places} up to date with the batches that it takes. */
    OldestFirst(
            Site site, Exchange exchange, long worker, List<Integer> silent, Reader reader, Collection<ReadPosition> places) {
        this.site = site;
        this.exchange = exchange;
        this.worker = worker;
        this.reader = reader;
        this.places = places;
        this.stuck = site.stuckStreams.of(worker);
        silent.forEach(stuck::set);
        exchange.onEnd(this::stopWaiting);
    }

    /** Returns the next batch that the page may have, if one has come. */
    @Nullable
    Batch poll() {
        Batch heldBefore = heldBack;
        heldBack = null;
        hindmostIsKnown = false;
        pollsSoon = false;
        Batch next = reader.pollIf(this::admits);
        if (next != null) {
            heldBack = heldBefore;
            if (heldBefore != null && isFarBehind(startMillis(next), heldBefore)) {
                answeredLate = due;
                if (!due) {
                    stopWaiting(); // The patience begins anew.
                }
            }
        } else if (heldBack != null) {
            awaitStreamsBehind(heldBack);
        } else {
            stopWaiting();
        }
        return next;
    }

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

    /** Hears that the request's wait is over. Changes that are held back still get into the page, or a short wait would starve them. */
    void onDue() {
        due = true;
    }

    /** Returns whether the page should go now, after a poll that gave nothing. */
    boolean isDue() {
        return due && heldBack == null;
    }

    private boolean admits(Batch batch) {
        if (batch.isEmpty()) {
            return true;
        }
        if (!hindmostIsKnown) {
            hindmostMillis = movable().mapToLong(OldestFirst::millis).min().orElse(Long.MAX_VALUE);
            hindmostIsKnown = true;
        }
        boolean holds = isFarBehind(hindmostMillis, batch);
        if (holds && (heldBack == null || batch.after().isBefore(heldBack.after()))) {
            heldBack = batch;
        }
        return !holds;
    }

    /** The stamp is one that a shard has closed. A checkpoint would not do, since it may lie in the future. */
    private void awaitStreamsBehind(Batch held) {
        long stamp = held.cursor().position().stamp();
        streamsBehind(held).forEach(stream -> reader.askForProgress(stream, stamp));
        if (patience == null) {
            patience = site.loop.schedule(PATIENCE_MICROS, () -> exchange.attempt(this::giveUp));
        }
    }

    private void giveUp() {
        patience = null;
        if (heldBack != null) {
            for (int stream : streamsBehind(heldBack)) {
                stuck.set(stream);
                if (!answeredLate) {
                    site.stuckStreams.add(worker, stream);
                }
            }
        }
        if (due) {
            places.forEach(place -> stuck.set(place.cursor().stream()));
        }
        exchange.resume();
    }

    private void stopWaiting() {
        if (patience != null) {
            patience.cancel();
            patience = null;
        }
    }

    private List<Integer> streamsBehind(Batch held) {
        return movable().filter(at -> isFarBehind(millis(at), held)).map(Cursor::stream).toList();
    }

    private Stream<Cursor> movable() {
        return places.stream().map(ReadPosition::cursor).filter(at -> !stuck.get(at.stream()) && !atHandOff.get(at.stream()));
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
