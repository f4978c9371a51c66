package braid.simulation.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.Disk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.node.Node;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a cluster of one node, nothing can repair the journal. */
class SoleCopyTest extends Story {
    private static final List<String> VALUES = List.of("Qz7#kW2$", "pL9!xR4%", "mN3&vB8*");

    private SimDisk disk;
    private SimDisk.Image sound;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void damageToAnyAcknowledgedWriteStopsTheStart(int write) throws IOException {
        saveTheValuesAndStop();
        damage(VALUES.get(write));
        assertRefusesToStart();
    }

    @Test
    void aDamagedHeaderStopsTheStart() throws IOException {
        saveTheValuesAndStop();
        disk.flipBit("journal-0", 26);

        assertRefusesToStart();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 0x5A})
    void aBadFirstSectorOfTheNewestFileStopsTheStart(int filler) throws IOException {
        saveSeveralFilesAndStop();
        byte[] sector = new byte[512];
        Arrays.fill(sector, (byte) filler);
        try (Disk.File file = disk.open(newestFile())) {
            file.write(0, Bytes.of(sector));
            file.sync();
        }
        assertRefusesToStart();
    }

    @Test
    void aMissingNewestFileStopsTheStart() throws IOException {
        saveSeveralFilesAndStop();
        disk.delete(newestFile());
        disk.syncFolder();
        assertRefusesToStart();
    }

    @Test
    void aTruncatedFileStopsTheStart() throws IOException {
        saveTheValuesAndStop();
        try (Disk.File file = disk.open("journal-0")) {
            file.truncate(contentOf("journal-0").indexOf(VALUES.get(2)));
            file.sync();
        }
        assertRefusesToStart();
    }

    @Test
    void damageToAWriteThatWasAcknowledgedAtTheLastMomentStopsTheStart() throws IOException {
        saveTheValues();
        crash();
        damage(VALUES.get(2));
        assertRefusesToStart();
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog", "journal.end"})
    void theLossOfAnotherFileHidesNoDamage(String lost) throws IOException {
        saveTheValuesAndStop();
        damage(VALUES.get(0));
        disk.delete(lost);
        disk.syncFolder();
        assertRefusesToStart();
    }

    @Test
    void theLossOfTheMarkTogetherWithTheJournalsEndStopsTheStart() throws IOException {
        saveTheValuesAndStop();
        try (Disk.File file = disk.open("journal-0")) {
            file.truncate(contentOf("journal-0").indexOf(VALUES.get(2)));
            file.sync();
        }
        disk.delete("journal.end");
        disk.syncFolder();

        assertRefusesToStart();
    }

    /** After a purge the journal begins with each shard's checkpoint, and no earlier state of it is left to go back to. */
    @ParameterizedTest
    @MethodSource("twentieths")
    void aPurgedJournalLosesNoShardThatTheRefusalHasNotNamed(int twentieth) throws IOException {
        purgeAndStop();
        damageTheNewestFileAt(twentieth);
        disk.delete("checkpoints");
        disk.syncFolder();
        String refusal = refusal();
        disk.create("accept-loss").close();
        disk.syncFolder();
        if (refusal.contains("No log is left")) {
            assertThatThrownBy(() -> Node.start(restarted(), node(0).config)).hasMessage(refusal);
            disk.create("accept-total-loss").close();
            disk.syncFolder();
        }

        node(0).restart();
        pass(4);
        if (refusal.contains("recover all")) {
            world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        }
        world.await(cluster.operator.admin().recordRestore());
        awaitHealth();

        assertThat(read(ReadOptions.feed("orders").from(Start.earliest()).untilNow()))
                .extracting(change -> change.value().text())
                .containsExactlyElementsOf(IntStream.range(0, VALUES.size())
                        .filter(i -> !refusal.contains("No log is left of shard " + i % 2 + ","))
                        .mapToObj(VALUES::get)
                        .toList());
        assertThat(disk.list("accept-")).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("twentieths")
    void damageToACheckpointLosesNoChange(int twentieth) throws IOException {
        purgeAndStop();
        damageTheNewestFileAt(twentieth);

        assertAConsentKeepsAll();
    }

    @Test
    void theLossOfAWholePurgedJournalLosesNoChange() throws IOException {
        purgeAndStop();
        disk.list("journal").forEach(disk::delete);

        assertAConsentKeepsAll();
    }

    static IntStream twentieths() {
        return IntStream.range(0, 20);
    }

    @Test
    void aMissingJournalStopsTheStart() throws IOException {
        saveTheValuesAndStop();
        disk.list("journal-").forEach(disk::delete);
        disk.syncFolder();

        assertRefusesToStart("accept-total-loss");
    }

    @Test
    void aFlippedBitAnywhereLosesNothingOrStopsTheStart() throws IOException {
        start(1, 2, 20, 1);
        int refused = 0;
        for (int round = 0; round < 60; round++) {
            save(30, i -> "key" + i);
            stop();
            disk.flipRandomBit("journal-");
            try {
                Node.start(restarted(), node(0).config);
            } catch (BraidException refusal) {
                refused++;
                node(0).host.crash();
                disk.restore(sound);
            }
            node(0).restart();
            awaitHealth();
            assertThat(readToEnd(reader(0)).changes).hasSameSizeAs(cluster.history.writes());
        }
        assertThat(refused).isPositive();
    }

    @Test
    void aWriteThatAPowerCutToreNeverStopsTheStart() {
        start(1, 2, 20, 1);
        for (int round = 0; round < 100; round++) {
            node(0).host.crashAfterDiskOperations(world.random().nextInt(12));
            for (int i = 0; node(0).host.isUp(); i++) {
                writer.write(
                        orders,
                        "key" + i,
                        world.random().longs(40).boxed().toList().toString());
                world.runFor(Duration.ofMillis(1));
            }
            node(0).restart();
            awaitHealth();
            world.runUntil(writer::isDone);
        }
        assertThat(readToEnd(reader(0)).changes).hasSameSizeAs(cluster.history.writes());
    }

    @Test
    void anOperatorCanGiveUpWhatFollowsTheDamageOnce() throws IOException {
        saveTheValuesAndStop();
        damage(VALUES.get(1));
        refusal();
        make("accept-loss");
        node(0).restart();
        world.await(cluster.operator.admin().recordRestore());
        awaitHealth();
        assertRefused(
                ErrorCode.WRITER_FORGOTTEN,
                () -> world.await(cluster.operator.writer().put("orders", keyIn(1), "told")));
        world.await(cluster.client(cluster.newHost("new")).writer().put("orders", keyIn(0), "later"));

        assertThat(read(ReadOptions.feed("orders").from(Start.earliest()).untilNow()))
                .extracting(change -> change.value().text())
                .containsExactly(VALUES.get(0), "later");
        assertThat(disk.list("accept-loss")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"accept-loss", "accept-total-loss"})
    void aConsentFromBeforeTheRefusalIsNoneHoweverOftenTheNodeIsStarted(String consent) throws IOException {
        saveTheValuesAndStop();
        make(consent);
        damage(VALUES.get(1));

        assertRefusesToStart(consent + " was made before");
    }

    @Test
    void aConsentToDamageThatWasMendedIsNone() throws IOException {
        saveTheValuesAndStop();
        int place = contentOf("journal-0").indexOf(VALUES.get(1));
        byte[] whole = contentOf("journal-0").getBytes(ISO_8859_1);
        disk.flipBit("journal-0", place);
        refusal();
        try (Disk.File file = disk.open("journal-0")) {
            file.write(0, Bytes.of(whole));
            file.sync();
        }
        node(0).restart();
        awaitHealth();
        stop();
        make("accept-loss");
        disk.flipBit("journal-0", place);

        assertRefusesToStart();
    }

    @Test
    void aConsentToASmallerLossIsNone() throws IOException {
        saveTheValuesAndStop();
        damage(VALUES.get(1));
        refusal();
        make("accept-total-loss");
        disk.list("journal-").forEach(disk::delete);
        disk.syncFolder();

        assertRefusesToStart("accept-total-loss");
    }

    @Test
    void aConsentToLessDamageToTheSameShardsIsNone() throws IOException {
        saveTheValuesAndStop();
        damage(VALUES.get(2));
        refusal();
        make("accept-loss");
        damage(VALUES.get(0));

        Throwable second = catchThrowable(() -> Node.start(restarted(), node(0).config));

        assertThat(second).hasMessageContaining("accept-loss was made before this refusal");
    }

    @Test
    void aConsentFirstCopiesTheDamagedJournalAndWaitsForRoomToDoSo() throws IOException {
        saveTheValuesAndStop();
        damage(VALUES.get(1));
        String damaged = contentOf("journal-0");
        refusal();
        make("accept-loss");
        disk.fill(100);
        assertThat(refusal()).contains("no room");
        assertThat(disk.list("lost.")).isEmpty();

        disk.makeRoom();
        node(0).restart();
        world.await(cluster.operator.admin().recordRestore());
        awaitHealth();

        String copy = disk.list("lost.journal.").stream()
                .filter(name -> name.endsWith(".journal-0"))
                .findAny()
                .orElseThrow();
        assertThat(contentOf(copy)).isEqualTo(damaged).contains(VALUES.get(2));
    }

    @Test
    void aStrayConsentHoldsNoSoundNodeUp() throws IOException {
        saveTheValuesAndStop();
        make("accept-loss");

        node(0).restart();
        awaitHealth();

        assertThat(disk.list("accept-")).isEmpty();
    }

    private void purgeAndStop() {
        saveTheValuesAndStop();
        node(0).restart();
        pass(70);
        crash();
    }

    private void damageTheNewestFileAt(int twentieth) throws IOException {
        String file = newestFile();
        int filled = contentOf(file).replace('\0', ' ').stripTrailing().length();
        disk.flipBit(file, filled * twentieth / 20);
    }

    private String refusal() {
        return catchThrowable(() -> Node.start(restarted(), node(0).config)).getMessage();
    }

    private void make(String consent) throws IOException {
        disk.create(consent).close();
        disk.syncFolder();
    }

    private void assertAConsentKeepsAll() throws IOException {
        assertThat(refusal()).contains("accept-loss");
        make("accept-loss");
        node(0).restart();
        world.await(cluster.operator.admin().recordRestore());
        awaitHealth();

        assertThat(read(ReadOptions.feed("orders").from(Start.earliest()).untilNow()))
                .extracting(change -> change.value().text())
                .containsExactlyElementsOf(VALUES);
    }

    private void saveSeveralFilesAndStop() throws IOException {
        saveTheValues();
        while (newestFile().equals("journal-0")) {
            world.await(cluster.operator.writer().put("orders", keyIn(0), world.noise(100_000)));
        }
        stop();
    }

    private void saveTheValuesAndStop() {
        saveTheValues();
        stop();
    }

    /** The writes stay out of the checked history, since some are to be lost. */
    private void saveTheValues() {
        start(new Plan(1, 2, Policy.DEFAULT, Tuning.DEFAULT), 20, 1);
        for (int i = 0; i < VALUES.size(); i++) {
            world.await(cluster.operator.writer().put("orders", keyIn(i % 2), VALUES.get(i)));
        }
    }

    private void stop() {
        pass(1);
        crash();
    }

    private void crash() {
        node(0).host.crash();
        disk = node(0).host.disk();
        sound = disk.copy();
    }

    private SimHost restarted() {
        node(0).host.restart();
        return node(0).host;
    }

    private void damage(String value) throws IOException {
        disk.flipBit("journal-0", contentOf("journal-0").indexOf(value));
    }

    /** A header starts with a magic word, a version and the segment's number, so the greatest is the newest. */
    private String newestFile() throws IOException {
        TreeMap<String, String> byContent = new TreeMap<>();
        for (String name : node(0).host.disk().list("journal-")) {
            byContent.put(contentOf(name), name);
        }
        return byContent.lastEntry().getValue();
    }

    private String contentOf(String name) throws IOException {
        try (Disk.File file = node(0).host.disk().open(name)) {
            byte[] bytes = new byte[(int) file.size()];
            file.read(0, bytes, 0, bytes.length);
            return new String(bytes, ISO_8859_1);
        }
    }

    private void assertRefusesToStart() {
        assertRefusesToStart("accept-loss");
    }

    private void assertRefusesToStart(String consent) {
        long written = disk.bytesWritten();
        assertThatThrownBy(() -> Node.start(restarted(), node(0).config))
                .hasMessageContainingAll("only copy", "backup", consent);
        assertThat(refusal()).contains("only copy");
        assertThat(disk.bytesWritten()).isEqualTo(written);
        node(0).host.crash();
        disk.restore(sound);
        node(0).restart();
        awaitHealth();
    }
}
