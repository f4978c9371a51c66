package braid.replication;

import braid.host.ComputePool;
import braid.raft.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies committed entries in waves of one for each replica. Shards share nothing, so a wave is spread over as many cores
 * as it has work for, and a light one wakes no thread.
 */
final class Applier {
    /** A long backlog is applied over several turns of the loop, so that the node's other work goes on. */
    private static final long REPLICA_BYTES_IN_A_TURN = 2 << 20;

    private static final int REPLICA_ENTRIES_IN_A_TURN = 32;

    private static final class Backlog implements Runnable {
        final HostedReplica replica;
        long bytes;
        int entries;

        Backlog(HostedReplica replica) {
            this.replica = replica;
        }

        @Override
        public void run() {
            replica.prepareNext();
        }
    }

    private final ComputePool calculator;
    private final long bytesForAThread;
    private final List<Backlog> backlogs = new ArrayList<>();

    /** A thread is woken for so many bytes of entries. */
    Applier(ComputePool calculator, long bytesForAThread) {
        this.calculator = calculator;
        this.bytesForAThread = bytesForAThread;
    }

    void applyAll(List<HostedReplica> replicas) {
        for (HostedReplica replica : replicas) {
            if (replica.isDueToApply()) {
                backlogs.add(new Backlog(replica));
            }
        }
        while (!backlogs.isEmpty()) {
            applyWave();
        }
    }

    private void applyWave() {
        long waveBytes = 0;
        for (Backlog backlog : backlogs) {
            Entry next = backlog.replica.nextEntry();
            backlog.bytes += next.payload().length();
            backlog.entries++;
            waveBytes += next.payload().length();
        }
        calculator.runAll(backlogs, (int) (waveBytes / bytesForAThread));
        backlogs.forEach(backlog -> backlog.replica.applyNext());
        backlogs.removeIf(backlog -> {
            boolean done = !backlog.replica.hasUnapplied()
                    || backlog.bytes >= REPLICA_BYTES_IN_A_TURN
                    || backlog.entries >= REPLICA_ENTRIES_IN_A_TURN;
            if (done) {
                backlog.replica.endApplying();
            }
            return done;
        });
    }
}
