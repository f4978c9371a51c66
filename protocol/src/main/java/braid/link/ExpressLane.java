package braid.link;

import braid.link.LinkProtocol.Hello;
import braid.wire.Message;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A second connection beside a dialled link, for small messages that must not queue behind that link's data. It is dialled
 * when first needed and closed when long unused, so a cluster whose links keep up has none.
 */
final class ExpressLane {
    private static final int UNUSED_SWEEPS = 200;
    private static final int REDIAL_SWEEPS = 10;

    private final Link main;
    private final Supplier<Link> dialler;
    private @Nullable Link lane;
    private int sweepsSinceUsed;
    private int sweepsSinceDialled;

    ExpressLane(Link main, Supplier<Link> dialler) {
        this.main = main;
        this.dialler = dialler;
    }

    void send(Message message) {
        if (lane == null || (!lane.isOpen() && sweepsSinceDialled >= REDIAL_SWEEPS)) {
            lane = dialler.get();
            sweepsSinceDialled = 0;
        }
        sweepsSinceUsed = 0;
        lane.send(message);
    }

    void sweep() {
        sweepsSinceDialled++;
        if (lane != null && ++sweepsSinceUsed > UNUSED_SWEEPS) {
            close();
        }
    }

    /** Returns whether the process at the main link's other end has answered the last echo here, and asks for another. */
    boolean hasAnswered() {
        if (lane == null || !lane.answers()) {
            return false;
        }
        Hello here = lane.remote();
        Hello there = main.remote();
        boolean answered = !lane.awaitsEcho();
        lane.check();
        return answered && here != null && there != null && here.incarnation() == there.incarnation();
    }

    void close() {
        if (lane != null) {
            lane.close();
            lane = null;
        }
    }
}
