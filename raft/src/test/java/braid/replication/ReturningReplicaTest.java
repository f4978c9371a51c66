package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static braid.replication.Cluster.D;
import static braid.replication.Cluster.E;
import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.FollowerView;
import braid.raft.LogPosition;
import braid.raft.Members;
import braid.raft.RaftMessage;
import braid.raft.RaftMessage.Answer;
import braid.raft.RaftMessage.Append;
import braid.raft.RaftMessage.Canvass;
import braid.raft.RaftMessage.Vote;
import braid.raft.Role;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for a replica that cannot know whether its disk is current. {@link History} catches any lost entry. */
class ReturningReplicaTest {
    private static final List<Integer> ALL = List.of(A, B, C);

    private final Cluster cluster = Cluster.of(6, 3);

    @Test
    void whatWasMeantForAnEarlierIncarnationEarnsNoTrust() {
        SimDisk.Image oldDisk = diskOf(B);
        List<Wires.Sent> firstReturn = new ArrayList<>();
        cluster.wires.tap = firstReturn::add;
        cluster.restartOn(B, oldDisk);
        cluster.awaitAgreement();
        cluster.wires.tap = sent -> {};
        saveOnAAndBOnly("order");

        cluster.isolate(B);
        cluster.restartOn(B, oldDisk);
        firstReturn.stream().filter(sent -> sent.to() == B).forEach(sent -> {
            cluster.deliver(sent);
            cluster.run(5);
        });

        assertThat(cluster.status(B).trusted()).isFalse();
        assertThat(cluster.status(B).waitingFor()).containsExactly(A, C);
    }

    @Test
    void itFollowsNobodyUntilEveryOtherVoterHasToldItsTerm() {
        SimDisk.Image oldDisk = deposeAUnnoticed();
        cluster.isolate(C);
        cluster.restartOn(B, oldDisk);

        letAProposeThroughB();

        assertThat(cluster.status(B).waitingFor()).containsExactly(C);
        healAndExpect("under the new leader");
    }

    @Test
    void itFollowsNoLeaderBelowTheHighestTerm() {
        SimDisk.Image oldDisk = deposeAUnnoticed();
        cluster.wires.sift(C, B, body -> !(body instanceof Answer));
        cluster.restartOn(B, oldDisk);

        letAProposeThroughB();

        assertThat(cluster.status(B).term())
                .isGreaterThanOrEqualTo(cluster.status(C).term());
        healAndExpect("under the new leader");
    }

    @Test
    void itDoesNotVoteAgainInATermInWhichItMayHaveVoted() {
        // A and C stand in one term. B votes for C, whose first entry gets nowhere, and then forgets.
        SimDisk.Image oldDisk = diskOf(B);
        LogPosition sharedLog =
                new LogPosition(cluster.status(A).lastTerm(), cluster.status(A).lastIndex());
        cluster.wires.sift(C, B, body -> body instanceof Append);
        cluster.wires.sift(C, A, body -> true);
        cluster.replicas(A).transferLeadership(0, C);
        cluster.await(() -> cluster.status(C).role() == Role.LEADER);
        long term = cluster.status(C).term();
        cluster.restartOn(B, oldDisk);
        cluster.await(() -> cluster.status(B).term() == term);
        List<Wires.Sent> votes = cluster.wires.trap(sent -> sent.isBetween(B, A) && sent.has(Vote.class));

        cluster.wires.slipIn(
                A, B, new RaftMessage(0, term, 1, RaftMessage.ANYONE, new Canvass(true, sharedLog, false)));
        cluster.run(20);
        assertThat(votes).isEmpty();

        cluster.wires.slipIn(
                A, B, new RaftMessage(0, term + 1, 1, RaftMessage.ANYONE, new Canvass(true, sharedLog, false)));
        cluster.run(20);
        assertThat(votes).hasSize(1);
    }

    @Test
    void trustTakesTheLeadersWholeLogAndNotItsCommitIndex() {
        // B saves an entry, and loses it while its ack is under way.
        SimDisk.Image oldDisk = diskOf(B);
        cluster.wires.sift(A, C, ReturningReplicaTest::hasEntries);
        long oldIncarnation = cluster.wires.incarnation(B, A);
        List<Wires.Sent> acks = cluster.wires.trap(
                sent -> sent.isBetween(B, A) && sent.message().incarnation() == oldIncarnation);
        cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.run(20);
        cluster.wires.sift(A, B, ReturningReplicaTest::hasEntries);
        cluster.restartOn(B, oldDisk);
        cluster.run(1_000);

        // A drops what a replaced process has sent, so the ack must come by way of the new one.
        acks.forEach(sent -> sent.message().raftMessages().forEach(ack -> cluster.wires.slipIn(B, A, ack)));
        cluster.await(() -> cluster.history(0).contains("order"));
        cluster.crash(A);
        cluster.run(3_000);

        assertThat(cluster.leader(0)).isNull();
        cluster.start(A);
        healAndExpect("order");
    }

