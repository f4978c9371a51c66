package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.ChangeFormat;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Lineage;
import braid.model.PartitionIds;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.WriteProtocol;
import braid.shard.Fences;
import braid.shard.Shard;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers and writers are told when a restore or a forced recovery takes changes that they know of. */
class LostHistoryTest extends Story {
    private SimHost host;
    private BraidClient client;
    private String key;

    @BeforeEach
    void startCluster() {
        start(6, 2, 20, 2);
        host = cluster.newHost("application");
        client = cluster.client(host);
        key = keyIn(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -600})
    void aCursorFromAfterTheBackupIsRefusedAndAnOlderOneResumes(int clockSeconds) {
        put(client, "kept");
        Cursor older = lastCursor();
        List<SimDisk.Image> backup = backUp();
        put(client, "lost");
        Cursor ofLostSpan = lastCursor();

        restore(backup, Duration.ofSeconds(clockSeconds));

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> valuesAfter(ofLostSpan));
        put(newClient(), "new");
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> valuesAfter(ofLostSpan));
        assertThat(valuesAfter(older)).containsExactly("new");
    }

    @Test
    void aStartAtLatestFromAfterTheBackupIsRefusedToo() {
        List<SimDisk.Image> backup = backUp();
        put(client, "lost");
        Cursor start;
        try (Reader reader = world.await(client.openReader(stream().from(Start.latest())))) {
            start = reader.start().get(0);
        }

        restore(backup, Duration.ofMinutes(-10));
        put(newClient(), "new, and stamped before that start");

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> valuesAfter(start));
    }

    @Test
    void aRestartOfAllNodesLosesNothingAndSoRefusesNothing() {
        put(client, "first");
        Cursor cursor = lastCursor();
        for (int restart = 0; restart < 3; restart++) {
            backUp();
        }
        put(client, "second");
        assertThat(valuesAfter(cursor)).containsExactly("second");
    }

    @Test
    void aWorkerWhoseDatabaseIsAheadOfTheBackupIsRefused() {
        List<SimDisk.Image> backup = backUp();
        put(client, "lost");
        Cursor saved = lastCursor();
        restore(backup, Duration.ZERO);

        GroupWorker worker = world.await(client.joinAsync(GroupOptions.of("copy", "changes")
                .startingAt(Start.earliest())
                .ownCursors((stream, epoch) -> stream == 1 ? saved : null)));
        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> await(() -> {
                    Batch batch = worker.poll();
                    return batch != null && batch.stream() == 1;
                }));
    }

    @Test
    void aWriterThatOutlivesARestoreIsTold() {
        put(client, "kept");
        List<SimDisk.Image> backup = backUp();
        put(client, "lost");
        restore(backup, Duration.ZERO);

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> put(client, "refused"));
        put(client, "new");
        assertThat(values()).containsExactly("kept", "new");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aWriterThatHasLongBeenQuietOnAShardIsToldOfItsLoss(boolean writesElsewhere, boolean recovered) {
        put(client, "kept");
        List<SimDisk.Image> backup = backUp();
        pass(5);
        SimNode survivor = followerOf(1);
        List<SimNode> others = othersThan(survivor);
        if (recovered) {
            cutFromPeers(survivor);
            put(client, "lost");
            recoverWithout(others);
        } else {
            put(client, "lost");
            restore(backup, Duration.ZERO);
        }

        for (int seconds = 0; seconds < 320; seconds += 10) {
            if (writesElsewhere) {
                world.await(client.writer().put("orders", keyIn(0), "elsewhere"));
            }
            pass(10);
        }

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> put(client, "refused"));
        put(client, "new");
        assertThat(values()).containsExactly("kept", "new");
    }

    @Test
    void aWriteToALostTableDoesNotHideALossInAKeptOne() {
        List<SimDisk.Image> backup = backUp();
        world.await(cluster.operator.admin().createTable("newer", 20));
        for (int i = 0; i < 20; i++) {
            world.await(client.writer().put("newer", "key" + i, "lost"));
        }
        put(client, "lost");
        restore(backup, Duration.ZERO);
        for (int i = 0; i < 20; i++) {
            var unused = client.writer().put("newer", "key" + i, "refused");
        }
        assertRefused(
                ErrorCode.WRITER_FORGOTTEN, () -> world.await(client.writer().flush()));

        assertRefused(ErrorCode.NOT_FOUND, () -> world.await(client.writer().put("newer", "key0", "refused")));
        put(client, "new");
        assertThat(values()).containsExactly("new");
    }

    @Test
    void aWriterThatWasJustToldOfALossIsToldOfTheNext() {
        List<SimDisk.Image> older = backUp();
        put(client, "lost second");
        List<SimDisk.Image> newer = backUp();
        put(client, "lost first");
        restore(newer, Duration.ZERO);
        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> put(client, "refused"));
        restore(older, Duration.ZERO);

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> put(client, "refused again"));
        put(client, "new");
        assertThat(values()).containsExactly("new");
    }

    @Test
    void aQuietWriterThatLostNothingGoesOn() {
        put(client, "kept");
        restore(backUp(), Duration.ZERO);
        pass(320);

        put(client, "new");

        assertThat(values()).containsExactly("kept", "new");
    }

    @Test
    void aDeposedLeadersUncommittedEntriesNeverAppearBehindACursor() {
        put(client, "kept");
        Cursor older = lastCursor();
        SimNode deposed = leaderOf(1);
        List<SimNode> others = othersThan(deposed);
        cutFromPeers(deposed);
        // Its log ends above all that the others will commit.
        long ahead = Stamps.ofMillis(deposed.host.loop().wallMicros() / 1000 + 60_000);
        deposed.host.loop().execute(() -> {
            var unused = SimCluster.shardOn(deposed, 1).close(ahead);
        });
        pass(3);
        put(client, "lost");
        Cursor duringTheCut = lastCursor();

        recoverWithout(others);

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> valuesAfter(duringTheCut));
        put(newClient(), "new");
        assertThat(valuesAfter(older)).containsExactly("new");
    }

    @Test
    void aDeposedLeadersUncommittedEntriesGetNoKafkaOffsetsThatOtherRecordsHad() {
        put(client, "kept");
        pass(1);
        SimNode deposed = leaderOf(1);
        List<SimNode> others = othersThan(deposed);
        SimHost unlucky = cluster.newHost("unlucky");
        BraidClient doomed = cluster.client(unlucky);
        put(doomed, "also kept");
        long lastStamp = SimCluster.shardOn(deposed, 1).replica().lastStamp();
        var unused = doomed.writer().put("orders", key, "never committed");
        world.runUntil(() -> SimCluster.shardOn(deposed, 1).replica().lastStamp() > lastStamp);
        others.forEach(other -> network.blackHoleConnections(other.name()));
        cutFromPeers(deposed);
        unlucky.crash();
        pass(3);
        put(client, "lost, and read at offset 2");

        recoverWithout(others);

        assertThat(values()).containsExactly("kept", "also kept", "never committed");
        Offset end = world.await(client.call(new FindOffset(changes.id(), 1, Goal.LATEST, 0)));
        assertThat(end.eras()).as("the offsets that still name their records").containsExactly(2L);
    }

    /** The shards' logs are the same in both histories, up to the cursor. Only the catalog's is not. */
    @Test
    void aCursorPastAHandOffThatTheRestoreLostIsRefused() {
        cluster.replicasOf(1).forEach(node -> node.setClockOffset(Duration.ofSeconds(5)));
        pass(1); // The nodes confirm each other's step.
        put(client, "kept");
        var moved = move(key, 0);
        world.runUntil(() -> isClosedPastItsFence(1));
        List<SimDisk.Image> backup =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        world.await(moved);
        Cursor arrived = cursorAtHandOff(Start.earliest());
        Cursor passed = arrived.pastHandOff();
        assertThat(valuesAfter(passed)).isEmpty();

        restore(backup, Duration.ZERO);

        assertThat(cursorAtHandOff(Start.after(arrived)).position().stamp())
                .as("the move, made again")
                .isGreaterThan(arrived.position().stamp());
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> valuesAfter(passed));
    }

    /** A node that has not yet heard of the recovery gives such a cursor to a reader that saw the lost change. */
    @Test
    void aShardsNewEpochDoesNotVouchForWhatAStreamReadBeforeGivingItAway() {
        SimNode survivor = followerOf(1);
        List<SimNode> others = othersThan(survivor);
        world.await(move(key, 0));
        pass(1);
        cutFromPeers(survivor);
        put(client, "lost");
        world.await(move(key, 1));
        world.await(move(key, 0));
        recoverWithout(others);
        put(newClient(), "new");
        ReadOptions late = ReadOptions.feed("changes").streams(0).from(Start.latest());
        Cursor fresh;
        try (Reader reader = world.await(client.openReader(late))) {
            fresh = reader.start().get(0);
        }
        assertThat(fresh.lineage().hasEpoch()).isTrue();
        Lineage unaware = Lineage.of(0).withEpoch(fresh.lineage().leaderEpoch());
        Cursor cursor = new Cursor(fresh.feedIdentity(), 0, fresh.position(), unaware);

        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> read(late.from(Start.after(cursor)).untilNow()));
    }

    @Test
    void aLateCopyOfALostWriteIsNotSavedAfterNewerOnes() {
        put(client, "kept");
        SimNode survivor = followerOf(1);
        List<SimNode> others = othersThan(survivor);
        pass(1);
        cutFromPeers(survivor);
        List<WriteProtocol.Batch> copies = new ArrayList<>();
        network.intercept((from, to, envelope, forward) -> {
            if (from.equals(host.name()) && envelope.message() instanceof WriteProtocol.Write write) {
                copies.addAll(write.batches());
            }
            forward.accept(envelope, 0);
        });
        put(client, "lost");
        network.intercept(null);

        recoverWithout(others);
        put(newClient(), "newer");
        survivor.host
                .loop()
                .execute(() -> survivor.node().context().peers().send(survivor.id(), new WriteProtocol.Write(copies)));
        pass(1);

        assertThat(values()).containsExactly("kept", "newer");
        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> put(client, "refused"));
    }

    @Test
    void anHttpWriterThatCountedRecoveriesOfTheLostHistoryIsToldOfTheRestore() {
        put(client, "kept");
        List<SimDisk.Image> backup = backUp();
        put(client, "lost");
        long inLostHistory = SimCluster.shardOn(leaderOf(1), 1).closedStamp();
        restore(backup, Duration.ZERO);
        world.await(cluster.operator.admin().recordRestore());
        pass(1);

        sendAsHttpWriter(inLostHistory, 13, "on top of a lost write");
        sendAsHttpWriter(SimCluster.shardOn(leaderOf(1), 1).closedStamp(), 1, "of a new writer");

        assertThat(values()).containsExactly("kept", "of a new writer");
    }

    @Test
    void anHttpWriterOfAnEarlierReleaseIsNotToldOfThatReleasesPastRecovery() {
        put(client, "kept");
        long kept = SimCluster.shardOn(leaderOf(1), 1).closedStamp();
        var forced = new Schema.Forced(0, new Catalog.Recovery(1, kept), 0, List.of(), 7);
        SimNode leader = leaderOf(Catalog.SHARD);
        world.await(CompletableFuture.completedFuture(leader.node().control().editor())
                .thenComposeAsync(
                        editor -> editor.edit(draft -> draft.put(Schema.RECOVERY, 0, forced)), leader.host.loop()));
        pass(1);

        sendAsHttpWriter(kept - 1, 0, "of a writer from before");
        sendAsHttpWriter(kept + 1, 0, "of a later writer");

        assertThat(values()).containsExactly("kept", "of a later writer");
    }

    @Test
    void aWriterThatLostNothingGoesOnThroughARecovery() {
        put(client, "kept");
        pass(1);
        List<SimNode> others = othersThan(followerOf(1));
        others.forEach(node -> node.host.crash());
        CompletableFuture<?> waiting = client.writer().put("orders", key, "waited");
        recoverWithout(others);
        world.await(waiting);
        assertThat(values()).containsExactly("kept", "waited");
    }

    @Test
    void theOnlyVoterOfARecoveredShardDoesNotTrimByItsOwnClock() {
        for (int i = 0; i < 200; i++) {
            put(client, world.noise(200));
        }
        pass(1);
        SimNode survivor = followerOf(1);
        survivor.setClockOffset(Duration.ofDays(9));
        recoverWithout(othersThan(survivor));
        pass(20);
        assertThat(values()).hasSize(200);
    }

    private void sendAsHttpWriter(long since, int recoveries, String value) {
        ByteWriter change = new ByteWriter();
        change.writeVarint(PartitionIds.of(orders.id(), orders.partitionOf(Bytes.utf8(key))));
        ChangeFormat.write(change, Bytes.utf8(key), Bytes.utf8(value), List.of());
        var batch = new WriteProtocol.Batch(1, since, since, 2, 1, change.view(), true, recoveries);
        SimNode leader = leaderOf(1);
        leader.host
                .loop()
                .execute(() ->
                        leader.node().context().peers().send(leader.id(), new WriteProtocol.Write(List.of(batch))));
        pass(1);
    }

    private Cursor cursorAtHandOff(Start start) {
        try (Reader reader = world.await(
                client.openReader(ReadOptions.feed("changes").streams(1).from(start)))) {
            List<Cursor> found = new ArrayList<>();
            world.runUntil(() -> {
                Batch batch = reader.poll();
                return batch != null && batch.handOff() != null && found.add(batch.cursor());
            });
            return found.get(0);
        }
    }

    private boolean isClosedPastItsFence(int stream) {
        Shard home = SimCluster.shardOn(leaderOf(stream), stream);
        return home.registers().under(Fences.prefix(changes.id(), stream)).stream()
                .anyMatch(fence -> fence.stamp() < home.closedStamp());
    }

    private List<SimNode> othersThan(SimNode survivor) {
        return cluster.replicasOf(1).stream().filter(node -> node != survivor).toList();
    }

    private void recoverWithout(List<SimNode> lost) {
        lost.forEach(node -> node.host.crash());
        cluster.nodes.forEach(node -> network.blackHoleConnections(node.name()));
        network.heal();
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
    }

    private BraidClient newClient() {
        return cluster.client(cluster.newHost("other"));
    }

    private void put(BraidClient by, String value) {
        world.await(by.writer().put("orders", key, value));
    }

    private static ReadOptions stream() {
        return ReadOptions.feed("changes").streams(1).untilNow();
    }

    private Cursor lastCursor() {
        List<Change> all = read(stream());
        return all.get(all.size() - 1).cursor();
    }

    private List<String> values() {
        return read(stream()).stream().map(Change::valueText).toList();
    }

    private List<String> valuesAfter(Cursor cursor) {
        return read(stream().from(Start.after(Cursor.parse(cursor.toString())))).stream()
                .map(Change::valueText)
                .toList();
    }
}
