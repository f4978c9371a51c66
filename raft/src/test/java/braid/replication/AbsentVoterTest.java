package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static braid.replication.Cluster.D;
import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.LogPosition;
import braid.raft.Members;
import braid.raft.RaftMessage;
import braid.raft.RaftMessage.Answer;
import braid.raft.RaftMessage.Append;
import braid.raft.RaftMessage.Canvass;
import braid.raft.RaftMessage.Detour;
import braid.raft.RaftMessage.Inquiry;
import braid.raft.RaftMessage.Vote;
import braid.raft.Role;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for a voter that has been away for long. {@link History} catches any lost entry. */
class AbsentVoterTest {
    enum Disk {
        OWN,
        OLD,
        EMPTY
    }

    private static final List<Integer> ALL = List.of(A, B, C);

    private final Cluster cluster = Cluster.of(4, 3);
    private final List<SimDisk.Image> firstDisks =
            ALL.stream().map(node -> cluster.host(node).disk().copy()).toList();

    @ParameterizedTest
    @EnumSource
    void withOneNodeDeadTheOtherTwoRestartInTurn(Disk disk) {
        cluster.crash(A);
        cluster.run(10_000);

        for (int node : List.of(B, C, B)) {
            cluster.write("before " + node);
            restart(node, disk);
            assertThat(cluster.millisUntil(() -> cluster.ledger(node).serves())).isLessThan(900);
        }

        cluster.start(A);
        healAndExpect("before " + C);
    }

