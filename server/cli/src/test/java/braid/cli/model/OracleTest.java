package braid.cli.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.cli.model.History.Seen;
import braid.local.Program;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants errors in the history of a real run, each of which the oracle must name. */
final class OracleTest {
    private static final String STEADY = History.PREFIX + Application.STEADY;
    private static final String PLAIN = History.PREFIX + "plain";

    private static History sound;

    @BeforeAll
    static void play(@TempDir Path folder) throws Exception {
        try (Rig rig = new Rig()) {
            rig.start(folder, Program.current());
            List<Step> steps = List.of(
                    Step.BACKFILL,
                    Step.BREAK_CONNECTION,
                    Step.LEAVE_PUBLICATION,
                    Step.WIDEN_KEY,
                    Step.BREAK_CONNECTION);
            sound = new ModelRun(rig, 1).play(steps, Optional.empty());
        }
    }

    @Test
    void theRunItselfIsSound() {
        assertThat(Oracle.violationsIn(sound)).isEmpty();
    }

    @Test
    void aLostChange() {
        assertCaught("lost", feed -> feed.remove(last(change(STEADY, "u"))));
    }

    @Test
    void aChangeThatIsLostAfterItsTablesGapHasClosed() {
        assertCaught(
                "lost",
                feed -> feed.removeIf(seen -> seen.table().equals(PLAIN) && seen.committedAt() > sound.restedAt()));
    }

    @Test
    void aGapThatIsNotAnnounced() {
        assertCaught("lost", feed -> feed.removeIf(change(History.NOTICES, "define")));
    }

    @Test
    void aRepeatedChange() {
        assertCaught("order", feed -> feed.add(feed.get(last(change(STEADY, "u")))));
    }

    @Test
    void twoChangesOfAKeyInTheWrongOrder() {
        int later = last(change(STEADY, "u"));
        Seen update = sound.feed().get(later);
        int earlier = IntStream.range(0, later)
                .filter(i -> sound.feed().get(i).table().equals(STEADY)
                        && sound.feed().get(i).key().equals(update.key()))
                .max()
                .orElseThrow();

        assertCaught("order", feed -> Collections.swap(feed, earlier, later));
    }

    @Test
    void aCopiedRowThatIsOlderThanALiveChange() {
        assertCaught(
                "order",
                feed -> feed.addAll(sound.feed().stream()
                        .filter(change(STEADY, "r"))
                        .limit(100)
                        .toList()));
    }

    @Test
    void aChangeThatNobodyMade() {
        int at = last(change(STEADY, "u"));
        assertCaught("invented", feed -> feed.set(at, edited(feed.get(at), "/after", "v", -1)));
    }

    @Test
    void aProgressRecordThatComesTooEarly() {
        assertCaught(
                "progress",
                feed -> feed.add(0, feed.remove(last(seen -> seen.table().equals(History.PROGRESS)))));
    }

    @Test
    void aNoticeOfATableThatNothingHappenedTo() {
        Seen notice = sound.feed().get(last(change(History.NOTICES, "define")));
        assertCaught("notice without a cause", feed -> feed.add(edited(notice, "/source", "ts_us", History.now())));
    }

    @Test
    void aWrongValueAtTheEnd() {
        int at = last(change(STEADY, "r")
                .or(change(STEADY, "c"))
                .or(change(STEADY, "u"))
                .and(seen -> sound.database().get(STEADY).containsKey(seen.id())));
        assertCaught("unequal from earliest", feed -> feed.set(at, edited(feed.get(at), "/after", "note", 1)));
    }

    @Test
    void aRowThatTheSnapshotLacks() {
        Map<String, List<Seen>> snapshots = new HashMap<>(sound.snapshots());
        snapshots.put(STEADY, snapshots.get(STEADY).stream().skip(1).toList());

        assertThat(Oracle.violationsIn(new History(
                        sound.ledger(), sound.causes(), sound.feed(), sound.database(), snapshots, sound.restedAt())))
                .anyMatch(line -> line.startsWith("unequal from snapshot:"));
    }

    private static void assertCaught(String promise, Consumer<List<Seen>> error) {
        List<Seen> feed = new ArrayList<>(sound.feed());
        error.accept(feed);

        assertThat(Oracle.violationsIn(new History(
                        sound.ledger(), sound.causes(), feed, sound.database(), sound.snapshots(), sound.restedAt())))
                .anyMatch(line -> line.startsWith(promise + ":"));
    }

    private static Predicate<Seen> change(String table, String op) {
        return seen -> seen.table().equals(table) && seen.op().equals(op);
    }

    private static int last(Predicate<Seen> which) {
        return IntStream.range(0, sound.feed().size())
                .filter(i -> which.test(sound.feed().get(i)))
                .max()
                .orElseThrow();
    }

    private static Seen edited(Seen seen, String part, String field, long value) {
        ObjectNode json = seen.json().deepCopy();
        ((ObjectNode) json.at(part)).put(field, value);
        return new Seen(seen.table(), seen.key(), seen.id(), seen.delete(), json);
    }
}
