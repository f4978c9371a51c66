package braid.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import braid.client.Batch;
import braid.client.Reader;
import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.json.StreamFinder;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.HandOff;
import braid.model.Position;
import braid.protocol.ReadProtocol.CheckCursor;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves changes from a reader into an answer, only as fast as the socket takes them. So a slow client stops its
 * subscription's credit, and one that keeps up holds no memory.
 */
final class ResponsePump {
    /** How long a stream's status line waits for its source, which may yet refuse the cursor. */
    private static final long FIRST_WORD_MICROS = 200_000;

    private static final long HEARTBEAT_MICROS = 15_000_000;
    private static final long HELD_MICROS = 200_000;
    private static final long CHECK_MICROS = 2_000_000;
    private static final int RESUME_AFTER_MILLIS = 1_000;

    private static final int PAGE_BYTES = 4 << 20;
    private static final int CROWDED_PAGE_BYTES = 256 << 10;

    /** What a group adds to a read. */
    interface Group {
        /** Says which givers of a hand-off the group has not committed up to it. */
        CompletableFuture<List<Integer>> waitingFor(HandOff handOff);

        /** Says whether the answer may have a batch. If not, it ends before that. */
        default boolean mayTake(Batch batch) {
            return true;
        }

        /** Returns a check that must succeed before the answer may have a batch, or null if none is due. */
        default @Nullable CompletableFuture<?> checkBefore(Batch batch) {
            return null;
        }

        /** Returns the streams that a page should not be held for. */
        default List<Integer> silentStreams() {
            return List.of();
        }

        /** Offers the reader after an answer that has all that was polled from it. Returns whether the group has taken it over. */
        default boolean keep(Reader reader, Collection<ReadPosition> places) {
            return false;
        }

        /** Returns what orders the batches of several streams, or null if the group reads only one. */
        default @Nullable OldestFirst orderOf(OpenReader reader, Collection<ReadPosition> places) {
            return null;
        }

        /** Ends the answer, which has come to a place in each of its streams. */
        default void end(Answer answer, Collection<ReadPosition> places, boolean finished) throws IOException {
            answer.end(places.iterator().next(), finished);
        }
    }

    private final Site site;
    private final Loop loop;
    private final Exchange exchange;
    private final Query query;
    private final Answer answer;
    private final Reader reader;
    private final @Nullable Group group;
    private final @Nullable OldestFirst order;
    private final MemoryBudget.Share held;
    private final TreeMap<Integer, ReadPosition> places = new TreeMap<>();
    private final Map<Integer, Cursor> starts = new HashMap<>();

    /** The streams that were opened for this answer. */
    private final Set<Integer> opening;

    private boolean released;
    private boolean refused;
    private StreamFinder streams = StreamFinder.OF_BATCHES;
    private @Nullable PageEnd pageEnd;

    /** The answer takes no more. Its group may still be adding to it. */
    private boolean ended;

    /** The batch that is next, and how far it is in the answer. */
    private @Nullable Batch batch;

    /** What writes that batch, if it is outsize. */
    private @Nullable OutsizePage outsize;

    /** The answer was told to end in the midst of a change. */
    private boolean endsSoon;

    /** The page ends with an outsize batch, so its reader was closed. */
    private boolean hasLastBatch;

    /** That batch waits for a check by the group. */
    private boolean checking;

    private Position taken = Position.START;

    /** Sends what a reader gives, and closes it at the end. Only a group's worker reads several streams at once. */
    ResponsePump(Site site, Exchange exchange, Query query, Reader reader, @Nullable Group group) {
        this(site, exchange, query, OpenReader.of(reader), group);
    }

    ResponsePump(Site site, Exchange exchange, Query query, OpenReader open, @Nullable Group group) {
        this.site = site;
        this.loop = site.loop;
        this.exchange = exchange;
        this.query = query;
        this.answer = Answer.in(query, exchange);
        this.reader = open.reader();
        this.opening = open.opening();
        answer.dateBy(reader::dates);
        this.group = group;
        this.order = group == null ? null : group.orderOf(open, places.values());
        this.held = exchange.newShare(this::onEvicted);
        for (ReadPosition place : open.places()) {
            places.put(place.cursor().stream(), place.endsSnapshot() ? ReadPosition.at(place.cursor()) : place);
            starts.put(place.cursor().stream(), place.cursor());
        }
        exchange.onEnd(held::close);
        exchange.onEnd(this::dropBatch);
        exchange.onEnd(() -> {
            if (!released) {
                reader.close();
            }
        });
    }

