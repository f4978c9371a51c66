package braid.audit.drive;

import braid.local.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What each local node finds when it starts: the installed release, and a clock that may be wrong. */
final class Hosts {
    /** Debian's libfaketime. The loader puts the machine's library folder for {@code $LIB}. */
    private static final String FAKETIME = "/usr/$LIB/faketime/libfaketimeMT.so.1";

    private final Path folder;
    private final @Nullable Path oldRelease;
    private final Set<Integer> upgraded = ConcurrentHashMap.newKeySet();

    Hosts(Path folder, @Nullable Path oldRelease) {
        this.folder = folder.toAbsolutePath();
        this.oldRelease = oldRelease;
    }

    boolean hasOldRelease() {
        return oldRelease != null;
    }

    /** Takes effect at the node's next start. */
    void upgrade(int node) {
        upgraded.add(node);
    }

    /** The first call for a node takes effect at its next start. Later ones step its clock within a second. */
    void setClockError(int node, Duration error) throws IOException {
        Path next = Files.writeString(folder.resolve("clock.next"), "%+d".formatted(error.toSeconds()));
        Files.move(next, clockOf(node), StandardCopyOption.ATOMIC_MOVE);
    }

    Program programOf(int node) {
        String classPath = oldRelease == null || upgraded.contains(node)
                ? Program.current().classPath()
                : oldRelease.toAbsolutePath().toString();
        if (Files.notExists(clockOf(node))) {
            return new Program(classPath, Map.of());
        }
        return new Program(
                classPath,
                Map.of(
                        "LD_PRELOAD", FAKETIME,
                        "FAKETIME_TIMESTAMP_FILE", clockOf(node).toString(),
                        "FAKETIME_CACHE_DURATION", "1",
                        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                        "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
    }

    private Path clockOf(int node) {
        return folder.resolve("clock" + node);
    }
}
