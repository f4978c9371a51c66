package braid.recovery;

import braid.host.Disk;
import braid.host.Host;
import braid.metadata.ConsentWait;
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
    static final String FILE = ConsentWait.FILE;

    /** An empty file that a node deletes when it stops for a consent. Unlike saving the comparisons, that needs no room. */
    private static final String NOT_ASKED = "no-consent-asked";

    private final Host host;
    private final boolean asked;
    private Map<Integer, Comparison> shown;
    private boolean given;

    /** Takes the file. Blocks. */
    Consent(Host host) {
        this.host = host;
        Disk disk = host.disk();
        shown = Comparison.load(disk);
        try {
            given = disk.list(FILE).contains(FILE);
            asked = disk.list(NOT_ASKED).isEmpty();
            markNotAsked();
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
        return given && (shown.isEmpty() ? asked && diskFull : then != null && then.keptThrough() <= now.keptThrough());
    }

    /** Saves what a consent at the next start will be about. Yields false if there was no room. */
    CompletableFuture<Boolean> askFor(List<Comparison> comparisons) {
        return host.worker("catalog").submit(() -> {
            if (comparisons.isEmpty()) {
                markNotAsked();
            } else {
                host.disk().delete(NOT_ASKED);
            }
            return Comparison.save(host.disk(), comparisons);
        });
    }

    /** Saves only that the node is stopping for a consent. */
    void askWithoutRoom() {
        var unused = host.worker("catalog").submit(() -> {
            host.disk().delete(NOT_ASKED);
            host.disk().syncFolder();
            return true;
        });
    }

    /** The node has rejoined, so a later recovery needs a new consent. */
    void end() {
        given = false;
        shown = Map.of();
        var unused = askFor(List.of());
    }

    private void markNotAsked() throws IOException {
        try {
            host.disk().create(NOT_ASKED).close();
        } catch (Disk.FullException noRoom) {
            // It is made when the node has rejoined, or at its next start.
        }
    }
}