    void start() {
        exchange.when(StreamFinder.of(exchange.client(), reader, query.untilNow()), this::begin);
    }

    /** Ends the answer where it is. It waits for no stream: a worker's coordinator reports the refusals that come too late for a page. */
    void end(boolean finished) throws IOException {
        if (hasEnded()) {
            return;
        }
        if (answer.isWithinExcerpt()) {
            endsSoon = true;
            return;
        }
        ended = true;
        boolean hasAllStreams = order == null || !order.lacksStreams();
        if (group != null && batch == null && !refused && !hasLastBatch && !isFull() && hasAllStreams) {
            released = group.keep(reader, places.values());
        }
        dropBatch();
        if (group == null) {
            answer.end(place(), finished);
        } else {
            group.end(answer, places.values(), finished && hasAllStreams);
        }
    }

    private void dropBatch() {
        batch = null;
        if (outsize != null) {
            outsize.close();
            outsize = null;
        }
    }

    private boolean hasEnded() {
        return ended || exchange.hasEnded();
    }

    private void begin(StreamFinder found) throws IOException {
        if (hasEnded()) {
            return;
        }
        streams = found;
        if (places.size() == 1) {
            exchange.headers().set("Braid-Cursor", place().cursor().toString());
        }
        exchange.after(query.patienceMicros(), this::onPatienceSpent);
        if (!query.isPage() || exchange.isHead()) {
            exchange.after(FIRST_WORD_MICROS, () -> ifWritable(answer::progress));
            exchange.onEnd(
                    loop.every(HEARTBEAT_MICROS, () -> exchange.attempt(() -> ifWritable(answer::heartbeat)))::cancel);
        } else {
            Set<Integer> awaited = new HashSet<>(opening);
            if (group != null) {
                group.silentStreams().forEach(awaited::remove);
            }
            pageEnd = new PageEnd(loop, awaited, () -> exchange.attempt(() -> onDue(false)));
            exchange.onEnd(pageEnd::cancel);
        }
        exchange.onRefusal(this::onRefusal);
        exchange.onWritable(this::pump);
        reader.onReady(() -> exchange.attempt(this::pump));
        for (ReadPosition place : List.copyOf(places.values())) {
            HandOff handOff = place.handOff();
            if (handOff != null) { // An earlier page has taken its batch.
                onHandOff(place.cursor(), handOff);
            }
        }
    }

    /** Takes about one excerpt, and leaves the next to a later task, so that readers take turns. */
    private void pump() throws IOException {
        int turnEnd = answer.unsentBytes() + JsonPageCache.BYTES;
        boolean moved = false;
        while (hasBatch()
                && (answer.isWithinExcerpt() || !awaitsCheck(requireNonNull(batch)))
                && !awaitsTurn()
                && exchange.isWritable()
                && answer.unsentBytes() < turnEnd) {
            moved |= take(requireNonNull(batch));
            if (answer.isWithinExcerpt()) {
                break;
            }
        }
        if (hasEnded()) {
            return;
        }
        if (batch == null && reader.isFinished() && !isAtHandOff()) {
            end(true);
            return;
        }
        if (batch == null && order != null && (order.isDue() || (answer.changes() > 0 && order.isExhausted()))) {
            end(false);
            return;
        }
        if (moved) {
            ifBetweenChanges(answer::progress);
            held.onProgress();
        }
        held.set(answer.unsentBytes()
                + (outsize == null ? 0 : outsize.unreservedBytes())
                + (batch == null ? heldBack() : heldWith(batch.page().weight())));
        if (batch != null && !checking && !awaitsTurn() && exchange.isWritable()) {
            exchange.resume();
        }
    }

