package braid.shard;

import braid.host.Loop;
import braid.link.Futures;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.partition.Registration;
import braid.partition.Slice;
import braid.peer.OutgoingSubscription;
import braid.shard.ShardProtocol.Fencing;
import braid.shard.ShardProtocol.News;
import braid.shard.ShardProtocol.OpenWatch;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * One merger's interest in one replica. It registers its partitions once and sleeps until one of them is ready, or
 * until the merger waits for the shard to close.
 */
final class MergerSubscription extends OutgoingSubscription {
    private static final int MIN_READ_BYTES = 32 << 10;
    private static final int MAX_READ_BYTES = 512 << 10;

    /** An entry may overdraw the credit only if it is no larger than this, or if the merger has made room for it. */
    private static final int SMALL_ENTRY_BYTES = 64 << 10;

    /** A reader this near the end of the log counts as live. */
    private static final long LIVE_STAMPS = Stamps.ofMillis(1_500);

    private final Shard shard;
    private final Loop loop;
    private final HistoryPace pace;
    private final LongAdder visits;
    private final OpenWatch request;
    private final KeyFilter filter;
    private @Nullable Registration registration;
    private Position position;

    /** The partitions to read, or null until {@link SuccessorStarts} has said. */
    private @Nullable PartitionSet toRead;

    private long fence = Fences.NO_LIMIT;
    /** The {@linkplain MergerSubscriptions#registerChanges state of the registers} in which the fence was found. */
    private long fenceFoundIn = -1;

    /** What was trimmed up to this stamp is known not to be the view's. */
    private long nothingThrough = Stamps.NONE;
    /** Whether a watched partition may have changed after {@link #position}. */
    private boolean ready = true;

    private @Nullable Dates sentDates;
    private boolean reading;
    private boolean answered;
    /** The stamp of the last entry that was held back. */
    private long heldBackAt = Stamps.NONE;
    /** A merger that is short of memory gives little credit, and no overdraft may be larger than that. */
    private long mostCredit = 1;

    MergerSubscription(Shard shard, Loop loop, HistoryPace pace, LongAdder visits, Link link, OpenWatch request) {
        super(link, request.id(), request.credit());
        this.shard = shard;
        this.loop = loop;
        this.pace = pace;
        this.visits = visits;
        this.request = request;
        this.filter = new KeyFilter(request.prefixes());
        this.position = request.after();
    }

    /** Registers before the first look, so that no change can fall in between. */
    void start() {
        registration = shard.logs().register(request.partitions(), this::wake);
        shard.watches().add(this);
        pump();
    }

    private void wake() {
        if (!ready) {
            ready = true;
            shard.watches().pumpAfterNextEntry(this);
        }
    }

    /** Looks for the fence only when it is needed, so that a change of the registers costs an idle watch nothing. */
    private long fence() {
        Fencing fencing = request.fencing();
        if (fencing != null && fenceFoundIn != shard.watches().registerChanges()) {
            fenceFoundIn = shard.watches().registerChanges();
            fence = Fences.limit(shard.registers(), fencing);
        }
        return fence;
    }

    @Override
    protected void pump() {
        visits.increment();
        if (request.recoveries() < shard.watches().recoveries()) {
            // Its readers may have seen lost changes of any shard, and their cursors have not been checked for that.
            end(new BraidException(ErrorCode.UNAVAILABLE, "The stream's node has not heard of a forced recovery yet."));
            return;
        }
        while (!reading && heldBackAt <= allowed() && canSend()) {
            long limit = limit();
            if (limit <= position.completeStamp()) {
                if (!answered) {
                    report(position.completeStamp(), List.of(), 0);
                }
                if (ready || awaited() > position.completeStamp()) {
                    shard.watches().pumpAfterNextEntry(this);
                }
                return;
            }
            if (ready) {
                read(limit);
            } else if (awaited() > position.completeStamp()) {
                report(limit, List.of(), 0);
            } else {
                return;
            }
        }
    }

    void heartbeat() {
        visits.increment();
        if (!ready && !reading && canSend() && limit() > position.completeStamp()) {
            report(limit(), List.of(), 0);
        }
    }

    @Override
    protected void onClosed() {
        if (registration != null) {
            registration.cancel();
            shard.watches().remove(this);
        }
    }

