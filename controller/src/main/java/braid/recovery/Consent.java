package braid.recovery;

import braid.host.Disk;
import braid.host.Host;
import braid.metadata.ConsentWait;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's permission to delete what only this node has. It is an empty file, and counts for one start. It covers only the
 * {@link Comparison}s for which the node has stopped, which are what the operator could salvage.
 */
final class Consent {
    static final String FILE = ConsentWait.FILE;

    /** An empty file that a node renames when it stops for a consent. Unlike saving the comparisons, that needs no room. */
    private static final String NOT_ASKED = "no-consent-asked";

    /** The start of that file's other name, which ends with the checksum of the cluster's last recovery. */
    private static final String ASKED = "consent-asked-";

    private final Host host;
    private final List<String> asked;
    private Map<Integer, Comparison> shown;
    private boolean given;

    /** Takes the file. Blocks. */
    Consent(Host host) {
        this.host = host;
        Disk disk = host.disk();
        shown = Comparison.load(disk);
        try {
            asked = disk.list(ASKED);
            boolean found = takeFile();
            given = found && !(asked.isEmpty() && shown.isEmpty());
            for (String name : asked) {
                disk.rename(name, NOT_ASKED);
            }
            markNotAsked();
            if (found || !asked.isEmpty()) {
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

    /** A node whose disk was full could not save what it had stopped for, only which recovery had been the last. */
    boolean covers(Comparison now, int lastRecovery) {
        return given && wasAskedFor(now, lastRecovery);
    }

    private boolean wasAskedFor(Comparison now, int lastRecovery) {
        Comparison then = shown.get(now.shard());
        return asked.contains(askedAfter(lastRecovery)) || (then != null && then.includes(now));
    }

    /** Must precede the asking. A file that has come while the node ran can only be about what it had stopped for before. */
    CompletableFuture<Boolean> voidFileUnlessAbout(List<Comparison> lacking, int lastRecovery) {
        if (lacking.stream().allMatch(each -> wasAskedFor(each, lastRecovery))) {
            return CompletableFuture.completedFuture(false);
        }
        return host.worker("catalog").submit(() -> {
            boolean found = takeFile();
            if (found) {
                host.disk().syncFolder();
            }
            return found;
        });
    }

    /** Saves what a consent at the next start will be about. Yields false if there was no room. */
    CompletableFuture<Boolean> askFor(List<Comparison> comparisons) {
        return host.worker("catalog").submit(() -> {
            markNotAsked();
            return Comparison.save(host.disk(), comparisons);
        });
    }

    /** Does the same for one more replica than those of the last stop. */
    CompletableFuture<Boolean> askAlsoFor(Comparison comparison) {
        Map<Integer, Comparison> all = new TreeMap<>(shown);
        all.put(comparison.shard(), comparison);
        return all.equals(shown) ? CompletableFuture.completedFuture(true) : askFor(List.copyOf(all.values()));
    }

    /** Saves only that the node is stopping for a consent. Yields false if there is no room even for that. */
    CompletableFuture<Boolean> askWithoutRoom(int lastRecovery) {
        return host.worker("catalog").submit(() -> {
            Disk disk = host.disk();
            if (disk.list(NOT_ASKED).isEmpty()) {
                return false; // The node will stop once more, and has the operator's file to rename then.
            }
            disk.rename(NOT_ASKED, askedAfter(lastRecovery));
            disk.syncFolder();
            return true;
        });
    }

    private static String askedAfter(int lastRecovery) {
        return ASKED + Integer.toHexString(lastRecovery);
    }

    /** The node has rejoined, so a later recovery needs a new consent. */
    void end() {
        given = false;
        shown = Map.of();
        var unused = askFor(List.of());
    }

    private boolean takeFile() throws IOException {
        boolean found = host.disk().list(FILE).contains(FILE);
        if (found) {
            host.disk().rename(FILE, NOT_ASKED);
        }
        return found;
    }

    /** One that is there is not opened: it may be the operator's file, and belong to another user. */
    private void markNotAsked() throws IOException {
        try {
            if (host.disk().list(NOT_ASKED).isEmpty()) {
                host.disk().create(NOT_ASKED).close();
            }
        } catch (Disk.FullException noRoom) {
            // It is made when the node has rejoined, or at its next start.
        }
    }
}
