package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.SkipOptions;
import braid.client.Skipped;
import braid.client.Source;
import braid.client.Start;
import braid.group.GroupRecord;
import braid.group.GroupRegister;
import braid.group.Skips;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.model.Limits;
import braid.model.Partitioner;
import braid.model.View;
import braid.protocol.GroupProtocol;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group passes over one named change, and no other. */
class SkipTest {
    private final Rig rig = new Rig(1, 2);
    private final Team team = new Team(rig, "search", false);
    private final braid.client.Groups groups = rig.client.groups();
    private List<Change> all = List.of();

    @BeforeEach
    void makeAGroupThatHasReadNothing() {
        rig.world.await(rig.client.admin().createTable("rejects", 2));
        rig.world.await(groups.checkpoints("search", Rig.FEED, Start.earliest()));
        rig.writeRound();
        all = read(ReadOptions.feed(Rig.FEED));
    }

    @Test
    void aSkipIsListedUntilItIsPassedAndARewindThenGetsTheChange() {
        Change bad = all.get(100);
        rig.world.await(groups.previewSkip("search", of(bad).deadLetters("rejects")));
        assertThat(rig.show(team).pendingSkips()).isEmpty();
        skip("search", of(bad));
        assertThat(rig.show(team).pendingSkips()).hasSize(1);

        Team.Worker worker = team.hire();
        rig.runFor(1000);
        rig.written.remove(bad.keyText());
        assertThat(team.database.values()).isEqualTo(rig.written);
        assertThat(rig.show(team).pendingSkips()).isEmpty();
        assertThat(skip("search", of(bad).deadLetters("rejects")).passed()).isTrue();
        assertThat(read(ReadOptions.feed("rejects"))).isEmpty();

        worker.leave();
        rig.world.await(groups.seek("search", Start.earliest()));
        assertThat(drain(rig.world.await(groups.peek("search", true)))).hasSize(200);
    }

