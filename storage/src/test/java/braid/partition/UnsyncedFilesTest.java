package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.history.Copies;
import braid.history.Outline;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.wire.Bytes;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that stops leaves pages that can be read, and that may never reach the disk. */
class UnsyncedFilesTest {
    private final TestingShard sound = new TestingShard(1, 2);
    private final TestingShard victim = new TestingShard(sound.world, "victim", 2);
    private Outline outline;

    @BeforeEach
    void endAFileOnTheSoundReplica() {
        victim.host.onFailure(cause -> {});
        writeTwoWindows(sound);
        outline = sound.world.await(sound.logs.history().copies().outline(0));
    }

    @Test
    void windowsAreWrittenAgainWhenTheLogIsReplayedAfterAFailedSync() {
        victim.settle();
        victim.disk().failNextSync();
        writeTwoWindows(victim);
        assertThat(victim.host.isUp()).isFalse();
        victim.restart();
        victim.settle();

        victim.restart();

        victim.assertServesAllAfter(Position.START);
    }

    @Test
    void aCopyDoesNotRelyOnPartsWhoseSyncFailed() throws IOException {
        Copies copies = victim.logs.history().copies();
        for (int part = 0; part < outline.parts(); part++) {
            victim.world.await(copies.write(
                    outline,
                    part,
                    victim.world.await(sound.logs.history().copies().read(0, part))));
        }
        victim.disk().failNextSync();
        assertThatThrownBy(() -> victim.world.await(copies.finish(outline, 0))).hasMessageContaining("Could not sync");
        victim.host.kill();
        victim.restart();

        victim.copyFile(sound, sound.logs.history().durable(), 0);

        assertFileSurvivesAPowerCut();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyDoesNotRelyOnAnEndingThatWasNeverSynced(boolean syncFailed) throws IOException {
        victim.copyFile(sound, sound.logs.history().durable(), 0);
        try (var file = victim.disk().open(victim.files().get(0))) {
            byte[] trailer = new byte[32];
            long at = file.size() - trailer.length;
            file.read(at, trailer, 0, trailer.length);
            file.truncate(at);
            file.sync();
            file.write(at, Bytes.of(trailer));
        }
        if (syncFailed) {
            failASync();
        }
        victim.host.kill();
        victim.restart();

        assertThat(victim.world.await(victim.logs.history().copies().hasEnded(outline)))
                .isTrue();

        assertFileSurvivesAPowerCut();
    }

    private static void writeTwoWindows(TestingShard shard) {
        for (int window = 0; window < 2; window++) {
            shard.stamp++;
            shard.append(7, 1, 20_000);
            shard.seal(false);
        }
        shard.settle();
    }

    private void failASync() throws IOException {
        try (var file = victim.disk().open(victim.files().get(0))) {
            victim.disk().failNextSync();
            assertThatThrownBy(file::sync).hasMessageContaining("Input/output");
        }
    }

    private void assertFileSurvivesAPowerCut() throws IOException {
        failASync(); // So that no unsynced page survives by luck.
        victim.checkpoint = sound.checkpoint;
        victim.stamp = sound.stamp;
        victim.restart();
        assertThat(victim.read(PartitionSet.ALL, Position.START))
                .hasSize(2)
                .isEqualTo(sound.read(PartitionSet.ALL, Position.START));
    }
}