    /**
     * While a batch waits for the socket, its stream may fill its credit and send one page more. Several streams are read
     * only for a page, which waits for no socket, so what they have sent is counted anew in each turn.
     */
    private long heldWith(long batchBytes) {
        return hasLastBatch
                ? batchBytes
                : batchBytes + Math.max(query.bufferBytes() + batchBytes, reader.bufferedBytes());
    }

    private long heldBack() {
        return order == null ? 0 : order.heldBytes();
    }

    private boolean hasBatch() {
        if (batch == null && !hasEnded()) {
            batch = order == null ? reader.poll() : order.poll();
            taken = batch == null ? taken : batch.after();
            if (batch != null && batch.page().isOutsize()) {
                onOutsize(batch);
            }
        }
        return batch != null;
    }

    /** What else a page's streams would send meanwhile could not be held. */
    private void onOutsize(Batch next) {
        outsize = new OutsizePage(
                site,
                exchange,
                next,
                OutsizePage.isLive(next, reader.dates(), loop),
                () -> exchange.attempt(this::onEvicted));
        if (query.isPage()) {
            hasLastBatch = true;
            reader.close();
        }
    }

    private boolean awaitsTurn() {
        return outsize != null && !outsize.hasItsTurn();
    }

    private boolean awaitsCheck(Batch next) {
        CompletableFuture<?> check = checking || group == null ? null : group.checkBefore(next);
        if (check != null) {
            checking = true;
            exchange.when(check, passed -> {
                checking = false;
                exchange.resume();
            });
        }
        return checking;
    }

    /** Returns whether the answer has come any further. */
    private boolean take(Batch from) throws IOException {
        if (group != null && !answer.isWithinExcerpt() && !group.mayTake(from)) {
            end(false);
            return false;
        }
        if (pageEnd != null) {
            pageEnd.onHeardOf(from.stream());
        }
        long most = query.limit() - answer.changes();
        JsonPageCache.Excerpt excerpt = outsize == null
                ? site.excerpts.of(from, taken, most, query.format(), streams)
                : outsize.next(taken, most, query.format(), streams);
        if (excerpt != null && outsize != null && outsize.isWithinExcerpt()) {
            answer.sendPart(excerpt.text());
            return true;
        }
        if (excerpt != null) {
            answer.add(excerpt);
            taken = excerpt.last().position();
        }
        if (excerpt == null || excerpt.endsPage()) {
            dropBatch();
        }
        HandOff handOff = from.handOff();
        if (handOff != null) {
            places.put(
                    from.stream(), new ReadPosition(from.cursor(), handOff, group == null ? null : handOff.givers()));
            onHandOff(from.cursor(), handOff);
            return false;
        }
        if (from.endsSnapshot()) {
            onSnapshotComplete(from);
            return false;
        }
        places.put(
                from.stream(), ReadPosition.at(excerpt == null || excerpt.endsPage() ? from.cursor() : excerpt.last()));
        if (endsSoon || (hasLastBatch && (batch == null || exchange.isStreaming()))) {
            end(false);
        } else if (isFull()) {
            end(batch == null && reader.isFinished() && !isAtHandOff());
        } else if (pageEnd != null && !query.untilNow() && answer.changes() > 0) {
            pageEnd.onBatch(reader.dates()
                    .millisOf(places.values().stream()
                            .mapToLong(place -> place.cursor().position().completeStamp())
                            .min()
                            .orElseThrow()));
        }
        return true;
    }

    /** A page ends at a snapshot's mark, so that it has either rows or changes of a stream, and can show the mark. */
    private void onSnapshotComplete(Batch mark) throws IOException {
        ReadPosition place = new ReadPosition(mark.cursor(), null, null, true);
        if (query.isPage()) {
            places.put(mark.stream(), place);
            end(reader.isFinished() && !isAtHandOff());
        } else {
            places.put(mark.stream(), ReadPosition.at(mark.cursor()));
            answer.progress(place);
        }
    }

