package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.host.Disk;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class RealHostTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private Path folder;
    private RealHost host;

    @BeforeEach
    void start(@TempDir Path temporary) {
        folder = temporary.resolve("new/data");
        host = RealHost.start("test", folder, failure::complete);
    }

    @AfterEach
    void stop() {
        host.close();
    }

    @Test
    void timersRunInOrderNeverEarlyAndNotOnceCancelled() throws Exception {
        Loop loop = host.loop();
        List<String> ran = new ArrayList<>();
        CompletableFuture<Long> waited = new CompletableFuture<>();
        loop.execute(() -> {
            long start = loop.nowMicros();
            loop.schedule(200, () -> ran.add("first"));
            loop.schedule(300, () -> ran.add("cancelled")).cancel();
            loop.schedule(1500, () -> waited.complete(loop.nowMicros() - start));
        });
        assertThat(waited.get()).isGreaterThanOrEqualTo(1500);
        assertThat(ran).containsExactly("first");
    }

    @Test
    void aTaskThatThrowsStopsTheLoop() throws Exception {
        IllegalStateException bug = new IllegalStateException("a bug");
        CompletableFuture<Boolean> later = new CompletableFuture<>();
        host.loop().execute(() -> {
            host.loop().execute(() -> later.complete(true));
            throw bug;
        });
        assertThat(failure.get()).isSameAs(bug);
        host.close();
        assertThat(later).isNotDone();
    }

    @Test
    void jobsCompleteOnTheLoopInOrder() throws Exception {
        List<Object> results = new ArrayList<>();
        CompletableFuture<Boolean> onLoop = new CompletableFuture<>();
        host.loop().execute(() -> {
            var unused = host.worker("w").submit(() -> 1).thenAccept(results::add);
            var unusedToo = host.worker("w")
                    .submit(() -> host.disk().open("missing"))
                    .whenComplete((file, error) -> {
                        results.add(error.getClass());
                        onLoop.complete(host.loop().isCurrentThread());
                    });
        });
        assertThat(onLoop.get()).isTrue();
        assertThat(results).containsExactly(1, NoSuchFileException.class);
    }

    @Test
    void filesKeepTheirBytesThroughARenameAndARestart() throws IOException {
        byte[] content = new byte[3_000_000];
        new Random(1).nextBytes(content);
        try (Disk.File file = host.disk().create("a.tmp")) {
            file.write(10, new Bytes(content, 5, content.length - 5));
            file.sync();
        }
        host.disk().rename("a.tmp", "a");
        host.disk().syncFolder();
        host.close();

        host = RealHost.start("again", folder, failure::complete);
        assertThat(host.disk().list("")).containsExactly("a");
        Disk.File file = host.disk().open("a");
        host.disk().delete("a");
        byte[] read = new byte[content.length - 5];
        file.read(10, read, 0, read.length);
        assertThat(Bytes.of(read)).isEqualTo(new Bytes(content, 5, read.length));
        assertThatThrownBy(() -> file.read(11, read, 0, read.length)).isInstanceOf(EOFException.class);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aWriteThatFindsNoRoomMayBeTriedAgain() throws IOException {
        Files.createSymbolicLink(folder.resolve("full"), Path.of("/dev/full"));
        try (Disk.File file = host.disk().open("full")) {
            assertThatThrownBy(() -> file.write(0, Bytes.utf8("x"))).isInstanceOf(Disk.FullException.class);
        } finally {
            host.disk().delete("full");
        }
    }

    @Test
    void aFolderHasOneUser() {
        assertThatThrownBy(() -> RealHost.start("second", folder, failure::complete))
                .isInstanceOfSatisfying(
                        BraidException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.FOLDER_IN_USE));
    }
}
