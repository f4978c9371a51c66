package braid.shard.session;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.session.WriterNameProtocol.Bid;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has rivals wait while an opening settles a name, or while many bid for it. An opening takes several rounds, in which they would outbid
 * each other for ever.
 */
final class OpeningTurns {
    /** The opening may have been given up. */
    private static final long TURN_MICROS = 3_000_000;

    private static final long FORGET_MICROS = 60_000_000;
    private static final int RETRY_MILLIS = 50;

    /** Once bids have kept coming too late for so long, each that wins gets a moment to claim the other shards. */
    private static final long LONGEST_CONTEST_MICROS = 10_000_000;

    private static final long CROWD_TURN_MICROS = 1_000_000;

    /** The bids for one name, since one came too late. */
    private static final class Contest {
        long firstLateAt;
        long lastLateAt;
        long winner;
        long turnEndsAt = Long.MIN_VALUE;
    }

    private final Loop loop;
    private final Map<String, Contest> contests = new HashMap<>();
    private final Map<Bid, Long> awaitedSince = new HashMap<>();

    OpeningTurns(Loop loop) {
        this.loop = loop;
    }

    /** Throws if a bid must wait for the one that the name's home shard has yet to hear the end of. */
    void requireTurn(Bid bid, @Nullable Bid unsettled, String name) {
        Contest contest = contests.get(name);
        if (contest != null && contest.winner != bid.nonce() && loop.nowMicros() < contest.turnEndsAt) {
            throw taken(name);
        }
        if (unsettled == null || unsettled.nonce() == bid.nonce()) {
            return;
        }
        long now = loop.nowMicros();
        awaitedSince.values().removeIf(since -> now - since > FORGET_MICROS);
        if (now - awaitedSince.computeIfAbsent(unsettled, first -> now) < TURN_MICROS) {
            throw taken(name);
        }
    }

    /** Notes how a name's home shard has answered a bid. A first bid only asks for the epoch. */
    void onBid(Bid bid, String name, boolean isOutbid) {
        long now = loop.nowMicros();
        contests.values().removeIf(contest -> now - contest.lastLateAt > TURN_MICROS);
        Contest contest = contests.get(name);
        if (isOutbid && bid.epoch() != 0) {
            if (contest == null) {
                contest = new Contest();
                contest.firstLateAt = now;
                contests.put(name, contest);
            }
            contest.lastLateAt = now;
        } else if (!isOutbid
                && contest != null
                && now - contest.firstLateAt >= LONGEST_CONTEST_MICROS
                && now >= contest.turnEndsAt) {
            contest.winner = bid.nonce();
            contest.turnEndsAt = now + CROWD_TURN_MICROS;
        }
    }

    private static BraidException taken(String name) {
        return new BraidException(
                ErrorCode.BUSY, "Another program is opening the writer '" + name + "'.", RETRY_MILLIS);
    }
}
