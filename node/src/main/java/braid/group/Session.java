package braid.group;

import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Synced;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a coordinator knows of a member's liveness. Time is counted in ticks, so a paused coordinator blames nobody. */
final class Session {
    private static final int MAX_PARKED_TICKS = 5;

    /** A request that is answered when there is news. */
    record Parked(Sync sync, CompletableFuture<Synced> reply) {}

    private final int allowedTicks;
    private int silentTicks;
    private int contestedTicks;
    private @Nullable Parked parked;

    Session(int sessionMillis) {
        // The first tick may come at once, and the worker counts on having the whole time.
        allowedTicks = (sessionMillis + Coordinator.TICK_MILLIS - 1) / Coordinator.TICK_MILLIS + 1;
    }

    void onHeard() {
        silentTicks = 0;
    }

    /** Counts a tick, during which the member did or did not sit on a stream that another has chosen. */
    void tick(boolean contested) {
        silentTicks++;
        contestedTicks = contested ? contestedTicks + 1 : 0;
    }

    int contestedTicks() {
        return contestedTicks;
    }

    boolean isExpired() {
        return silentTicks >= allowedTicks;
    }

    boolean isHeartbeatDue() {
        return silentTicks >= Math.min(MAX_PARKED_TICKS, allowedTicks / 4);
    }

    @Nullable
    Parked parked() {
        return parked;
    }

    CompletableFuture<Synced> park(Sync sync) {
        parked = new Parked(sync, new CompletableFuture<>());
        return parked.reply;
    }

    @Nullable
    Parked unpark() {
        Parked was = parked;
        parked = null;
        return was;
    }
}
