package braid.audit.drive;

import braid.local.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What each local node finds when it starts: the installed release, its hosts file, and a clock that may be wrong. */
final class Hosts {
    /** Debian's libfaketime. The loader puts the machine's library folder for {@code $LIB}. */
    private static final String FAKETIME = "/usr/$LIB/faketime/libfaketimeMT.so.1";

    private final Path folder;
    private final Map<Integer, String> releases = new ConcurrentHashMap<>();
    private final Map<Integer, Path> hostsFiles = new ConcurrentHashMap<>();

    Hosts(Path folder) {
        this.folder = folder.toAbsolutePath();
    }

    /** Takes effect at the node's next start. */
    void install(int node, Path jar) {
        releases.put(node, jar.toAbsolutePath().toString());
    }

    void upgrade(int node) {
        releases.remove(node);
    }

    /** Gives the node a hosts file of its own. */
    void setLocalhost(int node, String address) throws IOException {
        hostsFiles.put(node, Files.writeString(folder.resolve("hosts" + node), address + " localhost\n"));
    }

    /** The first call for a node takes effect at its next start. Later ones step its clock within a second. */
    void setClockError(int node, Duration error) throws IOException {
        Path next = Files.writeString(folder.resolve("clock.next"), "%+d".formatted(error.toSeconds()));
        Files.move(next, clockOf(node), StandardCopyOption.ATOMIC_MOVE);
    }

    Program programOf(int node) {
        Map<String, String> environment = new HashMap<>();
        if (hostsFiles.containsKey(node)) {
            environment.put("JAVA_TOOL_OPTIONS", "\"-Djdk.net.hosts.file=" + hostsFiles.get(node) + "\"");
        }
        if (Files.exists(clockOf(node))) {
            environment.putAll(Map.of(
                    "LD_PRELOAD", FAKETIME,
                    "FAKETIME_TIMESTAMP_FILE", clockOf(node).toString(),
                    "FAKETIME_CACHE_DURATION", "1",
                    "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                    "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
        }
        return new Program(releases.getOrDefault(node, Program.current().classPath()), environment);
    }

    private Path clockOf(int node) {
        return folder.resolve("clock" + node);
    }
}
