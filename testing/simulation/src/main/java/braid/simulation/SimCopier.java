package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.link.Futures;
import braid.model.BraidException;
import braid.simulation.CopiedSource.Opened;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A program that copies a source with the library's named writer. */
final class SimCopier {
    final SimHost host;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final CopiedSource source;
    private final Consumer<String> log;
    private final BraidClient client;
    private final int roundsForACheckpoint;
    private @Nullable NamedWriter writer;
    private boolean retired;
    private int next;
    private int checkpointed = -1;
    private int saved = -1;
    private long lastSavedAskedAt = Long.MIN_VALUE;

    SimCopier(SimCluster cluster, CopiedSource source, Consumer<String> log) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.source = source;
        this.log = log;
        this.host = cluster.newHost("copier");
        this.client = cluster.client(host);
        this.roundsForACheckpoint = cluster.pick(List.of(1, 5, 30));
        open();
    }

    /** Has it go on until it is fenced, and then stay away. */
    void retire() {
        retired = true;
    }

    void crash() {
        log.accept("crashing " + host);
        host.crash();
    }

    boolean hasSaved(int changes) {
        return Math.max(0, saved) == changes;
    }

    boolean hasCheckpointedSince(long micros) {
        return writer != null && lastSavedAskedAt > micros;
    }

    @Override
    public String toString() {
        return "%s has sent %d and saved %d of %d".formatted(host, next, saved, source.size());
    }

    private void open() {
        if (retired) {
            return;
        }
        Consumer<Opened> judge = source.onOpening();
        Futures.whenDone(
                host.loop(),
                client.openNamedWriter(CopiedSource.WRITER),
                opened -> {
                    Opened found = new Opened(
                            opened.epoch(),
                            opened.hasLostHistory(),
                            opened.lastCheckpoint().orElse(null));
                    judge.accept(found);
                    writer = opened;
                    lastSavedAskedAt = Long.MIN_VALUE;
                    checkpointed = -1;
                    next = found.start();
                    log.accept("%s has epoch %d, and starts at %d".formatted(host, opened.epoch(), next));
                    copy(opened);
                },
                refusal -> {
                    check(refusal.isRetryable(), "A name could not be opened", refusal);
                    open();
                });
    }

    private void copy(NamedWriter own) {
        if (writer != own) {
            return;
        }
        try {
            for (int end = Math.min(source.size(), next + random.nextInt(1, 100)); next < end; next++) {
                source.send(next, own);
            }
        } catch (BraidException refusal) {
            onEnded(own, refusal);
            return;
        }
        if (next > 0 && next != checkpointed && random.nextInt(roundsForACheckpoint) == 0) {
            checkpoint(own, next);
        }
        host.loop().schedule(random.nextLong(1, 30_000), () -> copy(own));
    }

    private void checkpoint(NamedWriter own, int count) {
        checkpointed = count;
        long askedAt = cluster.world.nowMicros();
        Runnable judge = source.onCheckpointing(own.epoch(), count);
        Futures.whenDone(
                host.loop(),
                own.checkpoint(Bytes.utf8("" + count)),
                done -> {
                    judge.run();
                    saved = count;
                    lastSavedAskedAt = askedAt;
                },
                refusal -> onEnded(own, refusal));
    }

    private void onEnded(NamedWriter own, BraidException why) {
        if (writer != own) {
            return;
        }
        writer = null;
        log.accept(host + " is told " + why.code() + ": " + why.getMessage());
        if (source.isGap(why.code(), String.valueOf(why.getMessage()))) {
            acceptLoss();
        } else if (source.comesBackAfter(why.code())) {
            host.loop().schedule(random.nextLong(500_000), this::open);
        }
    }

    private void acceptLoss() {
        if (retired) {
            return;
        }
        Futures.whenDone(
                host.loop(), client.namedWriters().acceptLoss(CopiedSource.WRITER), done -> open(), refusal -> {
                    check(refusal.isRetryable(), "A loss could not be accepted", refusal);
                    acceptLoss();
                });
    }
}
