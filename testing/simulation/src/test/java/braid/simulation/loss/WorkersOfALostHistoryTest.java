package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.CursorStore;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Tenure;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers bring cursors and streams that the cluster no longer knows. */
final class WorkersOfALostHistoryTest extends Story {
    private final List<String> processed = new ArrayList<>();
    private final List<ErrorCode> errors = new ArrayList<>();

    @Test
    void aLostCursorBeyondAHandOffLetsNoStreamPassIt() {
        start(3, 2, 20, 2);
        String key = keyOfStream(0);
        List<SimDisk.Image> backup = backUp();
        pass(60);
        put(key, "lost");
        Cursor lost =
                read(ReadOptions.feed("changes").streams(0).untilNow()).get(0).cursor();
        restore(backup, Duration.ofSeconds(-55));
        long handOff = world.await(move(key, 1)).stamp();
        assertThat(handOff).isLessThan(lost.position().stamp());
        put(key, "newer");

        CursorStore database = (stream, epoch) -> stream == 0 ? lost : null;
        work(options().ownCursors(database).share(1, 2));
        pass(2);
        work(options().ownCursors(database).share(0, 2));
        pass(5);

        assertThat(errors).containsOnly(ErrorCode.CURSOR_UNSAFE);
        assertThat(processed).isEmpty();
    }

    @Test
    void theDoctorNamesAGroupWhoseOwnCursorIsLostAndTheRemedyWorks() {
        start(3, 2, 20, 1);
        Cursor[] saved = {null};
        GroupOptions own = options().ownCursors((stream, epoch) -> saved[0]);
        world.await(world.await(cluster.operator.joinAsync(own)).leave());
        List<SimDisk.Image> backup = backUp();
        put("key", "lost");
        saved[0] =
                read(ReadOptions.feed("changes").streams(0).untilNow()).get(0).cursor();
        restore(backup, Duration.ZERO);
        world.await(cluster.operator.admin().acceptNewGroups());
        GroupWorker refused = world.await(cluster.operator.joinAsync(own));
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> await(() -> refused.poll() != null));
        world.await(refused.leave().exceptionally(why -> null));
        pass(35);

        assertThat(world.await(cluster.operator.call(new Diagnose())).findings())
                .filteredOn(finding -> finding.ailment() == Ailment.GROUP_UNSAFE)
                .singleElement()
                .satisfies(finding -> assertThat(finding.remedy()).contains("braid group drop team"));

        saved[0] = null;
        world.await(cluster.operator.groups().drop("team"));
        work(own);
        put("key", "newer");
        pass(2);
        assertThat(processed).containsExactly("newer");
    }

    @Test
    void aWorkerThatHoldsAStreamOfALostResizeIsFenced() {
        start(3, 2, 20, 2);
        List<Sync> sent = new ArrayList<>();
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof Sync sync) {
                sent.add(sync);
            }
            wire.accept(envelope, 0);
        });
        work(options());
        pass(2);
        Sync last = sent.get(sent.size() - 1);
        Report third = new Report(2, last.reports().get(0).epoch(), Tenure.HELD, null, null, -1);

        Sync sync = new Sync(
                last.group(), last.member(), last.purpose(), last.revision(), 3, List.of(third), last.known(), 0);
        assertRefused(ErrorCode.FENCED, () -> world.await(cluster.operator.call(sync)));
    }

    private static GroupOptions options() {
        return GroupOptions.of("team", "changes").startingAt(Start.earliest());
    }

    private void work(GroupOptions options) {
        GroupWorker worker =
                world.await(cluster.client(cluster.newHost("worker")).joinAsync(options));
        worker.onReady(() -> {
            try {
                for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                    batch.forEach(change -> processed.add(change.valueText()));
                    worker.done(batch.cursor());
                }
            } catch (BraidException refusal) {
                errors.add(refusal.code());
            }
        });
    }

    private void put(String key, String value) {
        world.await(cluster.client(cluster.newHost(value)).writer().put("orders", key, value));
    }
}