    /**
     * An answer ends at each hand-off that it reaches. So a group can commit its arrival before it waits, and two
     * streams that give to each other cannot deadlock. Only a request that starts at the hand-off is held there.
     */
    private void onHandOff(Cursor arrival, HandOff handOff) throws IOException {
        if (group == null || requireNonNull(starts.get(arrival.stream())).compareTo(arrival) < 0) {
            if (pageEnd == null || places.size() == 1) {
                end(false);
            } else {
                setAtHandOff(arrival.stream(), true);
                pageEnd.onArrival();
            }
            return;
        }
        exchange.when(group.waitingFor(handOff), givers -> {
            if (hasEnded()) {
                return;
            }
            setAtHandOff(arrival.stream(), !givers.isEmpty());
            if (givers.isEmpty()) {
                places.put(arrival.stream(), ReadPosition.at(arrival));
                reader.pass(arrival.stream());
                if (pageEnd != null) {
                    pageEnd.onPassed(arrival.stream());
                }
                exchange.resume();
            } else {
                places.put(arrival.stream(), new ReadPosition(arrival, handOff, givers));
                exchange.after(HELD_MICROS, () -> onHandOff(arrival, handOff));
            }
        });
    }

    private void setAtHandOff(int stream, boolean waits) {
        if (order != null) {
            order.setAtHandOff(stream, waits);
        }
    }

    private void onRefusal(BraidException refusal) throws IOException {
        refused = true;
        if (answer.isWithinExcerpt()) {
            exchange.fail(refusal); // Which breaks the answer off.
        } else if (query.isPage() && answer.changes() > 0 && (places.size() == 1 || refusal.isRetryable())) {
            end(false); // The refusal passes, or the next request begins with it.
        } else if (refusal.code() == ErrorCode.CURSOR_UNSAFE && group == null) {
            onUnsafe(refusal);
        } else {
            answer.fail(refusal);
        }
    }

    /** The read may have gone on into a lost history without giving anything. Then the client's own cursor decides. */
    private void onUnsafe(BraidException refusal) throws IOException {
        if (hasEnded()) {
            return;
        }
        ended = true;
        dropBatch();
        Cursor given = requireNonNullElse(answer.lastCursor(), reader.start().get(0));
        if (given.equals(place().cursor())) {
            answer.fail(refusal);
            return;
        }
        BraidException resume = new BraidException(
                ErrorCode.UNAVAILABLE,
                "A restore or a forced recovery has overtaken this read. Resume from your last cursor.");
        CompletableFuture<BraidException> verdict = exchange.client()
                .call(new CheckCursor(reader.feed().id(), given))
                .handle((sound, failure) ->
                        failure != null && Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE) ? refusal : resume);
        exchange.when(Futures.within(loop, CHECK_MICROS, verdict, resume), answer::fail);
    }

    private void onEvicted() throws IOException {
        onRefusal(new BraidException(
                ErrorCode.OVERLOADED,
                "This node is short of memory for its readers, and this one had waited longest. Resume from your last cursor.",
                RESUME_AFTER_MILLIS));
    }

    private void onPatienceSpent() throws IOException {
        if (query.isPage() || isAtHandOff()) {
            onDue(answer.changes() == 0);
        }
    }

    private void onDue(boolean hasNothing) throws IOException {
        if (hasLastBatch && answer.changes() == 0) {
            return; // An empty page would cost the reader its place in the queue, and what has been read for it.
        }
        if (order != null && !hasLastBatch && exchange.isWritable()) {
            order.onDue(hasNothing);
        }
        if (order == null || hasLastBatch || !exchange.isWritable() || order.isDue()) {
            end(false);
        }
    }

    private boolean isAtHandOff() {
        return places.values().stream().anyMatch(place -> place.handOff() != null);
    }

    private boolean isFull() {
        int bytes = query.isPage() ? answer.unsentBytes() : 0;
        return answer.changes() >= query.limit()
                || bytes >= PAGE_BYTES
                || (bytes >= CROWDED_PAGE_BYTES && site.budget.isCrowded());
    }

    private void ifWritable(Exchange.Next<ReadPosition> send) throws IOException {
        if (exchange.isWritable()) {
            ifBetweenChanges(send);
        }
    }

    private void ifBetweenChanges(Exchange.Next<ReadPosition> send) throws IOException {
        if (!answer.isWithinExcerpt()) {
            send.take(place());
        }
    }

    private ReadPosition place() {
        return places.firstEntry().getValue();
    }
}
