package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.raft.RaftMessage.Append;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leads, and how soon, when nodes, wires and disks fail. All times are simulated. */
class LeadershipTest {
    private final Cluster cluster = Cluster.of(3, 3);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void aShardOfAnySizeIsFoundedAndSurvivesAPowerCut(int voters) {
        Cluster sized = Cluster.of(voters, voters);
        sized.writeMany(120);
        IntStream.range(0, voters).forEach(sized::crash);
        IntStream.range(0, voters).forEach(sized::start);
        sized.write("afterwards");
        sized.awaitAgreement();

        assertThat(sized.history(0).size()).isGreaterThan(121);
    }

    @Test
    void aPowerCutJustAfterTheFirstElectionNeedsNoOperator() {
        Cluster fresh = new Cluster(1, 3);
        List.of(A, B, C).forEach(fresh::start);
        fresh.wires.sift(A, B, body -> body instanceof Append);
        fresh.wires.sift(A, C, body -> body instanceof Append);
        fresh.createShard(0, List.of(A, B, C));
        fresh.run(100);
        assertThat(fresh.status(A).lastIndex()).isOne();

        List.of(A, B, C).forEach(fresh::crash);
        fresh.wires.heal();
        List.of(A, B, C).forEach(fresh::start);

        fresh.write("order");
    }

    @Test
    void aKilledLeaderIsReplacedInOneTermWithinATick() {
        for (long seed = 0; seed < 50; seed++) {
            Cluster each = new Cluster(seed, 3).found(3);
            each.keepWriting(100, 1_000);
            each.run(100 + seed);
            long term = each.status(A).term();
            each.kill(A);

            assertThat(each.millisUntil(() -> each.leader(0) != null)).isLessThan(65);
            assertThat(each.leader(0).replica.term()).isEqualTo(term + 1);
        }
    }

    @Test
    void aSilentLeaderIsReplacedWithin800Milliseconds() {
        cluster.host(A).pause();

        assertThat(cluster.millisUntil(
                        () -> cluster.ledger(B).leads() || cluster.ledger(C).leads()))
                .isBetween(450L, 800L);
    }

    @Test
    void aPausedFollowerBlamesNobody() {
        long term = cluster.status(A).term();
        cluster.host(B).pause();
        cluster.run(5_000);
        cluster.host(B).resume();
        cluster.write("order");
        cluster.awaitAgreement();

        assertThat(cluster.status(A).term()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aOneWayCutFromOneFollowerDisturbsNobodyElse(boolean towardLeader) {
        long term = cluster.status(A).term();
        cluster.wires.cutOneWay(towardLeader ? B : A, towardLeader ? A : B);
        cluster.run(3_000);
        cluster.write("order");
        assertThat(cluster.status(B).inTouch()).isFalse();

        cluster.wires.heal();
        cluster.awaitAgreement();
        assertThat(cluster.status(A).term()).isEqualTo(term);
    }

    @Test
    void aLeaderThatCanSpeakButNotHearIsReplaced() {
        cluster.wires.cutOneWay(B, A);
        cluster.wires.cutOneWay(C, A);

        assertThat(cluster.millisUntil(
                        () -> cluster.ledger(B).leads() || cluster.ledger(C).leads()))
                .isLessThan(900);
        assertThat(cluster.status(A).inTouch()).isFalse();
        assertThat(cluster.status(A).waitingFor()).containsExactly(B, C);
    }

    @Test
    void aLeaderWithAStalledDiskGoesOnCommittingAndThenHandsOver() {
        cluster.host(A).disk().setStalled(true);

        long index = cluster.ledger(A).propose(Bytes.utf8("order"));
        assertThat(cluster.millisUntil(() -> cluster.ledger(A).applied == index))
                .isLessThan(10);
        assertThat(cluster.millisUntil(
                        () -> cluster.ledger(B).leads() || cluster.ledger(C).leads()))
                .isLessThan(1_200);
    }

    @Test
    void aFollowerThatIsLeftBehindDoesNotLookIdle() {
        cluster.checkpointEvery = Integer.MAX_VALUE;
        cluster.host(C).disk().setStalled(true);
        Loop.Timer load = cluster.keepWriting(1_000, 5_000);
        cluster.run(1_000);

        assertThat(cluster.ledger(C).serves()).isFalse();
        assertThat(cluster.status(C).lastIndex()).isLessThan(30); // It holds little that it cannot save.
        cluster.host(C).disk().setStalled(false);
        load.cancel();
        cluster.awaitAgreement();
    }

    @Test
    void leadershipDoesNotGoRoundAmongDisksThatAreAllSlow() {
        List.of(A, B, C).forEach(node -> cluster.host(node).disk().setSyncTime(Duration.ofSeconds(3)));
        cluster.keepWriting(100, 3_000_000);
        cluster.run(20_000);
        long term = cluster.status(A).term();

        cluster.run(300_000);

        assertThat(cluster.status(A).term()).isEqualTo(term);
    }

    @Test
    void slowDisksStillElect() {
        List.of(A, B, C).forEach(node -> cluster.host(node).disk().setSyncTime(Duration.ofMillis(900)));
        cluster.kill(A);

        cluster.write("order");
    }

    @Test
    void aTransferUnderLoadStopsProposalsForMillisecondsAndLosesNone() {
        cluster.keepWriting(100, 300);
        cluster.run(100);
        cluster.replicas(A).transferLeadership(0, C);
        cluster.await(() -> !cluster.ledger(A).leads());
        long proposed = cluster.status(A).lastIndex();

        assertThat(cluster.millisUntil(cluster.ledger(C)::leads)).isLessThan(10);
        assertThat(cluster.ledger(C).applied).isEqualTo(proposed + 1);
    }

    @Test
    void aTransferToAFollowerThatDoesNotKeepUpStopsNothing() {
        cluster.host(C).disk().setStalled(true);
        cluster.write("order");
        cluster.replicas(A).transferLeadership(0, C);

        assertThat(cluster.world.tryRunUntil(() -> !cluster.ledger(A).leads(), 3_000_000))
                .isFalse();
    }
}
