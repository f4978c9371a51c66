package braid.merge;

import braid.model.BraidException;
import braid.model.ChangeDates;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Lineage;
import braid.model.Piece;
import braid.model.Position;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.peer.IncomingSubscription;
import braid.peer.IncomingSubscriptions;
import braid.peer.NodeContext;
import braid.protocol.ReadProtocol.Allow;
import braid.shard.ShardProtocol.News;
import braid.shard.ShardProtocol.OpenWatch;
import braid.shard.ShardProtocol.Raise;
import braid.shard.StepFunction;
import braid.wire.Message;
import java.util.ArrayDeque;
import java.util.List;

/** What one shard gives to a merger: its pieces, and how far they are complete. */
final class ShardSubscription extends IncomingSubscription {
    private final Merger merger;
    private final OpenWatch interest;

    /** Partitions that follow others of their table in this shard, with other shards' between. */
    private final long[] seams;

    private final ArrayDeque<Piece> pieces = new ArrayDeque<>(1);
    private final StepFunction epochs = new StepFunction(List.of());
    private Position position;
    private long raised = Stamps.NONE;
    private boolean answered;
    /** The weight of the entry that the shard holds back after {@link #position}, until there is room for it. */
    private int heldBack;

    private long allowed = Stamps.NONE;
    private List<Dates.Shift> shifts = List.of();

    /**
     * Makes a shard subscription for a watch like {@code interest}, whose credit is the most that the shard
     * subscription holds.
     */
    ShardSubscription(IncomingSubscriptions incomingSubscriptions, Merger merger, OpenWatch interest, long[] seams) {
        super(incomingSubscriptions, interest.shard(), interest.credit());
        this.merger = merger;
        this.interest = interest;
        this.seams = seams;
        this.position = interest.after();
    }

    boolean hasAnswered() {
        return answered;
    }

    /** Returns the stamp up to which nothing more will arrive. */
    long through() {
        return position.completeStamp();
    }

    /** Returns the shard's leader epochs from the shard subscription's start on, as far as it has come. */
    StepFunction epochs() {
        return epochs;
    }

    /** Returns the shifts that date those of the changes that have come whose stamps are in a range. */
    ChangeDates.OfShard datesOf(ShardRange slots, long first, long last) {
        return new ChangeDates.OfShard(interest.shard(), last, Dates.between(shifts, first - 1, last), slots);
    }

    /** Returns the stamp of the last piece that waits here or in the shard, or {@link Stamps#NONE}. */
    long lastHeld() {
        if (heldBack > 0 || allowed > through()) {
            return through() + 1;
        }
        return pieces.isEmpty() ? Stamps.NONE : pieces.getLast().stamp();
    }

    /**
     * Asks the shard to close a stamp at which something waits, and to say so. It asks again only after the answer.
     * Pieces that wait here are no reason to hold back: a wide merger would then gain only one tick in a round of asking.
     *
     * @return whether it asked
     */
    boolean askToClose(long stamp) {
        if (stamp <= through() || raised > through()) {
            return false;
        }
        raised = stamp;
        await(stamp);
        send(new Raise(interest.shard(), stamp));
        return true;
    }

    /** Returns the weight of the entry right after {@link #through()} if it waits for room, or 0. */
    int heldBack() {
        return heldBack;
    }

    /** Asks for the entry that is held back. */
    void allow() {
        heldBack = 0;
        allowed = through() + 1;
        send(new Allow(id(), allowed));
    }

    void drainTo(List<Piece> into, long stamp) {
        int weight = 0;
        while (!pieces.isEmpty() && pieces.getFirst().stamp() <= stamp) {
            weight += News.weightOf(pieces.getFirst());
            addDivided(pieces.removeFirst(), into);
        }
        release(weight);
    }

    /** Pieces are merged by sorting, so none may reach across a seam. */
    private void addDivided(Piece piece, List<Piece> into) {
        for (long seam : seams) {
            if (piece.partition() < seam && seam <= piece.end().partition()) {
                into.add(piece.select(run -> run.partition() < seam));
                into.add(piece.select(run -> run.partition() >= seam));
                return;
            }
        }
        into.add(piece);
    }

    void onNews(News news) {
        received(news.weight());
        if (!news.epochs().isEmpty()) {
            StepFunction.Step first = news.epochs().get(0);
            if (first.after() < position.stamp()
                    && Lineage.conflict((int) first.value(), (int)
                            epochs.at(position.stamp()).value())) {
                // Whether that concerns a reader depends on its own cursor, with which it will come back.
                merger.onSubscriptionFailed(new BraidException(
                        ErrorCode.UNAVAILABLE, "The log of shard " + interest.shard() + " was replaced."));
                return;
            }
            news.epochs().forEach(epochs::add);
        }
        answered = true;
        shifts = news.dates() == null ? shifts : news.dates().shifts();
        pieces.addAll(news.pieces());
        if (news.through() > through()) {
            position = Position.endOf(news.through());
        }
        heldBack = allowed > through() ? 0 : news.heldBack();
        merger.onNews(news);
    }

    @Override
    protected Message subscription(int id, int credit) {
        return new OpenWatch(
                id,
                interest.shard(),
                interest.partitions(),
                interest.prefixes(),
                position,
                interest.earliestAt(),
                interest.recoveries(),
                credit,
                interest.fencing(),
                interest.stretch());
    }

    @Override
    protected int firstChoice(NodeContext context, List<Integer> replicas) {
        return Math.max(0, replicas.indexOf(context.self()));
    }

    @Override
    protected void onAttached() {
        if (allowed > through()) {
            send(new Allow(id(), allowed));
        }
        if (raised > through()) {
            send(new Raise(interest.shard(), raised));
        }
    }

    @Override
    protected void onFailed(BraidException reason) {
        merger.onSubscriptionFailed(reason);
    }
}
