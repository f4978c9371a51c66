package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.protocol.AdminProtocol.Recovered;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedPlanTest {
    private static final long TWO_HOURS = 7_200_000;
    private static final List<Recovered> ALL = List.of(step(-1, 1), step(0, 1), step(1, 1));

    @TempDir
    Path temporary;

    private SavedPlan saved;

    @BeforeEach
    void previewAll() {
        saved = new SavedPlan(temporary, 7);
        saved.save(null, ALL, 0);
    }

    @Test
    void aPreviewCountsOnlyForItsCluster() {
        assertThat(new SavedPlan(temporary, 7).find(null, null, 0)).isEqualTo(ALL);
        assertThat(new SavedPlan(temporary, 8).find(null, null, 0)).isEmpty();
    }

    @Test
    void anOldOneMustBeNamed() {
        assertThat(saved.find(null, null, TWO_HOURS)).isEmpty();
        assertThat(saved.find(null, null, -TWO_HOURS)).isEmpty();
        assertThat(saved.find(null, SavedPlan.idOf(ALL), TWO_HOURS)).isEqualTo(ALL);
    }

    @Test
    void aLaterPreviewOfOneShardReplacesThatStepAndSoThePlansName() {
        saved.save(0, List.of(step(0, 2)), 0);

        assertThat(saved.find(null, null, 0)).containsExactly(step(-1, 1), step(0, 2), step(1, 1));
        assertThat(saved.find(null, SavedPlan.idOf(ALL), 0)).isEmpty();
    }

    @Test
    void whatWasAppliedIsForgotten() {
        saved.remove(-1);
        assertThat(saved.find(null, null, 0)).isEqualTo(ALL.subList(1, 3));
        saved.remove(null);
        assertThat(saved.find(1, null, 0)).isEmpty();
    }

    @Test
    void aDamagedFileIsNeverTakenForAnotherPlan() throws IOException {
        Path file = file();
        byte[] sound = Files.readAllBytes(file);
        for (int at = 0; at < sound.length; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 2;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
                Files.write(file, damaged);
                assertThat(saved.find(null, null, 0)).isIn(List.of(), ALL);
            }
        }
    }

    @Test
    void aFolderThatOthersCanWriteIsNotTrusted() throws IOException {
        Files.setPosixFilePermissions(file().getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));

        assertThatThrownBy(() -> saved.find(null, null, 0)).hasMessageContaining("Set TMPDIR");
    }

    private Path file() throws IOException {
        try (Stream<Path> files = Files.walk(temporary)) {
            return files.filter(Files::isRegularFile).findFirst().orElseThrow();
        }
    }

    private static Recovered step(int shard, int survivor) {
        return new Recovered(
                shard, survivor, 5, List.of(0), List.of(), 1, 6, List.of(survivor), null, 0, List.of(0), 0, false);
    }
}