    @ParameterizedTest
    @EnumSource
    void bothOthersMayLosePowerAtOnceThoughNothingWasWrittenSince(Disk disk) {
        cluster.write("order");
        makeAbsent(C);

        cluster.crash(A);
        restart(B, disk);
        cluster.start(A);

        cluster.write("afterwards");
        assertThat(cluster.history(0).contains("order")).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aVoterThatIsBackCatchesUpAndThenStandsInForAnother(Disk disk) {
        makeAbsent(C);
        cluster.writeMany(200);

        restart(C, disk);
        cluster.await(() -> cluster.status(A).survivesLossOf(A));
        assertThat(cluster.history(0).members()).isEqualTo(Members.of(ALL));
        cluster.crash(A);

        cluster.write("without A");
    }

    @Test
    void itIsNotTakenBackBeforeItHasCaughtUp() {
        makeAbsent(C);
        cluster.write("order");
        cluster.wires.sift(A, C, AbsentVoterTest::hasEntries);

        cluster.start(C);
        cluster.run(2_000);

        assertThat(cluster.status(A).members().absent()).containsExactly(C);
    }

    @Test
    void itIsTakenBackThoughAFloodKeepsItFromTheEndOfTheLog() {
        makeAbsent(C);
        cluster.host(C).disk().setSyncTime(Duration.ofMillis(30));
        cluster.keepWriting(20_000, 200);

        cluster.start(C);

        assertThat(cluster.millisUntil(() -> cluster.history(0).members().equals(Members.of(ALL))))
                .isLessThan(2_000);
    }

    @Test
    void theOthersRestartWhileADeadVoterIsRebuiltElsewhere() {
        makeAbsent(C);
        cluster.writeMany(200);
        cluster.fetchMicros = 15_000_000;
        cluster.replicas(A).changeMembers(0, List.of(A, B, D));
        cluster.await(() -> cluster.history(0).members().learners().contains(D));

        for (int node : List.of(A, B)) {
            restart(node, Disk.OWN);
            cluster.write("after " + node);
        }
        assertThat(cluster.status(D).trusted()).isFalse();

        cluster.fetchMicros = 20_000;
        cluster.run(15_000);
        cluster.moveTo(A, B, D);
        cluster.awaitAgreement();
    }

    @Test
    void commitsNeverRestOnOneDiskBecauseOfAnAbsence() {
        makeAbsent(C);

        cluster.replicas(A).changeMembers(0, List.of(A, C));
        cluster.run(1_000);

        assertThat(cluster.status(A).members().present()).containsExactly(A, B);
    }

    @Test
    void aShortAbsenceChangesNothing() {
        long entries = cluster.history(0).size();
        for (int i = 0; i < 3; i++) {
            cluster.isolate(C);
            cluster.run(4_000);
            cluster.wires.heal();
            cluster.run(1_000);
        }

        assertThat(cluster.history(0).size()).isEqualTo(entries);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void aVoterThatOneOfTheOthersReachesIsNotAbsent(int cutFrom) {
        long entries = cluster.history(0).size();
        cluster.wires.cut(cutFrom, C);
        cluster.run(20_000);

        assertThat(cluster.history(0).size()).isEqualTo(entries);
    }

    @Test
    void anIdleShardWithAnAbsentVoterSendsNothing() {
        makeAbsent(C);
        long sent = cluster.wires.raftMessages;

        cluster.run(10_000);

        assertThat(cluster.wires.raftMessages).isEqualTo(sent);
    }

    @Test
    void theThirdMustTellItsTermUntilItsAbsenceIsCommitted() {
        leaveOnlyAThinkingThatCIsAbsent("order");
        cluster.crash(C);
        restart(B, Disk.OLD);
        cluster.wires.tap = sent -> assertThat(sent.message().raftMessages())
                .filteredOn(message -> sent.from() == B)
                .map(message -> message.body() instanceof Detour detour ? detour.content() : message.body())
                .allMatch(body -> body instanceof Inquiry || body instanceof Answer);

        cluster.run(5_000);

        assertThat(cluster.status(B).waitingFor()).containsExactly(C);
        cluster.wires.tap = sent -> {};
        cluster.start(C);
        healAndExpect("order");
    }

    @Test
    void theThirdMustVoteUntilItsAbsenceIsCommitted() {
        leaveOnlyAThinkingThatCIsAbsent("order");
        cluster.wires.sift(C, A, body -> true);
        cluster.wires.sift(C, B, body -> !(body instanceof Answer));
        restart(B, Disk.OLD);

        cluster.run(5_000);

        assertThat(cluster.status(A).role()).isNotEqualTo(Role.LEADER);
        healAndExpect("order");
    }

    @Test
    void aVoterThatIsBackCountsForNoCommitUntilBothOthersKnow() {
        takeCBackUnknownToB();

        long index = cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.run(2_000);

        assertThat(cluster.status(C).lastIndex()).isEqualTo(index);
        assertThat(cluster.history(0).contains("order")).isFalse();
        assertThat(cluster.status(A).survivesLossOf(B)).isFalse();
        healAndExpect("order");
    }

    @Test
    void aVoterThatIsBackCountsInNoElectionUntilBothOthersKnow() {
        takeCBackUnknownToB();
        long term = cluster.status(A).term();

        // B could later vouch for an old disk of A, and the two would use these terms again.
        cluster.isolate(B);
        cluster.run(3_000);

        assertThat(cluster.leader(0)).isNull();
        assertThat(cluster.status(A).term()).isEqualTo(term);
        cluster.wires.heal();
        cluster.awaitAgreement();
    }

    @Test
    void anOldDiskThatRemembersAnAbsenceWaitsForTheVoterThatIsBack() {
        makeAbsent(C);
        SimDisk.Image oldDisk = cluster.host(A).disk().copy();
        cluster.start(C);
        cluster.await(() -> cluster.status(A).survivesLossOf(B));
        cluster.wires.cut(A, B);
        cluster.write("order");

        cluster.crash(C);
        cluster.wires.heal();
        cluster.restartOn(A, oldDisk);
        cluster.run(8_000);

        assertThat(cluster.leader(0)).isNull();
        assertThat(cluster.status(A).waitingFor()).containsExactly(C);
        cluster.start(C);
        healAndExpect("order");
    }

    @Test
    void aCandidateThatIsBeingRemovedCannotWinWithAVoteThatAnOldDiskForgot() {
        Cluster four = Cluster.of(4, 4);
        SimDisk.Image oldDisk = four.host(B).disk().copy();
        RaftMessage[] canvass = new RaftMessage[1];
        four.wires.tap = sent -> sent.message().raftMessages().stream()
                .filter(message -> message.body() instanceof Canvass asked && asked.binding())
                .forEach(message -> canvass[0] = canvass[0] == null ? message : canvass[0]);
        // D stands, and so far only B has voted.
        List.of(A, C).forEach(node -> four.wires.sift(D, node, body -> true));
        four.wires.sift(B, A, body -> body instanceof RaftMessage.Outdated);
        four.wires.sift(B, C, body -> body instanceof Canvass);
        four.wires.sift(A, C, AbsentVoterTest::hasEntries);
        four.replicas(A).transferLeadership(0, D);
        four.await(() -> four.status(B).term() > four.status(A).term());
        four.run(20);
        four.wires.sift(B, A, body -> true);
        four.replicas(A).changeMembers(0, ALL);
        four.await(() -> four.status(A).members().voters().equals(ALL));
        four.ledger(A).propose(Bytes.utf8("order"));

        four.crash(B);
        four.wires.cut(B, D);
        four.wires.sift(B, A, body -> false);
        four.restartOn(B, oldDisk);
        four.run(300);
        four.wires.heal();
        four.wires.slipIn(D, C, canvass[0]);

        four.run(2_000);
        four.write("afterwards");
        four.awaitAgreement();
    }

    @Test
    void aReplicaThatStartsCastsNoVoteInABallotThatMayBeOlder() {
        cluster.wires.sift(A, B, body -> body instanceof Append);
        restart(B, Disk.OLD);
        cluster.run(500);
        ReplicaStatus leader = cluster.status(A);
        List<Wires.Sent> votes = cluster.wires.trap(sent -> sent.isBetween(B, D) && sent.has(Vote.class));
        Canvass canvass = new Canvass(true, new LogPosition(leader.lastTerm(), leader.lastIndex()), false);

        // D was a member once, say. The inquiry did not ask it.
        cluster.wires.cutOneWay(B, D);
        cluster.deliver(
                new Wires.Sent(D, B, new PeerMessage(1, 1, 1, 0, true, List.of(), false, 0, List.of(), false, false)));
        cluster.run(1);
        PeerMessage greeting = cluster.wires.last(B, D);
        for (int ahead = 1; ahead <= 2; ahead++) {
            RaftMessage message = new RaftMessage(0, leader.term() + ahead, 1, RaftMessage.ANYONE, canvass);
            cluster.deliver(new Wires.Sent(
                    D,
                    B,
                    new PeerMessage(
                            1,
                            1 + ahead,
                            1,
                            greeting.token(),
                            true,
                            List.of(message),
                            false,
                            greeting.sequence(),
                            List.of(),
                            false,
                            false)));
            cluster.run(10);
            assertThat(votes).hasSize(ahead - 1);
        }
    }

    @Test
    void aLearnerTakesATermMoreIfBothALeaderAndACandidateCouldBeSilent() {
        Cluster five = Cluster.of(6, 5);
        long term = five.status(A).term();
        five.crash(Cluster.E);
        five.crash(D);

        five.replicas(5).ensure(0, five.history(0).members(), false);
        five.run(3_000);

        assertThat(five.status(5).term()).isGreaterThan(term);
    }

    private static boolean hasEntries(RaftMessage.Body body) {
        return body instanceof Append append && !append.entries().isEmpty();
    }

    private void makeAbsent(int node) {
        cluster.crash(node);
        cluster.run(10_000);
    }

    private void restart(int node, Disk disk) {
        switch (disk) {
            case OWN -> cluster.restartOn(node, cluster.host(node).disk().copy());
            case OLD -> cluster.restartOn(node, firstDisks.get(node));
            case EMPTY -> {
                cluster.crash(node);
                cluster.host(node).disk().wipe();
                cluster.start(node);
                cluster.replicas(node).ensure(0, Members.of(ALL), false);
            }
        }
    }

    /** B and C commit an entry that A lacks, though A has the longer log. */
    private void leaveOnlyAThinkingThatCIsAbsent(String text) {
        cluster.isolate(C);
        cluster.wires.sift(
                A,
                B,
                body -> body instanceof Append append
                        && append.entries().stream().anyMatch(entry -> entry.members() != null));
        cluster.await(() -> cluster.status(A).members().absent().contains(C));
        IntStream.range(0, 5).forEach(i -> cluster.ledger(A).propose(Bytes.utf8("never committed")));
        cluster.run(100);
        cluster.isolate(A);
        cluster.wires.join(B, C);
        cluster.await(() -> cluster.ledger(B).leads() || cluster.ledger(C).leads());
        cluster.write(text);
        cluster.crash(B);
        cluster.wires.heal();
    }

    private void takeCBackUnknownToB() {
        makeAbsent(C);
        cluster.wires.sift(A, B, AbsentVoterTest::hasEntries);
        cluster.start(C);
        cluster.await(() -> !cluster.status(C).members().former().isEmpty()
                && cluster.status(C).members().absent().isEmpty());
        cluster.run(100);
    }

    private void healAndExpect(String text) {
        cluster.wires.heal();
        cluster.write("afterwards");
        cluster.awaitAgreement();
        assertThat(cluster.history(0).contains(text)).isTrue();
    }
}
