package braid.upgrade;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.host.Host;
import braid.host.NumbersFile;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Done;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.link.Versions;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.Counters;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The highest version that this node knows its cluster to have, from the catalog, a log or another node's greeting. It never falls, even
 * if a recovery takes it out of the catalog. A node that does not speak it stops, and the others refuse that node's links.
 */
public final class ClusterVersion {
    /** The version that a release must speak to start on the folder. It is read before any file whose format may have changed. */
    private static final NumbersFile MARK = new NumbersFile("version", 1);

    private final Host host;
    private final Versions spoken;
    private final List<Runnable> raiseListeners = new ArrayList<>();
    private volatile int current;
    private int marked;

    /** Reads the folder's mark, and throws if this release is too old for it. Blocks. */
    public ClusterVersion(Host host, Versions spoken) {
        long[] mark = MARK.read(host.disk());
        this.host = host;
        this.spoken = spoken;
        this.current = spoken.oldest();
        this.marked = mark == null ? Versions.FIRST : (int) mark[0];
        if (marked > spoken.newest()) {
            throw tooOld("This data folder", marked);
        }
    }

    /** Returns the version by which to send messages and write files. A log goes by its {@link Registers#version} instead. */
    public int current() {
        return current;
    }

    int newest() {
        return spoken.newest();
    }

    boolean isFolderMarked() {
        return marked >= current;
    }

    void onRaised(Runnable listener) {
        raiseListeners.add(listener);
    }

    /** Starts to learn the version, and throws if the folder's is not spoken. Add it after the check of a greeting's history. */
    public void follow(Catalog catalog, Shards shards, Links links, Counters counters) {
        int stored = shards.all().stream()
                .mapToInt(shard -> shard.registers().version())
                .reduce(AdoptedVersion.in(catalog), Math::max);
        if (stored > spoken.newest()) {
            throw tooOld("This data folder", stored);
        }
        if (catalog.cluster() != 0 && Math.max(stored, marked) < spoken.oldest()) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "This data folder has version %d, and this release needs at least %d. Run the release between, and 'braid cluster upgrade', first."
                            .formatted(stored, spoken.oldest()));
        }
        learn(stored);
        onRaised(() -> host.loop().execute(links::review));
        counters.add("version_in_use", this::current);
        counters.add("version_newest", this::newest);
        catalog.onChange(() -> learn(AdoptedVersion.in(catalog)));
        links.checkGreetings(this::check);
        shards.observe(new Shards.Observer() {
            @Override
            public void onRegisters(Shard shard, List<Registers.Register> changed) {
                learn(shard.registers().version());
            }

            @Override
            public void onRestored(Shard shard) {
                learn(shard.registers().version());
            }
        });
    }

    /** Completes once no release without a version can start on this folder. */
    CompletableFuture<Done> markFolder(int version) {
        if (version > spoken.newest()) {
            return Futures.refused(
                    ErrorCode.UNSUPPORTED_VERSION, "It speaks only up to version " + spoken.newest() + ".");
        } else if (version <= marked) {
            return CompletableFuture.completedFuture(new Done());
        }
        return host.worker("catalog")
                .submit(() -> {
                    long[] before = MARK.read(host.disk());
                    return MARK.write(host.disk(), true, before == null ? version : Math.max(before[0], version));
                })
                .thenApply(hadRoom -> {
                    if (!hadRoom) {
                        throw new BraidException(ErrorCode.DISK_FULL, "Its disk is full.");
                    }
                    marked = Math.max(marked, version);
                    return new Done();
                });
    }

    private void learn(int version) {
        if (version > spoken.newest()) {
            host.loop().fail(tooOld("The cluster", version));
        } else if (version > current) {
            current = version;
            raiseListeners.forEach(Runnable::run);
        }
    }

    private void check(Link link, Hello other) {
        if (link.node() == LinkProtocol.CLIENT) {
            return;
        }
        if (other.cluster() != 0) {
            learn(other.clusterVersion());
        }
        if (other.version() < current) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "The cluster has version %d, and node %d speaks only up to %d. Start it with a newer release."
                            .formatted(current, other.node(), other.version()));
        }
    }

    private BraidException tooOld(String subject, int version) {
        return new BraidException(
                ErrorCode.UNSUPPORTED_VERSION,
                "%s has been upgraded to version %d, and this release speaks only up to %d. Nothing is lost: start the node with a newer release."
                        .formatted(subject, version, spoken.newest()));
    }
}
