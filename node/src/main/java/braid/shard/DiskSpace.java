package braid.shard;

import braid.host.Host;
import braid.link.Futures;
import braid.partition.Storage;
import java.io.IOException;

/**
 * Tells whether the disk has room for history. The journal is no guide to that, since its files are written in advance.
 *
 * <p>The free space is polled, so that a quiet node knows before a write comes. A write that has found no room counts
 * as well, because a quota does not show in the free space.
 */
final class DiskSpace {
    private static final long POLL_MICROS = 250_000;

    private final Host host;
    private final Storage storage;
    private final long neededBytes;
    private boolean low;

    DiskSpace(Host host, Storage storage, long neededBytes) {
        this.host = host;
        this.storage = storage;
        this.neededBytes = neededBytes;
        poll();
    }

    boolean isFull() {
        return low || storage.isWaitingForRoom();
    }

    private void poll() {
        Futures.whenDone(
                host.loop(),
                host.worker("disk-space").submit(this::isLow),
                answer -> {
                    low = answer;
                    host.loop().schedule(POLL_MICROS, this::poll);
                },
                host.loop()::fail);
    }

    private boolean isLow() {
        try {
            return host.disk().freeBytes() < neededBytes;
        } catch (IOException unknown) {
            return false; // The next write will tell.
        }
    }
}