    /** Where the log began for a reader from the earliest change is not settled until the stamp of its start is closed. */
    private long limit() {
        boolean settled = request.earliestAt() <= shard.closedStamp()
                || request.partitions().isEmpty();
        return settled && shard.span().isSettled()
                ? Math.min(
                        Math.min(shard.closedStamp(), shard.span().end()),
                        Math.min(fence(), request.stretch().end()))
                : Stamps.NONE - 1;
    }

    private void read(long limit) {
        reading = true;
        if (toRead == null && !SuccessorStarts.bearOn(shard, request)) {
            toRead = request.partitions();
        }
        if (toRead != null) {
            read(toRead, limit);
        } else {
            Futures.whenDone(
                    loop,
                    shard.watches().partitionsToRead(request),
                    partitions -> {
                        toRead = partitions;
                        goOnLater();
                    },
                    this::end);
        }
    }

    private void read(PartitionSet partitions, long limit) {
        ready = limit < shard.closedStamp();
        mostCredit = Math.max(mostCredit, credit());
        int maxBytes = (int) Math.max(Math.min(MIN_READ_BYTES, mostCredit), Math.min(MAX_READ_BYTES, credit()));
        TableStamps starts = shard.startsAt(request.earliestAt(), partitions);
        long start = Math.max(nothingThrough, starts.lowestIn(partitions));
        Position after = position.completeStamp() < start ? Position.endOf(start) : position;
        CompletableFuture<Slice> result = shard.logs().readFrom(starts, partitions, after, limit, maxBytes);
        boolean fromMemory = result.isDone();
        boolean live = shard.closedStamp() - position.stamp() < LIVE_STAMPS;
        Futures.whenDone(
                loop,
                result,
                whole -> {
                    Slice wanted = new Slice(filter.apply(whole.pieces()), whole.through());
                    List<Piece> large = largeEntryOf(wanted);
                    int heldBack = News.weightOf(large);
                    long through =
                            large.isEmpty() ? whole.through() : large.get(0).stamp() - 1;
                    Slice slice = wanted.upTo(through);
                    if (fromMemory) {
                        passOn(slice, limit, heldBack);
                        if (slice.through() < limit) {
                            goOnLater();
                        }
                    } else {
                        pace.admit(whole.upTo(through).pieces(), live, () -> {
                            passOn(slice, limit, heldBack);
                            pump();
                            return isOpen();
                        });
                    }
                },
                refusal -> onRefused(refusal, after));
    }

    private void onRefused(BraidException refusal, Position after) {
        long spared = refusal.code() == ErrorCode.CURSOR_EXPIRED
                ? TrimNote.nothingThrough(shard, request, after)
                : Stamps.NONE;
        if (spared > after.completeStamp()) {
            nothingThrough = spared;
            ready = true;
            goOnLater();
        } else {
            end(refusal);
        }
    }

    /** Returns the pieces of the slice's last stamp if they must wait. The earlier ones are within the credit. */
    private List<Piece> largeEntryOf(Slice slice) {
        List<Piece> last = slice.lastEntry();
        boolean fits = News.weightOf(last) <= Math.max(Math.min(SMALL_ENTRY_BYTES, mostCredit), credit());
        return fits || last.get(0).stamp() <= allowed() ? List.of() : last;
    }

    /** Lets other work go between two reads. Credit does not bound them, since what is left out costs none. */
    private void goOnLater() {
        reading = true;
        loop.execute(() -> {
            reading = false;
            pump();
        });
    }

    private void passOn(Slice slice, long limit, int heldBack) {
        reading = false;
        heldBackAt = heldBack > 0 ? slice.through() + 1 : heldBackAt;
        ready |= slice.through() < limit;
        if (isOpen()) {
            report(slice.through(), slice.pieces(), heldBack);
        }
    }

    private void report(long through, List<Piece> pieces, int heldBack) {
        answered = true;
        List<StepFunction.Step> epochs = limit() < position.stamp()
                ? List.of()
                : shard.marks().epochs.between(position.stamp(), Math.max(through, position.stamp()));
        if (through > position.completeStamp()) {
            position = Position.endOf(through);
        }
        // A replica that is behind the watch must not replace the newer dates that another has sent.
        Dates dates = shard.closedStamp() < position.completeStamp() ? sentDates : shard.dates();
        News news = new News(id(), through, pieces, epochs, heldBack, Objects.equals(dates, sentDates) ? null : dates);
        sentDates = dates;
        send(news, news.weight());
    }
}
