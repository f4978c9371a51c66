package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.HistoryName;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.ErrorCode;
import braid.monitor.Monitor;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Metrics;
import braid.protocol.Numbering;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.shard.loss.Anchor;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which starts count as a restore. A Kafka offset stands for the clients that carry no epoch. */
final class RestoreTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 6})
    void anOffsetFromAfterTheBackupIsRefusedAndAnOlderOneResumes(int nodes) {
        start(nodes, 2, 20, 1);
        long kept = put(10);
        List<SimDisk.Image> backup = backUp();
        long lost = put(20);

        restore(backup, Duration.ZERO);
        put(50);

        assertUnsafe(lost);
        assertThat(positionOf(kept)).isEqualTo(10);
        assertThat(recoveries()).hasSize(1);
    }

    @Test
    void neitherARestartNorTheOperatorsWordRecordsItAgain() {
        start(3, 2, 20, 1);
        restore(backUp(), Duration.ZERO);
        long next = put(10);

        world.await(cluster.operator.admin().recordRestore());
        backUp();

        assertThat(recoveries()).hasSize(1);
        assertThat(positionOf(next)).isEqualTo(10);
    }

    @Test
    void offsetsOfAnEarlierRestoreOfTheSameBackupAreRefused() {
        start(3, 2, 20, 1);
        put(10);
        List<SimDisk.Image> backup = backUp();
        restore(backup, Duration.ZERO);
        long lost = put(20);

        restore(backup, Duration.ZERO);
        put(50);

        assertOfAnotherHistory(lost);
    }

    @Test
    void offsetsOfARecoveryThatTheBackupLacksAreRefused() {
        start(3, 1, 20, 1);
        put(10);
        List<SimDisk.Image> backup = backUp();
        for (int id : List.of(0, 1)) {
            node(id).host.crash();
            node(id).host.disk().wipe();
        }
        pass(4);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        cluster.nodes.forEach(SimNode::startIfDown);
        awaitHealth();
        long lost = put(20);

        restore(backup, Duration.ZERO);
        put(50);

        assertOfAnotherHistory(lost);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOffsetAmongWritesThatOnlyOneDiskOfTheBackupHadIsRefused(boolean announced) {
        start(3, 1, 20, 1);
        long kept = put(30);
        pass(1);
        SimNode leader = leaderOf(0);
        SimHost host = cluster.newHost("unanswered");
        BraidClient unanswered = cluster.client(host);
        world.await(unanswered.writer().put("orders", "key", "its session is open"));
        pass(1);
        network.intercept((from, to, envelope, forward) -> {
            if (!(from.equals(leader.name()) && envelope.message() instanceof PeerMessage)) {
                forward.accept(envelope, 0);
            }
        });
        for (int i = 0; i < 50; i++) {
            var unused = unanswered.writer().put("orders", "key" + i, "tail");
        }
        world.runFor(Duration.ofMillis(100));
        cluster.nodes.forEach(node -> node.host.kill());
        List<SimDisk.Image> backup =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        leader.host.disk().wipe();
        network.intercept(null);
        network.isolate(host.name());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        long lost = put(20);
        assertThat(lost).isEqualTo(51);

        if (announced) {
            cluster.nodes.forEach(node -> node.host.kill());
            cluster.nodes.forEach(node -> node.host.disk().restore(backup.get(node.id())));
            cluster.nodes.forEach(SimNode::restart);
            awaitHealth();
            world.await(cluster.operator.admin().recordRestore());
        } else {
            restore(backup, Duration.ZERO);
        }

        assertThat(end().changes()).isEqualTo(81);
        assertUnsafe(lost);
        assertThat(positionOf(kept + 1)).isEqualTo(31);
    }

    @Test
    void aStreamThatHasGivenAwayTheOnlyRestoredShardIsTold() throws IOException {
        start(6, 2, 20, 2);
        String key = keyIn(1);
        world.await(move(key, 0));
        List<SimDisk.Image> backup = backUp();
        world.await(newClient().writer().put("orders", key, "lost"));
        world.await(move(key, 1));
        world.await(newClient().writer().put("orders", keyIn(0), "kept"));
        List<Change> seen = readPassing(ReadOptions.feed("changes").streams(0));
        assertThat(seen).map(Change::valueText).containsExactly("lost", "kept");

        List<SimNode> set = cluster.replicasOf(1);
        cluster.nodes.forEach(node -> node.host.kill());
        set.forEach(node -> node.host.disk().copyIn(backup.get(node.id())));
        for (SimNode node : cluster.nodes) {
            HistoryName.write(node.host.disk(), "partial"); // The command would count all shards as restored.
            node.restart();
        }
        awaitHealth();

        Start resumed = Start.after(seen.get(1).cursor());
        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> readPassing(ReadOptions.feed("changes").streams(0).from(resumed)));
    }

    @Test
    void noShardServesBeforeTheRestoreIsRecorded() {
        start(6, 2, 20, 2);
        List<SimNode> late = cluster.replicasOf(1);
        List<SimDisk.Image> backup = Restorer.named(world, backUp());
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().copyIn(backup.get(node.id())));
        cluster.nodes.stream().filter(node -> !late.contains(node)).forEach(SimNode::restart);
        pass(35);

        CompletableFuture<?> write = newClient().writer().put("orders", keyIn(0), "new");
        pass(5);
        assertThat(write).isNotDone();
        ClusterStatus status = world.await(newClient().admin().status());
        assertThat(status.problems()).anyMatch(problem -> problem.contains("held until the restore is recorded"));

        late.forEach(SimNode::restart);
        world.await(write);
        assertThat(recoveries()).hasSize(1);
    }

    @Test
    void statusCallsNoCopyAvailableWhileItsLeaderSavesItsFirstEntry() {
        start(1, 2, 20, 1);
        List<SimDisk.Image> backup = backUp();
        node(0).host.disk().setSyncTime(Duration.ofMillis(200));
        copyInUnnamed(backup);

        for (long end = world.nowMicros() + 6_000_000; world.nowMicros() < end; world.runFor(5_000)) {
            assertThat(world.await(cluster.operator.admin().status()).available())
                    .isFalse();
        }

        assertHeldAndRelease();
    }

    @Test
    void aRestoreWithoutOneNodesCopyGoesOnAfterAForcedRecovery() {
        start(3, 2, 20, 1);
        put(10);
        List<SimDisk.Image> backup = Restorer.named(world, backUp());
        long lost = put(20);
        cluster.nodes.forEach(node -> node.host.kill());
        for (int id : List.of(0, 1)) {
            node(id).host.disk().copyIn(backup.get(id));
            node(id).restart();
        }
        pass(4);

        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        put(50);

        assertUnsafe(lost);
        assertThat(recoveries()).anyMatch(Catalog.Recovery::isRestore);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void foldersThatAreCopiedOneAtATimeOnlyCatchUp(boolean allRestart) {
        start(3, 2, 20, 1);
        for (SimNode node : cluster.nodes) {
            put(10);
            (allRestart ? cluster.nodes : List.of(node)).forEach(each -> each.host.kill());
            node.host.disk().copyIn(node.host.disk().copy());
            cluster.nodes.forEach(SimNode::startIfDown);
            awaitHealth();
        }

        assertThat(put(10)).isEqualTo(40);
        assertThat(recoveries()).isEmpty();
    }

    @Test
    void aClusterThatIsSaidToHaveMovedTellsNobodyButItsNextRestoreDoes() throws IOException {
        start(3, 2, 20, 1);
        put(10);
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().copyIn(node.host.disk().copy()));
        for (SimNode node : cluster.nodes) {
            Anchor.acceptMove(node.host.disk());
            node.restart();
        }
        awaitHealth();
        assertThat(put(10)).isEqualTo(20);
        assertThat(recoveries()).isEmpty();

        restore(backUp(), Duration.ZERO);
        assertThat(recoveries()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupIsNoticedThoughItsAnchorsRecordIsDamagedOrHadNoRoom(boolean full) throws IOException {
        start(3, 2, 20, 1);
        cluster.nodes.forEach(node -> node.host.disk().spareInodes());

        assertUnsafe(loseByABackupWithoutARecord(full, this::copyInAndRelease));
    }

    /** Such a backup is what an earlier release leaves, so nothing but the command tells it from an upgrade. */
    @Test
    void aBackupWhoseDisksHadNoRoomForAnEmptyFileIsNotNoticed() throws IOException {
        start(3, 2, 20, 1);
        loseByABackupWithoutARecord(true, this::copyInUnnamed);
        assertThat(recoveries()).isEmpty();
    }

    @Test
    void aBackupWhoseDisksHadNoRoomForAnEmptyFileIsRestoredByTheCommand() throws IOException {
        start(3, 2, 20, 1);
        assertUnsafe(loseByABackupWithoutARecord(true, backup -> restore(backup, Duration.ZERO)));
    }

    @Test
    void aBackupOfANamedHistoryNeedsANameOfItsOwn() {
        start(3, 2, 20, 1);
        restore(backUp(), Duration.ZERO);
        put(10);
        List<SimDisk.Image> backup = backUp();
        long lost = put(20);

        copyInAndRelease(backup);
        put(50);

        assertUnsafe(lost);
    }

    private void copyInUnnamed(List<SimDisk.Image> backup) {
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().copyIn(backup.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
    }

    private void copyInAndRelease(List<SimDisk.Image> backup) {
        copyInUnnamed(backup);
        assertHeldAndRelease();
    }

    private void assertHeldAndRelease() {
        pass(40);
        ClusterStatus status = world.await(newClient().admin().status());
        assertThat(status.available()).isFalse();
        assertThat(status.problems()).anyMatch(problem -> problem.contains("braid node restore"));
        assertThat(world.await(newClient().call(new Diagnose())).findings())
                .anyMatch(finding -> finding.ailment() == Ailment.HELD);
        Metrics metrics =
                world.await(CompletableFuture.completedFuture(node(0).node().monitor())
                        .thenComposeAsync(Monitor::metrics, node(0).host.loop()));
        assertThat(metrics.cluster().available()).isFalse();
        assertThat(metrics.replicas())
                .filteredOn(replica -> replica.shard() >= 0)
                .isNotEmpty()
                .noneMatch(replica -> replica.serves());
        world.await(newClient().admin().recordRestore());
        awaitHealth();
    }

    /** With {@code full}, the folders have no anchor, as after an upgrade, and their nodes run on full disks. Returns a lost offset. */
    private long loseByABackupWithoutARecord(boolean full, Consumer<List<SimDisk.Image>> restore) throws IOException {
        put(10);
        cluster.nodes.forEach(node -> node.host.kill());
        for (SimNode node : cluster.nodes) {
            SimDisk disk = node.host.disk();
            for (String name : full ? disk.list(Anchor.FILE) : List.of(Anchor.FILE)) {
                disk.delete(name);
            }
            disk.create(Anchor.FILE).close();
            disk.syncFolder();
        }
        for (int start = 0; full && start < 2; start++) {
            cluster.nodes.forEach(node -> node.host.disk().fill(0));
            cluster.nodes.forEach(SimNode::restart);
            pass(25);
            cluster.nodes.forEach(node -> node.host.kill());
        }
        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        List<SimDisk.Image> backup =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        long lost = put(20);
        assertThat(recoveries()).isEmpty();

        restore.accept(backup);
        put(50);
        return lost;
    }

    @Test
    void aBackupThatHasTheSignOfAMoveIsNoticedAllTheSame() throws IOException {
        start(3, 2, 20, 1);
        put(10);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            Anchor.acceptMove(node.host.disk());
            node.host.disk().create("moved").close();
            node.host.disk().syncFolder();
        }
        List<SimDisk.Image> backup = backUp();
        long lost = put(20);

        restore(backup, Duration.ZERO);
        put(50);

        assertUnsafe(lost);
    }

    @Test
    void anHttpWriterThatBeganAfterASnapshotIsToldOfARollbackButNotOfARestart() {
        start(3, 2, 20, 1);
        SimHttp http = new SimHttp(cluster, "http");
        List<SimDisk.Image> backup = backUp();
        String write = "POST /v1/tables/orders/changes?writer="
                + answerTo(http, "POST /v1/tables/orders/writers", "")
                        .required("writer")
                        .asText() + "&number=";
        String change = "{\"key\":\"key\",\"value\":\"value\"}";
        backUp();
        assertThat(SimHttp.errorIn(answerTo(http, write + 1, change))).isNull();

        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(backup.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        put(10);

        assertThat(SimHttp.errorIn(answerTo(http, write + 2, change))).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotOfBlocksCountsAsARestoreIfItIsNamedOrMarked(boolean named) {
        start(3, 2, 20, 1);
        put(10);
        List<SimDisk.Image> backup = backUp();
        long lost = put(20);
        cluster.nodes.forEach(node -> node.host.kill());
        List<SimDisk.Image> disks = named ? Restorer.named(world, backup) : backup;
        cluster.nodes.forEach(node -> node.host.disk().restore(disks.get(node.id())));

        if (named) {
            cluster.nodes.forEach(SimNode::restart);
            awaitHealth();
        } else {
            startWithFile("restored");
            assertHeldAndRelease();
        }
        put(50);
        backUp();

        assertUnsafe(lost);
        assertThat(recoveries()).hasSize(1);
    }

    @Test
    void aRollbackThatNobodyNamesOrAnnouncesPassesForAPowerCut() {
        start(3, 2, 20, 1);
        put(10);
        List<SimDisk.Image> backup = backUp();
        long lost = put(20);
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(backup.get(node.id())));

        cluster.nodes.forEach(SimNode::restart);
        put(50);

        assertThat(positionOf(lost)).isEqualTo(30);
        world.await(cluster.operator.admin().recordRestore());
        assertUnsafe(lost);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void powerCutsAtAnyPointNeitherHideARestoreNorMakeOneUp(int nodes) {
        start(nodes, 2, 20, 1);
        put(10);
        List<SimDisk.Image> backup = backUp();
        for (int operations = 0; operations < 40; operations++) {
            long before = put(1);
            int recorded = recoveries().size();
            startThroughAPowerCut(operations);
            assertThat(recoveries()).hasSize(recorded);
            assertThat(put(1)).isEqualTo(before + 1);

            cluster.nodes.forEach(node -> node.host.kill());
            List<SimDisk.Image> named = Restorer.named(world, backup);
            cluster.nodes.forEach(node -> node.host.disk().copyIn(named.get(node.id())));
            startThroughAPowerCut(operations);
            assertThat(recoveries()).isNotEmpty();
        }
    }

    private void startThroughAPowerCut(int operations) {
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(SimNode::restart);
        cluster.nodes.forEach(node -> node.host.crashAfterDiskOperations(operations));
        pass(1);
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
    }

    /** Reads one stream to its present end, through its hand-offs. */
    private List<Change> readPassing(ReadOptions options) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader = world.await(cluster.operator.openReader(options.untilNow()))) {
            await(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    changes.addAll(batch.changes());
                    if (batch.handOff() != null) {
                        reader.pass(batch.stream());
                    }
                }
                return reader.isFinished();
            });
        }
        return changes;
    }

    private JsonNode answerTo(SimHttp http, String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        http.call(request, body, answer::complete);
        return world.await(answer);
    }

    private void startWithFile(String name) {
        for (SimNode node : cluster.nodes) {
            try {
                node.host.disk().create(name).close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            node.restart();
        }
    }

    /** Writes outside the checked history, and returns the offset of a consumer that has read everything. */
    private long put(int count) {
        try (BraidClient client = newClient()) {
            IntStream.range(0, count)
                    .mapToObj(i -> client.writer().put("orders", "key" + i, "value"))
                    .toList()
                    .forEach(world::await);
        }
        Offset end = end();
        return Numbering.of(end).offsetAt(end.changes());
    }

    private Offset end() {
        return world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.LATEST, 0)));
    }

    private long positionOf(long offset) {
        return Numbering.of(end()).positionOf(offset);
    }

    private void assertUnsafe(long offset) {
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> positionOf(offset));
    }

    /** Each history's offsets have a random shift, so another's lie either before the present era or beyond its end. */
    private void assertOfAnotherHistory(long offset) {
        assertRefused(
                offset < put(0) ? ErrorCode.CURSOR_UNSAFE : ErrorCode.CURSOR_FOREIGN,
                () -> world.await(cluster.operator.call(new ClaimOffset(changes.id(), 0, offset, 1, -1))));
    }

    private List<Catalog.Recovery> recoveries() {
        return leaderOf(Catalog.SHARD).node().context().catalog().recoveries();
    }

    private BraidClient newClient() {
        return cluster.client(cluster.newHost("application"));
    }
}
