package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.protocol.GroupProtocol.Choice;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.JoinedAfter;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Purpose;
import braid.protocol.GroupProtocol.Sync;
import braid.shard.subscription.ExpiryCheck;
import braid.simulation.check.Write;
import braid.testing.World;
import java.util.List;

/**
 * Puts a group at a random point of a healed cluster's past, and compares its coordinator's word with real reads from its checkpoints.
 * A worker that reads in pages must be told within two seconds if one of them has expired, and never if none has.
 */
final class StandingGroup {
    private static final String GROUP = "standing";
    private static final long TOLD_WITHIN_MICROS = 2_000_000;

    private final World world;
    private final SimCluster cluster;
    private final BraidClient client;
    private final Feed feed;

    StandingGroup(SimCluster cluster) {
        this.world = cluster.world;
        this.cluster = cluster;
        this.client = cluster.client(cluster.newHost("standing-worker"));
        this.feed = cluster.pick(cluster.feeds());
    }

    void run() {
        Write last = cluster.pick(
                cluster.history.writes().stream().filter(Write::isPlaced).toList());
        List<Cursor> checkpoints = world.await(client.groups()
                .checkpoints(
                        GROUP, feed.name(), Start.afterStamp(last.position().stamp())));
        Member member = new Member(1, "standing", Choice.AUTOMATIC, 600_000);
        world.await(client.groups()
                .change(GROUP, ticket -> new Join(GROUP, feed.id(), Kind.CHECKPOINTS, member, null, ticket)));
        Sync read = new Sync(GROUP, member.id(), Purpose.READ, 0, 0, List.of(), JoinedAfter.UNKNOWN);

        boolean hadExpired = checkpoints.stream().anyMatch(this::hasExpired);
        long deadline = world.nowMicros() + TOLD_WITHIN_MICROS;
        boolean told = false;
        while (!told && world.nowMicros() < deadline) {
            told = isRefused(() -> world.await(client.call(read)));
            world.runFor(100_000);
        }
        check(told || !hadExpired, "A coordinator did not tell of an expired checkpoint", feed.name(), checkpoints);
        check(
                !told
                        || hasTrimmedAfter(last.position().stamp())
                        || checkpoints.stream().anyMatch(this::hasExpired),
                "A coordinator called a readable checkpoint expired",
                feed.name(),
                checkpoints);
    }

    /** A leader's trim is final, though a follower or a ring of pages may serve the change for a moment longer. */
    private boolean hasTrimmedAfter(long stamp) {
        return cluster.history.writes().stream()
                .filter(write -> write.isPlaced() && write.position().stamp() > stamp)
                .filter(write -> feed.tables().contains(write.table()))
                .filter(write -> feed.prefixes().isEmpty()
                        || feed.prefixes().stream().anyMatch(write.key().text()::startsWith))
                .anyMatch(write -> write.position().stamp() <= trimmedThrough(write.table(), write.shard()));
    }

    private long trimmedThrough(Table table, int shard) {
        return cluster.leaderOf(shard)
                .map(leader -> SimCluster.shardOn(leader, shard))
                .map(replica -> ExpiryCheck.trimsOf(replica).of(table.id()))
                .orElse(0L);
    }

    /** A reader can get empty batches before its error, so it reads on to a change, a hand-off or the end. */
    private boolean hasExpired(Cursor checkpoint) {
        try (Reader reader = world.await(client.openReader(
                ReadOptions.feed(feed.name()).from(Start.after(checkpoint)).untilNow()))) {
            boolean[] answered = {false};
            return isRefused(() -> cluster.await(
                    "a stream to answer", () -> answered[0] = answered[0] || hasGoneOn(reader), cluster::toString));
        }
    }

    private static boolean hasGoneOn(Reader reader) {
        Batch batch = reader.poll();
        return reader.isFinished() || (batch != null && (!batch.changes().isEmpty() || batch.handOff() != null));
    }

    private static boolean isRefused(Runnable request) {
        try {
            request.run();
            return false;
        } catch (BraidException refusal) {
            check(refusal.code() == ErrorCode.CURSOR_EXPIRED, "A healthy cluster refused a read", refusal);
            return true;
        }
    }
}
