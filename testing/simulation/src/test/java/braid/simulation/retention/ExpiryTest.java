package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.model.View;
import braid.protocol.AdminProtocol.Shape;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor expires exactly if retention has removed a later change of its stream. */
class ExpiryTest extends Story {
    @BeforeEach
    void startWithTwoStreamsInEachOfTwoShards() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(10)), SMALL), 40, 4);
    }

    @Test
    void anIdleStreamsCursorOutlivesTheTrimmingOfItsShard() {
        Cursor idle = readToEnd(reader(1)).lastCursor();
        Cursor busy = readToEnd(reader(0)).lastCursor();
        saveAndLetExpire(keyOfStream(0));
        Write fresh = save(keyOfStream(1));
        assertThat(readToEnd(reader(1).after(idle)).changes).containsExactly(fresh);
        assertThat(readToEnd(reader(0).after(busy)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void aCursorExpiresForAPartitionThatItsStreamOwnedOnlyForAWhile() {
        Cursor cursor = readToEnd(reader(3)).lastCursor();
        String visitor = keyOfStream(0);
        world.await(move(visitor, 3));
        save(visitor);
        world.await(move(visitor, 0));
        saveAndLetExpire(keyOfStream(1));
        assertThat(readToEnd(reader(3).after(cursor)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void aMoveAloneExpiresNoCursor() {
        Cursor cursor = readToEnd(reader(3)).lastCursor();
        String visitor = keyOfStream(0);
        save(visitor);
        world.await(move(visitor, 3));
        world.await(move(visitor, 0));
        saveAndLetExpire(keyOfStream(1));
        Write fresh = save(keyOfStream(3));
        assertThat(readToEnd(reader(3).after(cursor)).changes).containsExactly(fresh);
    }

    @Test
    void aLaterChangeOfAPartitionThatHasLeftExpiresNoCursor() {
        String leaver = keyOfStream(0);
        Cursor tooEarly = readToEnd(reader(0)).lastCursor();
        save(leaver);
        SimReader reader = reader(0).limit(1).open();
        await(reader::isClosed);
        world.await(move(keyOfStream(2), 0));
        world.await(move(leaver, 1));

        saveAndLetExpire(leaver);
        Write fresh = save(keyOfStream(2));

        assertThat(readToEnd(reader(0).after(reader.lastCursor())).changes).containsExactly(fresh);
        assertThat(readToEnd(reader(0).after(tooEarly)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    /** After some seconds the changes are in a file. Before that, the full disks keep them in memory. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aLaterChangeOfAPartitionThatHasLeftExpiresNoCursorIfItIsTrimmedOnFullDisks(int secondsUntilFull) {
        String leaver = keyOfStream(0);
        Cursor tooEarly = readToEnd(reader(0)).lastCursor();
        save(leaver);
        Cursor cursor = readToEnd(reader(0)).lastCursor();
        world.await(move(leaver, 1));
        Write doomed = save(leaver);
        pass(secondsUntilFull);
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        await(() ->
                readToEnd(reader().afterStamp(doomed.position().stamp() - 1)).failure() != null);
        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        awaitHealth();
        pass(5);

        assertThat(readToEnd(reader(0).after(cursor)).failure()).isNull();
        assertThat(readToEnd(reader(0).after(tooEarly)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @ExpectedToFail
    void aChangeOfAPartitionThatHasLeftExpiresNoCursorThoughItIsTrimmedInHaste() {
        Cursor cursor = trimInHasteWhatHasLeftStreamZero();

        Throwable refusal = catchThrowable(
                () -> read(ReadOptions.feed("changes").from(Start.after(cursor)).untilNow()));
        assertThat(refusal)
                .satisfiesAnyOf(
                        none -> assertThat(none).isNull(),
                        why -> assertThat(why).hasMessageContaining("retention has removed"));
        assertThat(refusal).as(ExpectedToFail.SYMPTOM).isNull();
    }

    @ExpectedToFail
    void aReaderFromTheEarliestIsNotToldOfAChangeOfAPartitionThatHasLeftThoughItIsTrimmedInHaste() {
        trimInHasteWhatHasLeftStreamZero();

        try (Reader reader = world.await(
                cluster.operator.openReader(ReadOptions.feed("changes").streams(0)))) {
            assertThat(reader.trimmedThrough()).as(ExpectedToFail.SYMPTOM).isEmpty();
        }
    }

    /** Returns that stream's cursor from before. */
    private Cursor trimInHasteWhatHasLeftStreamZero() {
        cluster.createTable("other", 40, "");
        String leaver = keyOfStream(0);
        Cursor cursor = readToEnd(reader(0)).lastCursor();
        world.await(move(leaver, 1));
        save(leaver);
        pass(5);
        cluster.nodes.forEach(node -> node.host.disk().copyOnWrite());
        cluster.nodes.forEach(node -> node.host.disk().fill(-(1L << 30))); // The trim makes no room for the note.
        var unused = cluster.operator.writer().put("other", keyIn(0), "finds the journal full");
        pass(15);
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        cluster.nodes.forEach(SimNode::restart);
        pass(15);
        awaitHealth();
        return cursor;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, View.WHOLE_FEED})
    void aPrefixFeedsCursorExpiresOnlyForItsOwnKeys(int stream) {
        Table stock = cluster.createTable("stock", 1, "/");
        changes = cluster.createFeed("mine", List.of("stock"), List.of("mine/"), 1);
        orders = stock;
        Cursor tooEarly = readToEnd(reader(stream)).lastCursor();
        save("mine/1");
        Cursor cursor = readToEnd(reader(stream)).lastCursor();

        for (int trims = 0; trims < 2; trims++) {
            save("theirs/" + trims);
            pass(15);
        }
        Write fresh = save("mine/2");

        assertThat(readToEnd(reader(stream).after(cursor)).changes).containsExactly(fresh);
        assertThat(readToEnd(reader(stream).after(tooEarly)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void aPrefixFeedsCursorOutlivesOtherKeysThoughARestoreFollowsTheirTrim() {
        assertThat(refusalAfterATrimOfOtherKeysAndARestore(false)).isNull();
    }

    @ExpectedToFail
    void aResizedPrefixFeedsCursorOutlivesOtherKeysThoughARestoreFollowsTheirTrim() {
        assertThat(refusalAfterATrimOfOtherKeysAndARestore(true))
                .as(ExpectedToFail.SYMPTOM)
                .isNull();
    }

    private Throwable refusalAfterATrimOfOtherKeysAndARestore(boolean isResized) {
        cluster.createTable("stock", 1, "/");
        cluster.createFeed("mine", List.of("stock"), List.of("mine/"), 1);
        if (isResized) {
            world.await(cluster.operator.admin().reshape("mine", new Shape.Resize(2)));
        }
        world.await(cluster.operator.writer().put("stock", "mine/1", "read"));
        Cursor cursor = read(ReadOptions.feed("mine").untilNow()).get(0).cursor();
        ReadOptions onward = ReadOptions.feed("mine").from(Start.after(cursor)).untilNow();
        world.await(cluster.operator.writer().put("stock", "theirs/1", "trimmed"));
        pass(25);
        assertThat(read(onward)).isEmpty();

        restore(backUp(), Duration.ZERO);

        Throwable refusal = catchThrowable(() -> read(onward));
        assertThat(refusal)
                .satisfiesAnyOf(
                        none -> assertThat(none).isNull(),
                        why -> assertThat(why).hasMessageContaining("retention has removed"));
        return refusal;
    }

    private void saveAndLetExpire(String key) {
        Write doomed = save(key);
        pass(10);
        await(() ->
                readToEnd(reader().afterStamp(doomed.position().stamp() - 1)).failure() != null);
        pass(1); // That was one replica. Until another hears of the trim, it rightly still serves the change.
    }
}