    @Test
    void aRepeatedSkipMakesOneCopyThatSaysWhereItIsFrom() {
        Change bad = all.get(7);
        skip("search", of(bad).deadLetters("rejects"));
        skip("search", of(bad).deadLetters("rejects"));

        assertThat(read(ReadOptions.feed("rejects"))).singleElement().satisfies(copy -> {
            assertThat(copy.key()).isEqualTo(bad.key());
            assertThat(copy.value()).isEqualTo(bad.value());
            assertThat(copy.headers())
                    .extracting(Header::valueText)
                    .containsExactly("search", "orders/" + bad.partition() + "/" + bad.sequence());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Limits.NAME_CHARS})
    void aValueThatOnlyANamedWriterCanSaveGetsItsCopyToo(int nameChars) {
        String table = "r".repeat(nameChars);
        rig.world.await(rig.client.admin().createTable(table, 2));
        Bytes value = Bytes.utf8("x".repeat(2 << 20));
        var source = rig.world.await(rig.client.openNamedWriter("source"));
        source.put("orders", Bytes.utf8("large"), value, Bytes.utf8("1"));
        rig.world.await(source.flush());

        skip("search", of(read(ReadOptions.feed(Rig.FEED)).get(200)).deadLetters(table));

        assertThat(read(ReadOptions.feed(table))).map(Change::value).containsExactly(value);
    }

    @Test
    void aSkipThatFailsAfterItsCopyMakesNoSecondOne() {
        Change bad = all.get(7);
        SimHost desk = rig.world.host("desk");
        rig.world.network().intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof GroupProtocol.SkipChange skip && !skip.preview()) {
                rig.world.schedule(0, desk::crash);
            } else {
                wire.accept(envelope, 0);
            }
        });
        var unused = rig.connect(desk).groups().skip("search", of(bad).deadLetters("rejects"));
        rig.world.runUntil(() -> !desk.isUp());
        rig.world.network().intercept(null);
        assertThat(rig.show(team).skips()).isEmpty();
        assertThat(read(ReadOptions.feed("rejects"))).hasSize(1);

        skip("search", of(bad).deadLetters("rejects"));

        assertThat(rig.show(team).skips()).hasSize(1);
        assertThat(read(ReadOptions.feed("rejects"))).hasSize(1);
    }

    @Test
    void aGroupWithItsOwnCursorsTakesASkipBehindItsLastReport() {
        Team.Worker worker = new Team(rig, "copy", true).hire();
        rig.runFor(3000);
        worker.leave();
        Change bad = all.get(7);

        skip("copy", of(bad).deadLetters("rejects"));
        skip("copy", of(bad).deadLetters("rejects"));

        GroupStatus status = rig.world.await(groups.show("copy"));
        assertThat(status.skips()).singleElement().matches(status::isPast);
        assertThat(read(ReadOptions.feed("rejects"))).hasSize(1);
    }

    @Test
    void nothingIsSkippedIfTheCopyOrTheCursorIsRefused() {
        Change bad = all.get(7);
        rig.world.await(rig.client.admin().createPinnedTable("pinned", 1, Partitioner.ANY));
        rig.assertRefused(ErrorCode.INVALID_ARGUMENT, "pinned", groups.skip("search", of(bad).deadLetters("pinned")));
        rig.assertRefused(
                ErrorCode.INVALID_ARGUMENT, "pinned", groups.previewSkip("search", of(bad).deadLetters("pinned")));
        rig.assertRefused(ErrorCode.NOT_FOUND, "absent", groups.skip("search", of(bad).deadLetters("absent")));
        rig.assertRefused(ErrorCode.INVALID_ARGUMENT, "copy too", groups.skip("search", of(bad).deadLetters("orders")));
        rig.assertRefused(ErrorCode.INVALID_ARGUMENT, "Only a Kafka", groups.skip("search", SkipOptions.offset(0, 1)));
        SkipOptions checkpoint =
                SkipOptions.change(rig.show(team).streams().get(0).cursor());
        rig.assertRefused(ErrorCode.NOT_FOUND, "change itself", groups.skip("search", checkpoint));
        SkipOptions foreign = of(read(ReadOptions.feed("orders")).get(0));
        rig.assertRefused(ErrorCode.CURSOR_FOREIGN, "cursor", groups.skip("search", foreign));

        assertThat(rig.show(team).skips()).isEmpty();
    }

    @Test
    void aGroupOfTheWholeFeedSkipsAChangeThatAStreamHasNamed() {
        rig.world.await(groups.checkpoint("audit", Rig.FEED, View.WHOLE_FEED, Start.earliest()));
        Change bad = read(ReadOptions.feed(Rig.FEED).streams(1)).get(3);
        skip("audit", of(bad));

        assertThat(drain(rig.world.await(groups.peek("audit", true))))
                .extracting(Change::keyText)
                .hasSize(199)
                .doesNotContain(bad.keyText());
    }

    @Test
    void pendingSkipsAreBoundedAndPassedOnesMakeRoom() {
        all.subList(0, Limits.SKIPS).forEach(change -> skip("search", of(change)));
        rig.assertRefused(
                ErrorCode.TOO_LARGE,
                "100 skips",
                groups.skip("search", of(all.get(150)).deadLetters("rejects")));
        assertThat(read(ReadOptions.feed("rejects"))).isEmpty();

        Team.Worker worker = team.hire();
        rig.runFor(1000);
        worker.leave();
        assertThat(team.processed()).isEqualTo(200 - Limits.SKIPS);
        rig.writeRound();
        skip("search", of(read(ReadOptions.feed(Rig.FEED)).get(300)));
        assertThat(rig.show(team).pendingSkips()).hasSize(1);
    }

    @Test
    void skippingAllOfTheLastBatchDoesNotMakeAnEarlierOneDone() {
        GroupWorker worker = rig.world.await(
                rig.client.joinAsync(GroupOptions.of("search", Rig.FEED).manualProgress()));
        assertThat(worker.poll()).as("the poll that opens the streams").isNull();
        assertThat(drain(worker)).hasSize(200);
        rig.world.await(rig.client.writer().put("orders", "last", "bad"));
        skip("search", of(drain(worker).get(0)));
        rig.runFor(1000);
        rig.world.await(worker.leave());

        assertThat(drain(rig.world.await(groups.peek("search", true)))).hasSize(200);
    }

    @Test
    void theCheckpointPassesASkippedChangeThatNothingFollows() {
        Team.Worker first = team.hire();
        rig.runFor(1000);
        first.leave();
        rig.world.await(rig.client.writer().put("orders", "last", "bad"));
        skip("search", of(read(ReadOptions.feed(Rig.FEED)).get(200)));
        team.hire();
        rig.runFor(10_000);

        // A request to show the group would itself save its progress.
        GroupRecord stored = GroupRegister.decode(
                GroupRegister.allIn(rig.leadingShardOf("search")).get(0));
        assertThat(stored.skips()).hasSize(1);
        assertThat(Skips.withoutPassed(stored).skips()).isEmpty();
    }

    @Test
    void aKafkaGroupSkipsOnlyTheRecordAtItsOffsetAndAStuckConsumerCannotUndoThat() {
        commit(4);
        rig.assertRefused(ErrorCode.CONFLICT, "committed offset 4", groups.skip("billing", SkipOptions.offset(0, 5)));
        rig.assertRefused(ErrorCode.INVALID_ARGUMENT, "no record", groups.skip("billing", SkipOptions.offset(0, 500)));
        rig.assertRefused(ErrorCode.INVALID_ARGUMENT, "stream and offset", groups.skip("billing", of(all.get(0))));
        assertThat(commit(5)).isEqualTo(5);

        Skipped skipped = skip("billing", SkipOptions.offset(0, 5));
        assertThat(skipped.change().key())
                .isEqualTo(read(ReadOptions.feed(Rig.FEED).streams(0)).get(5).key());
        assertThat(skipped.group().streams().get(0).offset()).isEqualTo(6);
        assertThat(skipped.group().group().workers()).containsExactly("consumer");
        assertThat(commit(5)).isEqualTo(6);
        assertThat(rig.world.await(groups.show("billing")).pendingSkips()).hasSize(1);

        assertThat(commit(7)).isEqualTo(7);
        assertThat(rig.world.await(groups.show("billing")).skips()).isEmpty();
        assertThat(commit(5)).isEqualTo(5);
    }

    /** Commits in partition 0 for a group with a member, and returns the offset that is stored. */
    private long commit(long offset) {
        KafkaGroup group = new KafkaGroup(
                rig.world.await(rig.client.call(new ReadKafkaGroup("billing"))).revision(),
                List.of(new KafkaMember("consumer", List.of(), 60_000)),
                List.of(new KafkaOffset(Rig.FEED, 0, offset, "", rig.feed().identity())),
                Bytes.EMPTY);
        return rig.world
                .await(groups.change("billing", ticket -> new WriteKafkaGroup("billing", group, ticket)))
                .offsets()
                .get(0)
                .offset();
    }

    private static SkipOptions of(Change change) {
        return SkipOptions.change(change.cursor());
    }

    private Skipped skip(String group, SkipOptions options) {
        return rig.world.await(groups.skip(group, options));
    }

    private List<Change> read(ReadOptions options) {
        return drain(rig.world.await(rig.client.openReader(options.untilNow())));
    }

    private List<Change> drain(Source source) {
        List<Change> changes = new ArrayList<>();
        rig.runFor(500);
        for (Batch batch = source.poll(); batch != null; batch = source.poll()) {
            changes.addAll(batch.changes());
            rig.runFor(20);
        }
        return changes;
    }
}
