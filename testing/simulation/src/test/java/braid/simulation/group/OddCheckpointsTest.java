package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.group.GroupRecord.FeedName;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.ReadProtocol.Located;
import braid.shard.Registers.Put;
import braid.wire.MalformedException;
import braid.wire.Records;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No numbers in a stored checkpoint stop or hang the nodes that later read it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OddCheckpointsTest {
    private static final int CHANGES = 5;

    /** The stored form of a group, without the checks. */
    private record RawGroup(
            Kind kind,
            String owner,
            FeedName feed,
            Located start,
            List<Member> members,
            List<RawSeat> seats,
            KafkaGroup kafka) {}

    private record RawSeat(
            Position position, int recoveries, long holder, long heir, long epoch, int leaderEpoch, long earliestAt) {}

    private final Rig rig = new Rig(1, 1);
    private final SplittableRandom random = new SplittableRandom(1);
    private long stamp;

    @BeforeEach
    void write() {
        rig.world.await(rig.client.admin().createTable("stock", 16, "/", 1));
        rig.world.await(rig.client.admin().createFeed("prefixed", List.of("stock"), List.of("a/"), 1));
        for (int i = 0; i < CHANGES; i++) {
            long saved = rig.world
                    .await(rig.client.writer().put("stock", "a/" + i, ""))
                    .stamp();
            stamp = i == 0 ? saved : stamp;
        }
    }

    @Test
    void aCursorWithNumbersOutOfRangeIsNeitherMadeNorDecoded() {
        record RawCursor(long feedIdentity, int stream, Position position, Lineage lineage) {}
        for (RawCursor odd : List.of(
                new RawCursor(1, 0, Position.START, Lineage.of(-1)),
                new RawCursor(1, 0, new Position(-1, 0, 0), Lineage.NONE),
                new RawCursor(1, 0, new Position(stamp, 1, -5), Lineage.NONE),
                new RawCursor(1, 0, new Position(stamp, PartitionIds.END, 2), Lineage.NONE),
                new RawCursor(1, 0, new Position(stamp, Long.MAX_VALUE, Long.MAX_VALUE), Lineage.NONE))) {
            assertThatThrownBy(() -> new Cursor(1, 0, odd.position, odd.lineage))
                    .hasMessageContaining("Not a valid cursor");
            assertThatThrownBy(() -> Records.decode(Cursor.class, Records.encode(RawCursor.class, odd)))
                    .isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void whatAnOlderReleaseStoredCountsAsTheNearestRealCheckpoint() {
        store("team", "prefixed", new RawSeat(new Position(stamp, Long.MAX_VALUE, Long.MAX_VALUE), -1, 0, 0, 0, 0, 0));

        for (int again = 0; again < 3; again++) {
            assertThat(rig.lagOf(rig.world.await(rig.client.groups().show("team"))))
                    .isEqualTo(CHANGES - 1);
        }
        Cursor checkpoint = rig.world.await(rig.client.groups().checkpoint("team", "prefixed", 0, null));
        assertThat(checkpoint.position()).isEqualTo(Position.passed(stamp));
        assertThat(checkpoint.recoveries()).isZero();
    }

    @Test
    void anyStoredNumbersCanBeShownReadFromAndSoughtAway() {
        for (int i = 0; i < 400; i++) {
            String group = "team" + i;
            String feed = i % 2 == 0 ? "prefixed" : "stock";
            Position position = new Position(number(), number(), number());
            store(group, feed, new RawSeat(position, (int) number(), 0, 0, 0, (int) number(), number()));

            rig.world.await(rig.client.groups().show(group));
            Cursor checkpoint = rig.world.await(rig.client.groups().checkpoint(group, feed, 0, null));
            var reading =
                    rig.client.openReader(ReadOptions.feed(feed).streams(0).from(Start.after(checkpoint)));
            rig.runFor(100);
            var unused = reading.thenAccept(Reader::close);
            assertThat(rig.lagOf(rig.world.await(rig.client.groups().seek(group, Start.earliest()))))
                    .isEqualTo(CHANGES);
        }
    }

    private long number() {
        long[] edges = {0, 0, 0, 0, stamp, stamp, PartitionIds.of(2, 8), PartitionIds.END, 1L << 48, Long.MAX_VALUE};
        return edges[random.nextInt(edges.length)] + (random.nextBoolean() ? 0 : random.nextInt(-2, 3));
    }

    private void store(String group, String feedName, RawSeat seat) {
        Feed feed = rig.world.await(rig.client.describe(feedName));
        FeedName named = new FeedName(feed.id(), feed.identity(), feedName);
        RawGroup raw =
                new RawGroup(Kind.CHECKPOINTS, "", named, new Located(0, 0), List.of(), List.of(seat), KafkaGroup.NONE);
        Put put = new Put("group/" + group, Put.ANY, Records.encode(RawGroup.class, raw));
        rig.world.await(rig.leadingShardOf(group).update(List.of(put)));
    }
}
