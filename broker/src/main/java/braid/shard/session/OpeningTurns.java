package braid.shard.session;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.session.WriterNameProtocol.Bid;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Has rivals wait while an opening settles a name. That takes several rounds, in which they would outbid each other for ever. */
final class OpeningTurns {
    /** The opening may have been given up. */
    private static final long TURN_MICROS = 3_000_000;

    private static final long FORGET_MICROS = 60_000_000;
    private static final int RETRY_MILLIS = 50;

    private final Loop loop;
    private final Map<Bid, Long> awaitedSince = new HashMap<>();

    OpeningTurns(Loop loop) {
        this.loop = loop;
    }

    /** Throws if a bid must wait for the one that the name's home shard has yet to hear the end of. */
    void requireTurn(Bid bid, @Nullable Bid unsettled, String name) {
        if (unsettled == null || unsettled.nonce() == bid.nonce()) {
            return;
        }
        long now = loop.nowMicros();
        awaitedSince.values().removeIf(since -> now - since > FORGET_MICROS);
        if (now - awaitedSince.computeIfAbsent(unsettled, first -> now) < TURN_MICROS) {
            throw new BraidException(
                    ErrorCode.BUSY, "Another program is opening the writer '" + name + "'.", RETRY_MILLIS);
        }
    }
}
