package braid.control;

import braid.host.Disk;
import braid.host.Host;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's permission to delete what only this node has. It is an empty file, and counts for one start. It covers only the
 * {@link Comparison}s for which the node has stopped, which are what the operator could salvage.
 */
final class Consent {
    static final String FILE = "accept-recovery";

    private final Host host;
    private Map<Integer, Comparison> shown;
    private boolean given;

    /** Takes the file. Blocks. */
    Consent(Host host) {
        this.host = host;
        Disk disk = host.disk();
        shown = Comparison.load(disk);
        try {
            given = disk.list(FILE).contains(FILE);
            if (given) {
                disk.delete(FILE);
                disk.syncFolder();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isGiven() {
        return given;
    }

    /** Returns whether it has been asked for or given, and has not {@linkplain #end ended}. */
    boolean isOpen() {
        return given || !shown.isEmpty();
    }

    /** Returns the comparisons of the node's last stop. */
    Collection<Comparison> shown() {
        return shown.values();
    }

    /** A node whose disk is full could not save what it had stopped for, and may get room only by giving that up. */
    boolean covers(Comparison now, boolean diskFull) {
        Comparison then = shown.get(now.shard());
        return given && (shown.isEmpty() ? diskFull : then != null && then.keptThrough() <= now.keptThrough());
    }

    /** Saves what a consent at the next start will be about. Yields false if there was no room. */
    CompletableFuture<Boolean> askFor(List<Comparison> comparisons) {
        return host.worker("catalog").submit(() -> Comparison.save(host.disk(), comparisons));
    }

    /** The node has rejoined, so a later recovery needs a new consent. */
    void end() {
        given = false;
        shown = Map.of();
        var unused = askFor(List.of());
    }
}
