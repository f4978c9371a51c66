package braid.cli.model;

import static braid.cli.model.Application.IDS;
import static braid.cli.model.Application.STEADY;
import static org.assertj.core.api.Assertions.assertThat;

import braid.cli.model.History.Effect;
import braid.local.Program;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.SourceProtocol.Steering;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** What befalls the nodes, the network and the database, and what an operator does. Each ends with all three working. */
final class Faults {
    interface Work {
        void run() throws Exception;
    }

    private static final String END_CONNECTIONS = "select pg_terminate_backend(pid) from pg_stat_activity"
            + " where application_name like 'braid_shop %' order by random() limit 1";

    private final ModelRun run;
    private final Rig rig;
    private final Random random;

    Faults(ModelRun run) {
        this.run = run;
        this.rig = run.rig;
        this.random = run.random;
    }

    /** Breaks it somewhere within what the work makes the database send. */
    void breakConnection(Work work) throws Exception {
        breakAndLeave("", work);
        rig.relay.mend();
    }

    void hangUp() throws Exception {
        rig.postgres.query(END_CONNECTIONS);
    }

    void kill(boolean all) throws Exception {
        List<Integer> nodes = all ? IntStream.range(0, Rig.NODES).boxed().toList() : List.of(someNode());
        run.commit(run.application.updateAll(STEADY));
        Thread.sleep(random.nextInt(100));
        nodes.forEach(rig.cluster::kill);
        run.linger();
        nodes.parallelStream().forEach(rig.cluster::start);
        rig.cluster.awaitReady();
    }

    void freeze() throws Exception {
        int node = someNode();
        rig.cluster.pause(node);
        run.linger();
        rig.cluster.resume(node);
        rig.cluster.awaitReady();
    }

    /** Takes the nodes to another release one at a time, with a large transaction under way. */
    void upgradeTo(Program release) throws Exception {
        rig.program = release;
        for (int node = 0; node < Rig.NODES; node++) {
            run.commit(run.application.updateAll(STEADY));
            rig.cluster.kill(node);
            rig.cluster.start(node);
            rig.cluster.awaitReady();
        }
        breakConnection(() -> run.commit(run.application.updateAll(STEADY)));
        rig.braid.await(rig.braid.admin().upgradeCluster());
    }

    void crashDatabase() throws Exception {
        rig.postgres.crash();
        rig.postgres.start();
    }

    /** Meanwhile the slot sends commits that no query sees. */
    void stallStandby() throws Exception {
        backfill();
        setStandby("absent");
        run.linger();
        setStandby("");
    }

    void whilePaused(Work work) throws Exception {
        rig.steer(Steering.PAUSE);
        work.run();
        rig.steer(Steering.RESUME);
    }

    void backfill() {
        try {
            rig.braid.await(rig.sources().backfill("shop", List.of()));
        } catch (BraidException notRunning) {
            // An earlier step may have stopped it for now, or suspended a table.
            assertThat(notRunning.code()).isIn(ErrorCode.CONFLICT, ErrorCode.BUSY, ErrorCode.NOT_FOUND);
        }
    }

    /** A sender that has seen the new table published gives rows that a later sender leaves out. */
    void spanPublication() throws Exception {
        run.endOpenTransactions();
        String table = run.newName("late");
        long began = History.now();
        run.commitSurely(Application.create(table, "int", ""));
        try (Transactions.Client job = run.application.transactions.new Client()) {
            boolean open = job.begin(run.application.fill(table, 0, IDS / 2));
            rig.onCause(table, Effect.GAP, began);
            rig.await(
                    "the new table",
                    () -> rig.status().progress().tables().stream()
                            .anyMatch(found -> found.name().endsWith(table)));
            run.commit(run.application.fill(table, IDS, 1));
            rig.hearAll();
            rig.hearAll();
            if (open && job.add(run.application.fill(STEADY, run.newIds(4000), 4000))) {
                breakConnection(job::commit);
            }
        }
    }

    /** The files are from before a transaction of which the source may have read a part. */
    void restoreDatabase() throws Exception {
        run.endOpenTransactions();
        long heard = rig.hearAll();
        rig.steer(Steering.PAUSE);
        rig.postgres.stop();
        rig.postgres.copyFiles();
        long copied = History.now();
        rig.postgres.start();
        String note = run.newName("undone");
        run.commitSurely(run.application.updateAll(STEADY, "note = '" + note + "'"));
        breakAndLeave(note, () -> rig.steer(Steering.RESUME));
        rig.postgres.crash();
        long lost = History.now();
        rig.postgres.restoreFiles();
        rig.postgres.start();
        rig.relay.mend();
        if (!rig.hearsOrNeedsRepair(History.now())) {
            rig.causes.add(new History.Cause("", Effect.UNDONE, copied, lost));
            repair(heard);
        }
    }

    void loseSlot() throws Exception {
        run.endOpenTransactions();
        long heard = rig.hearAll();
        whilePaused(() -> {
            rig.await(
                    "an idle slot",
                    () -> rig.postgres
                            .query("select 1 from pg_replication_slots where active")
                            .isEmpty());
            rig.postgres.query("select pg_drop_replication_slot('braid_shop')");
        });
        assertThat(rig.hearsOrNeedsRepair(History.now()))
                .as("goes on without its slot")
                .isFalse();
        repair(heard);
    }

    void dropAndAdd() throws Exception {
        run.endOpenTransactions();
        long heard = rig.hearAll();
        rig.braid.await(rig.sources().drop(rig.status(), false));
        run.linger();
        rig.onCause("", Effect.NEW_SLOT, heard);
        rig.add();
        rig.hearAll();
    }

    private void repair(long heard) throws Exception {
        rig.onCause("", Effect.NEW_SLOT, heard);
        rig.steer(Steering.REPAIR);
        rig.hearAll();
    }

    private void breakAndLeave(String cue, Work work) throws Exception {
        rig.relay.breakAfter(cue, 1 + random.nextInt(300_000));
        work.run();
        rig.await("the break", rig.relay::isBroken);
        Thread.sleep(Relay.SILENCE_MILLIS);
    }

    private void setStandby(String name) throws Exception {
        rig.postgres.execute("alter system set synchronous_standby_names = '" + name + "'");
        rig.postgres.query("select pg_reload_conf()");
    }

    private int someNode() {
        int other = random.nextInt(4 * Rig.NODES);
        return other < Rig.NODES ? other : Math.max(0, rig.status().node());
    }
}
