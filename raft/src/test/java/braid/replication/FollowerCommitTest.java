package braid.replication;

import static braid.replication.Cluster.A;
import static braid.replication.Cluster.B;
import static braid.replication.Cluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.RaftMessage.Ack;
import braid.raft.RaftMessage.Append;
import braid.raft.RaftMessage.Confirm;
import braid.raft.RaftMessage.Confirmed;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A follower with readers commits what it and its leader have saved. Acks are taken out here, so the leader commits nothing. */
class FollowerCommitTest {
    private Cluster cluster = withReaders(3);

    @Test
    void aFollowerAppliesWhatItAndItsLeaderHaveSavedBeforeTheLeaderKnows() {
        long index = proposeUnheard();

        assertThat(cluster.ledger(B).applied).isEqualTo(index);
        assertThat(cluster.ledger(A).applied).isLessThan(index);
    }

    @Test
    void whatAFollowerHasCommittedOutlivesItsLeadersDisk() {
        cluster.isolate(C);
        long index = proposeUnheard();
        assertThat(cluster.ledger(B).applied).isEqualTo(index);

        cluster.restartEmpty(A, false);
        cluster.wires.heal();
        cluster.write("afterwards");
        cluster.awaitAgreement();

        assertThat(cluster.ledger(C).applied).isGreaterThan(index);
    }

    @Test
    void aFollowerWaitsForItsLeadersDisk() {
        cluster.host(A).disk().setStalled(true);

        assertThat(proposeUnheard()).isGreaterThan(cluster.ledger(B).applied);
    }

    @Test
    void aFollowerWaitsForItsOwnDisk() {
        cluster.host(B).disk().setStalled(true);

        assertThat(proposeUnheard()).isGreaterThan(cluster.ledger(B).applied);
    }

    @Test
    void aFollowerWithASlowDiskHearsAtOnceOfWhatTheOthersHaveCommitted() {
        cluster.host(A).disk().setSyncTime(Duration.ofNanos(10_000));
        cluster.host(B).disk().setStalled(true);
        cluster.write("order");
        long index = cluster.ledger(A).applied;

        assertThat(cluster.millisUntil(() -> cluster.ledger(B).applied == index))
                .isZero();
    }

    @Test
    void twoOfFiveVotersCommitNothing() {
        cluster = withReaders(5);

        assertThat(proposeUnheard()).isGreaterThan(cluster.ledger(B).applied);
    }

    @Test
    void anUntrustedFollowerCommitsNothingByItself() {
        cluster.crash(B);
        cluster.write("missed");
        cluster.wires.sift(
                A, B, body -> body instanceof Append append && !append.entries().isEmpty());
        cluster.start(B);
        cluster.run(500);
        List<Long> vouched = vouchedTo(B);
        cluster.host(C).disk().setStalled(true);
        cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.run(500);

        assertThat(cluster.status(B).trusted()).isFalse();
        assertThat(vouched).isNotEmpty().containsOnly(0L);
    }

    @Test
    void aNewLeaderVouchesForNothingUntilAnEntryOfItsTermIsCommitted() {
        cluster.host(C).disk().setSyncTime(Duration.ofMillis(20));
        List<Long> vouched = vouchedTo(C);
        cluster.kill(A);
        cluster.await(() -> cluster.leader(0) != null);

        assertThat(cluster.leader(0)).isSameAs(cluster.ledger(B));
        assertThat(vouched).isNotEmpty().containsOnly(0L);
    }

    @Test
    void aClusterOfAnEarlierVersionIsSentNothingNew() {
        cluster.version = 8;
        List<Long> vouched = vouchedTo(B);
        cluster.writeMany(3);

        assertThat(vouched).isNotEmpty().containsOnly(0L);
    }

    @Test
    void aReadOfThePresentAtTheLeaderHasAllThatAFollowerHasShown() {
        cluster.wires.sift(B, A, body -> body instanceof Ack);
        cluster.host(C).disk().setStalled(true);
        long index = cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.await(() -> cluster.ledger(B).applied == index);
        cluster.wires.sift(A, B, body -> body instanceof Confirm);
        CompletableFuture<Void> pause = new CompletableFuture<>();
        cluster.ledger(A).replica.pauseApplying(pause);

        CompletableFuture<Long> seen = readThePresent();
        cluster.run(20);
        cluster.wires.sift(A, B, body -> false);
        cluster.run(200);
        pause.complete(null);
        cluster.await(seen::isDone);

        assertThat(seen).isCompletedWithValue(index);
    }

    @Test
    void aReadOfThePresentOutlastsAVouchedFollowerThatDies() {
        cluster.host(C).disk().setStalled(true);
        cluster.crash(B);
        long index = cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.run(20);

        CompletableFuture<Long> seen = readThePresent();
        cluster.run(500);
        assertThat(seen).as("the dead follower may have shown the entry").isNotDone();
        cluster.host(C).disk().setStalled(false);
        cluster.run(100);

        assertThat(seen).isCompletedWithValue(index);
    }

    @Test
    void aReadOfThePresentDoesNotWaitForASilentFollowerThatIsVouchedLaterEntries() {
        cluster.host(C).disk().setSyncTime(Duration.ofMillis(30));
        cluster.wires.sift(B, A, body -> body instanceof Ack || body instanceof Confirmed);
        cluster.keepWriting(1, 10_000);
        cluster.run(100);

        CompletableFuture<Long> seen = readThePresent();
        cluster.run(500);

        assertThat(seen).isDone();
    }

    @Test
    void aReadOfThePresentDoesNotWaitForTheEntriesOfLaterReads() {
        CompletableFuture<Void> pause = new CompletableFuture<>();
        cluster.ledger(A).replica.pauseApplying(pause);
        cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.run(20);
        CompletableFuture<Long> first = readThePresent();
        cluster.run(20);
        for (int i = 0; i < 100; i++) {
            cluster.ledger(A).propose(Bytes.utf8("later"));
        }
        cluster.run(100);
        CompletableFuture<Long> second = readThePresent();
        cluster.run(20);

        pause.complete(null);

        assertThat(cluster.world.await(first)).isLessThan(cluster.world.await(second));
    }

    /** Returns how much A has applied when it answers, or 0 if it does not lead. */
    private CompletableFuture<Long> readThePresent() {
        Ledger leader = cluster.ledger(A);
        return leader.replica.confirmCommitted().thenApply(leads -> leads ? leader.applied : 0);
    }

    private static Cluster withReaders(int voters) {
        Cluster cluster = new Cluster(1, voters);
        cluster.hasReaders = true;
        return cluster.found(voters);
    }

    private long proposeUnheard() {
        cluster.nodesUp().forEach(node -> cluster.wires.sift(node, A, body -> body instanceof Ack));
        long index = cluster.ledger(A).propose(Bytes.utf8("order"));
        cluster.run(100);
        return index;
    }

    /** Returns a list that gets what each append to a node vouches for beyond its commit index. */
    private List<Long> vouchedTo(int node) {
        List<Long> vouched = new ArrayList<>();
        cluster.wires.tap = sent -> sent.message().raftMessages().forEach(message -> {
            if (sent.to() == node && message.body() instanceof Append append) {
                vouched.add(Math.max(0, append.vouched() - append.commit()));
            }
        });
        return vouched;
    }
}
