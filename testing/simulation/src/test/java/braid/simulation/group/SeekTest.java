package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.SeekOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.wire.Bytes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SeekTest {
    private final Rig rig = new Rig(1, 2);
    private final Team team = new Team(rig, "search", false);
    private final braid.client.Groups groups = rig.client.groups();

    @BeforeEach
    void makeAGroupThatHasReadNothing() {
        rig.world.await(groups.checkpoints("search", Rig.FEED, Start.earliest()));
        rig.writeRound();
    }

    @Test
    void aChangesCursorStepsOverThatChangeAndNoOther() {
        Change bad = read(ReadOptions.feed(Rig.FEED).streams(1)).get(0);
        assertThat(rig.lagOf(rig.world.await(groups.previewSeek("search", Start.after(bad.cursor())))))
                .isEqualTo(199);
        assertThat(rig.lagOf(rig.show(team))).isEqualTo(200);

        rig.world.await(groups.seek("search", Start.after(bad.cursor())));
        team.hire();
        rig.runFor(1000);

        rig.written.remove(bad.keyText());
        assertThat(team.database.values()).isEqualTo(rig.written);
    }

    @Test
    void aPartitionsCursorMovesNoStream() {
        rig.world.await(groups.checkpoints("audit", "orders", Start.earliest()));
        Start after =
                Start.after(read(ReadOptions.feed("orders").partition(5)).get(0).cursor());

        assertRefused(ErrorCode.CURSOR_FOREIGN, "one partition", "audit", SeekOptions.to(after));
        assertThat(rig.lagOf(rig.world.await(groups.show("audit")))).isEqualTo(200);
    }

    @Test
    void aStartMovesOnlyTheStreamThatIsNamed() {
        List<Long> before = lags(rig.show(team));
        assertThat(lags(seek("search", SeekOptions.to(Start.latest()).stream(0))))
                .containsExactly(0L, before.get(1));
        assertThat(lags(seek("search", SeekOptions.to(Start.earliest()).stream(0))))
                .isEqualTo(before);
    }

    @Test
    void aCursorOfTheWholeFeedIsAPointInEveryStream() {
        List<Change> all = read(ReadOptions.feed(Rig.FEED));
        long inFirstStream = lags(rig.show(team)).get(0);
        SeekOptions toTheEnd = SeekOptions.to(Start.after(all.get(199).cursor()));
        assertThat(lags(seek("search", toTheEnd.stream(1)))).containsExactly(inFirstStream, 0L);

        seek("search", SeekOptions.to(Start.after(all.get(149).cursor())));
        team.hire();
        rig.runFor(1000);
        assertThat(team.database.values().keySet())
                .containsExactlyInAnyOrderElementsOf(
                        all.subList(150, 200).stream().map(Change::keyText).toList());
    }

    @Test
    void oneStreamCannotCrossAHandOffIfKeysWouldComeOutOfOrder() {
        rig.move(0, 1);
        rig.writeRound();
        String why = "Stream 0 gave partitions to stream 1";
        rig.assertRefused(ErrorCode.CONFLICT, why, groups.seek("search", SeekOptions.to(Start.latest()).stream(1)));

        seek("search", SeekOptions.to(Start.latest()).stream(0));
        assertThat(rig.lagOf(seek("search", SeekOptions.to(Start.latest()).stream(1))))
                .isZero();
        rig.assertRefused(ErrorCode.CONFLICT, why, groups.seek("search", SeekOptions.to(Start.earliest()).stream(0)));

        seek("search", SeekOptions.to(Start.earliest()).stream(1));
        seek("search", SeekOptions.to(Start.earliest()).stream(0));
        team.hire();
        team.assertGetsEverythingOnceInOrder();
    }

    @Test
    void aSeekThatContradictsItselfOrTheGroupMovesNothing() {
        Cursor ofFirst = read(ReadOptions.feed(Rig.FEED).streams(0)).get(0).cursor();
        Cursor ofTable = read(ReadOptions.feed("orders")).get(0).cursor();

        assertRefused(
                ErrorCode.INVALID_ARGUMENT,
                "of stream 0, not 1",
                "search",
                SeekOptions.to(Start.after(ofFirst)).stream(1));
        assertRefused(ErrorCode.CURSOR_FOREIGN, "not from 'changes'", "search", SeekOptions.to(Start.after(ofTable)));
        assertRefused(ErrorCode.NOT_FOUND, "0 to 1", "search", SeekOptions.to(Start.latest()).stream(2));
        assertRefused(
                ErrorCode.INVALID_ARGUMENT,
                "not 'orders'",
                "search",
                SeekOptions.to(Start.latest()).feed("orders"));
        assertRefused(ErrorCode.INVALID_ARGUMENT, "Only a Kafka group", "search", SeekOptions.toOffset(1).stream(0));
        assertRefused(
                ErrorCode.INVALID_ARGUMENT,
                "either cursors",
                "search",
                SeekOptions.to(Start.after(ofFirst).orElse(Start.latest())));
        assertThat(rig.lagOf(rig.show(team))).isEqualTo(200);
    }

    @Test
    void aKafkaGroupGetsTheOffsetRightAfterAnyCursor() {
        rig.writeRound();
        writeKafkaGroup(List.of(), Rig.FEED);
        List<Change> changes = read(ReadOptions.feed(Rig.FEED).streams(1));
        for (int i = 0; i < changes.size(); i++) {
            assertThat(offsets(seek(
                            "billing", SeekOptions.to(Start.after(changes.get(i).cursor())))))
                    .containsExactly(5L, i + 1L);
        }
        assertThat(rig.world
                        .await(rig.client.call(new ReadKafkaGroup("billing")))
                        .state())
                .isEqualTo(Bytes.utf8("state"));
    }

    @Test
    void aKafkaGroupMovesToAnEdgeATimeOrAnOffsetThatExists() {
        List<Long> round = lags(rig.show(team));
        rig.runFor(2000);
        Instant between = Instant.ofEpochMilli(rig.host(0).loop().wallMicros() / 1000);
        rig.runFor(2000);
        rig.writeRound();
        writeKafkaGroup(List.of(), Rig.FEED);

        assertThat(offsets(seek("billing", SeekOptions.to(Start.at(between))))).isEqualTo(round);
        assertThat(offsets(seek("billing", SeekOptions.to(Start.earliest()).stream(1))))
                .containsExactly(round.get(0), 0L);
        assertThat(offsets(seek("billing", SeekOptions.toOffset(7).stream(0)))).containsExactly(7L, 0L);
        assertRefused(
                ErrorCode.INVALID_ARGUMENT,
                "from 0 to " + 2 * round.get(0),
                "billing",
                SeekOptions.toOffset(401).stream(0));
        assertThat(rig.lagOf(seek("billing", SeekOptions.to(Start.at(between.plusSeconds(3600))))))
                .isZero();

        rig.writeRound();
        assertThat(read(ReadOptions.feed(Rig.FEED)).get(599).time()).isBefore(between.plusSeconds(60));
    }

    @Test
    void aKafkaGroupOfSeveralTopicsMovesInTheOneThatIsNamed() {
        writeKafkaGroup(List.of(), Rig.FEED, "orders");
        assertRefused(
                ErrorCode.INVALID_ARGUMENT, "reads changes, orders", "billing", SeekOptions.toOffset(1).stream(0));
        assertThat(offsets(seek("billing", SeekOptions.toOffset(1).stream(0).feed("orders"))))
                .containsExactly(5L, 5L, 1L, 5L);
    }

    @Test
    void aKafkaGroupRefusesASeekWhileItHasMembersOrByACursorOfAStreamThatHasMoved() {
        writeKafkaGroup(List.of(new KafkaMember("till", List.of(), 0)), Rig.FEED);
        assertRefused(ErrorCode.CONFLICT, "till", "billing", SeekOptions.to(Start.latest()));

        rig.move(0, 1);
        rig.writeRound();
        Cursor moved = rig.world
                .await(groups.checkpoints("late", Rig.FEED, Start.latest()))
                .get(1);
        assertRefused(ErrorCode.INVALID_ARGUMENT, "have moved", "billing", SeekOptions.to(Start.after(moved)));
    }

    /** Makes the Kafka group {@code billing}, at offset 5 in two partitions of each topic. */
    private void writeKafkaGroup(List<KafkaMember> members, String... topics) {
        List<KafkaOffset> offsets = new ArrayList<>();
        for (String topic : topics) {
            long identity = rig.world.await(rig.client.describe(topic)).identity();
            IntStream.range(0, 2).forEach(stream -> offsets.add(new KafkaOffset(topic, stream, 5, "", identity)));
        }
        rig.world.await(rig.client
                .groups()
                .change(
                        "billing",
                        ticket -> new WriteKafkaGroup(
                                "billing", new KafkaGroup(0, members, offsets, Bytes.utf8("state")), ticket)));
    }

    private GroupStatus seek(String group, SeekOptions options) {
        return rig.world.await(groups.seek(group, options));
    }

    private void assertRefused(ErrorCode code, String words, String group, SeekOptions options) {
        rig.assertRefused(code, words, groups.seek(group, options));
    }

    private List<Change> read(ReadOptions options) {
        Reader reader = rig.world.await(rig.client.openReader(options.untilNow()));
        List<Change> changes = new ArrayList<>();
        rig.world.runUntil(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                changes.addAll(batch.changes());
            }
            return reader.isFinished();
        });
        return changes;
    }

    private static List<Long> lags(GroupStatus status) {
        return status.streams().stream().map(stream -> stream.lag().changes()).toList();
    }

    private static List<Long> offsets(GroupStatus status) {
        return status.streams().stream().map(StreamStatus::offset).toList();
    }
}