    @Test
    void theAcksOfAnUntrustedReplicaCommitNothing() {
        cluster.wires.sift(A, C, ReturningReplicaTest::hasEntries);
        cluster.wires.sift(A, B, ReturningReplicaTest::hasEntries);
        long first = cluster.ledger(A).propose(Bytes.utf8("x".repeat(3_000)));
        cluster.ledger(A).propose(Bytes.utf8("y".repeat(3_000)));
        cluster.run(10);
        cluster.wires.sift(
                A,
                B,
                body -> body instanceof Append append
                        && append.entries().stream().anyMatch(entry -> entry.index() > first));
        cluster.crash(B);
        cluster.start(B);
        cluster.run(1_000);

        assertThat(cluster.status(A).followers()).contains(new FollowerView(B, first, false, true, false));
        assertThat(cluster.status(A).commitIndex()).isLessThan(first);
    }

    @Test
    void aLeaderWithoutATrustedMajorityIsOutOfTouchAndSoAreItsFollowers() {
        Cluster four = Cluster.of(4, 4);
        four.wires.sift(A, C, ReturningReplicaTest::hasEntries);
        four.wires.sift(A, D, ReturningReplicaTest::hasEntries);
        four.ledger(A).propose(Bytes.utf8("order"));
        for (int node : List.of(C, D)) {
            four.crash(node);
            four.start(node);
            four.run(500);
        }

        assertThat(four.status(A).role()).isEqualTo(Role.LEADER);
        assertThat(four.status(A).inTouch()).isFalse();
        assertThat(four.status(A).waitingFor()).containsExactly(C, D);
        assertThat(four.status(B).inTouch()).isFalse();
    }

    @Test
    void aWholeClusterComesBackFromAPowerCutWithOneOldDisk() {
        powerCutWithOnlyAKnowing("order");

        healAndExpect("order");
    }

    @Test
    void aMajorityThatIsUntrustedElectsNobody() {
        powerCutWithOnlyAKnowing("order");
        cluster.wires.sift(A, B, body -> body instanceof Canvass);
        cluster.wires.sift(A, C, body -> body instanceof Canvass);
        cluster.run(3_000);

        assertThat(ALL).allMatch(node -> cluster.status(node).role() != Role.LEADER);
        healAndExpect("order");
    }

    @Test
    void votingForAUnanimousWinnerEarnsNoTrust() {
        powerCutWithOnlyAKnowing("order");
        cluster.wires.sift(A, B, ReturningReplicaTest::hasEntries);
        cluster.wires.sift(A, C, ReturningReplicaTest::hasEntries);
        cluster.await(() -> cluster.status(A).role() == Role.LEADER);
        cluster.run(100);
        cluster.crash(A);
        cluster.run(3_000);

        assertThat(cluster.leader(0)).isNull();
        assertThat(cluster.status(B).waitingFor()).containsExactly(A);
        cluster.start(A);
        healAndExpect("order");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoEmptyVotersWaitForTheOperator(boolean catalogSaysNeverLed) {
        cluster.write("order");
        cluster.restartEmpty(B, catalogSaysNeverLed);
        cluster.restartEmpty(C, catalogSaysNeverLed);
        cluster.crash(A);
        cluster.start(A);
        cluster.run(3_000);

        assertThat(ALL).allMatch(node -> cluster.status(node).role() != Role.LEADER);
        assertThat(cluster.status(A).waitingFor()).containsExactly(B, C);
        cluster.replicas(A).forceRecover(0, ALL, 0);
        cluster.run(1_000);
        healAndExpect("order");
    }

    @Test
    void emptyVotersDoNotFoundAShardThatHasBeenLed() {
        ALL.forEach(node -> cluster.restartEmpty(node, false));
        cluster.run(3_000);

        assertThat(ALL).allMatch(node -> cluster.status(node).role() != Role.LEADER);
    }

    @Test
    void aRemovedReplicaNeverVotesAndNoCandidateBringsItBack() {
        cluster.moveTo(A, B, D);
        cluster.replicas(C).remove(0);
        cluster.run(100);
        List<Wires.Sent> votes = cluster.wires.trap(sent -> sent.from() == C && sent.has(Vote.class));

        cluster.wires.slipIn(
                B, C, new RaftMessage(0, 9, 1, RaftMessage.ANYONE, new Canvass(true, new LogPosition(9, 99), false)));
        cluster.run(1_000);

        assertThat(votes).isEmpty();
        assertThat(cluster.status(C)).isNull();
        assertThat(cluster.ledger(C).removed).isTrue();
    }

    @Test
    void tombstonesKeepAnOutdatedCatalogFromFoundingAShardAgain() {
        cluster.moveTo(D, E, 5);
        ALL.forEach(node -> cluster.replicas(node).remove(0));
        cluster.run(100);
        for (int node : ALL) {
            cluster.crash(node);
            cluster.start(node);
            cluster.replicas(node).ensure(0, Members.of(ALL), true);
        }
        cluster.run(3_000);

        assertThat(ALL).allMatch(node -> cluster.status(node).role() != Role.LEADER);
    }

    @Test
    void aReplicaThatLeftAndIsBackDoesNotElectAnOldDiskThatRemembersIt() {
        cluster.moveTo(A, B);
        cluster.replicas(C).remove(0);
        SimDisk.Image oldDisk = diskOf(A);
        cluster.moveTo(A, D, E);
        cluster.replicas(B).remove(0);
        cluster.write("order");
        cluster.run(100);

        // The others restart, so that none knows what is committed, and B is made anew as if to rejoin.
        List.of(A, D, E).forEach(cluster::crash);
        List.of(D, E).forEach(cluster::start);
        cluster.wires.cut(A, D);
        cluster.wires.cut(A, E);
        cluster.replicas(B).ensure(0, cluster.history(0).members(), false);
        cluster.restartOn(A, oldDisk);
        cluster.run(3_000);

        assertThat(cluster.status(A).role()).isNotEqualTo(Role.LEADER);
        healAndExpect("order");
    }

    @Test
    void aThirdVoterCountsOnlyOnceBothOthersKnowOfIt() {
        cluster.moveTo(A, B);
        cluster.wires.sift(
                A,
                B,
                body -> body instanceof Append append
                        && append.entries().stream()
                                .anyMatch(entry -> entry.members() != null
                                        && entry.members().isVoter(D)));
        cluster.replicas(A).changeMembers(0, List.of(A, B, D));
        cluster.run(1_000);

        assertThat(cluster.status(D).members().voters()).containsExactly(A, B, D);
        assertThat(cluster.history(0).members().voters()).containsExactly(A, B);
    }

    @Test
    void twoVotersLeftOfThreeAskTheThirdUntilTheyKnowThatItHasLeft() {
        SimDisk.Image oldDisk = diskOf(B);
        cluster.isolate(A);
        cluster.replicas(A).changeMembers(0, List.of(A, B));
        cluster.await(() -> cluster.ledger(B).leads() || cluster.ledger(C).leads());
        cluster.write("order");

        // C restarts, so that it no longer knows what is committed.
        cluster.crash(B);
        cluster.crash(C);
        cluster.start(C);
        cluster.wires.heal();
        cluster.wires.sift(C, A, body -> body instanceof Canvass);
        cluster.wires.sift(C, B, body -> body instanceof Canvass);
        cluster.restartOn(B, oldDisk);
        cluster.run(3_000);

        assertThat(cluster.status(A).role()).isNotEqualTo(Role.LEADER);
        healAndExpect("order");
    }

    @Test
    void withFiveVotersATrustedMajorityWillDoAtThePriceOfATerm() {
        Cluster five = Cluster.of(5, 5);
        five.write("order");
        long term = five.status(A).term();
        five.kill(E);
        five.restartEmpty(D, false);

        five.await(() -> five.ledger(D).serves()
                && five.ledger(D).applied == five.history(0).size());

        // E might have been standing in the next term with the vote of D's last incarnation.
        assertThat(five.status(D).term()).isGreaterThan(term + 1);
    }

    private static boolean hasEntries(RaftMessage.Body body) {
        return body instanceof Append append && !append.entries().isEmpty();
    }

    private SimDisk.Image diskOf(int node) {
        cluster.run(100);
        return cluster.host(node).disk().copy();
    }

    private void saveOnAAndBOnly(String text) {
        cluster.wires.cut(A, C);
        cluster.write(text);
    }

    private void powerCutWithOnlyAKnowing(String text) {
        SimDisk.Image oldDisk = diskOf(B);
        saveOnAAndBOnly(text);
        ALL.forEach(cluster::crash);
        cluster.wires.heal();
        cluster.start(A);
        cluster.restartOn(B, oldDisk);
        cluster.start(C);
    }

    /** Pauses A while C takes over and commits an entry. Returns B's disk from before. */
    private SimDisk.Image deposeAUnnoticed() {
        SimDisk.Image oldDisk = diskOf(B);
        cluster.isolate(A);
        cluster.host(A).pause();
        cluster.await(() -> cluster.ledger(B).leads() || cluster.ledger(C).leads());
        cluster.lead(C);
        cluster.write("under the new leader");
        return oldDisk;
    }

    private void letAProposeThroughB() {
        cluster.run(300);
        cluster.wires.join(A, B);
        cluster.host(A).resume();
        cluster.ledger(A).propose(Bytes.utf8("under the old leader"));
        cluster.run(2_000);
    }

    private void healAndExpect(String text) {
        cluster.wires.heal();
        cluster.write("afterwards");
        cluster.awaitAgreement();
        assertThat(cluster.history(0).contains(text)).isTrue();
    }
}
