package braid.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.host.real.FolderLock;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.Configuration;
import braid.server.Server;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's folder, with {@code braid.conf}, {@code node.log}, {@code pid} and {@code data}, and its process. */
final class LocalNode {
    static final String DATA = "data";
    static final Duration PATIENCE = Duration.ofMinutes(2);
    static final long POLL_NANOS = 10_000_000;

    private static final String DATA_COPY = "data-copy";
    private static final String MARKER = "-Dbraid.local=";
    private static final Pattern MARKED = Pattern.compile(MARKER + "(.+?)/node\\d+/braid\\.conf");
    private static final Pattern REFUSAL = Pattern.compile("^error ([A-Z_]+): (.*)$", Pattern.MULTILINE);

    final int id;

    private final Path folder;
    private final Path config;
    private final Path log;
    private final Path pid;
    /** The process, if this one started it. */
    private volatile @Nullable Process child;

    private long logStart;

    LocalNode(Path cluster, int id) {
        this.id = id;
        this.folder = cluster.resolve("node" + id);
        this.config = folder.resolve("braid.conf");
        this.log = folder.resolve("node.log");
        this.pid = folder.resolve("pid");
    }

    /** Returns the folder of each cluster that has a process on this machine. */
    static Stream<Path> runningClusters() {
        return ProcessHandle.allProcesses()
                .map(process -> MARKED.matcher(process.info().commandLine().orElse("")))
                .filter(Matcher::find)
                .map(marked -> Path.of(marked.group(1)))
                .distinct();
    }

    Path folder() {
        return folder;
    }

    Path data() {
        return folder.resolve(DATA);
    }

    Path log() {
        return log;
    }

    boolean exists() {
        return Files.exists(config);
    }

    Configuration configuration() {
        return Configuration.read(config);
    }

    void create(Map<String, String> settings) throws IOException {
        Files.createDirectory(folder);
        configure(settings);
    }

    /** Replaces the settings, as of the node's next start. */
    void configure(Map<String, String> settings) throws IOException {
        Files.write(
                config,
                settings.entrySet().stream()
                        .map(setting -> setting.getKey() + " = " + setting.getValue())
                        .toList());
    }

    /** Returns the running process. A pid is believed only if it runs this node, since the system reuses them. */
    Optional<ProcessHandle> process() {
        Process started = child;
        if (started != null && started.isAlive()) {
            return Optional.of(started.toHandle());
        }
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pid)))
                    .filter(process -> process.info().commandLine().orElse("").contains(marker()));
        } catch (IOException | NumberFormatException neverStarted) {
            return Optional.empty();
        }
    }

    /** Starts the process, without waiting for it. */
    synchronized void launch(Launcher launcher, Program program) throws IOException {
        logStart = Files.exists(log) ? Files.size(log) : 0;
        ProcessBuilder builder = new ProcessBuilder(launcher.command(marker(), program.classPath(), config));
        builder.environment().putAll(program.environment());
        Process started = builder.directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
        child = started;
        Files.writeString(pid, Long.toString(started.pid()));
    }

    /** Waits until the launched process has opened its ports, or throws the reason why it has stopped. */
    void awaitStart() {
        await("start", this::hasStarted);
    }

    /** Throws the reason if a process that was started here has ended, unless it was killed here or removed. */
    synchronized void requireNoCrash() {
        Process started = child;
        if (started == null || started.isAlive()) {
            return;
        }
        String output = outputSinceLaunch();
        Matcher refusal = REFUSAL.matcher(output);
        if (refusal.find()) {
            if (refusal.group(1).equals(ErrorCode.CONFLICT.name()) && output.contains(Server.STARTED)) {
                return;
            }
            throw new BraidException(ErrorCode.valueOf(refusal.group(1)), "Node " + id + ": " + refusal.group(2));
        }
        throw new BraidException(ErrorCode.INTERNAL, "Node " + id + " has stopped. Its log says:\n" + output.strip());
    }

    /** Sends SIGKILL, without waiting. */
    void kill() {
        process().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Waits until the process has ended and the system has taken back its files. */
    void awaitEnd() {
        await("end", this::hasEnded);
    }

    void signal(String name) {
        long target = process().orElseThrow(() -> conflict("is not running.")).pid();
        try {
            Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + target).start();
            if (kill.onExit().join().exitValue() != 0) {
                throw conflict("could not be sent SIG" + name + ".");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether the data folder has been part of a cluster. */
    boolean hasJoined() {
        return Files.exists(data().resolve("catalog")) || Files.exists(data().resolve("cluster"));
    }

    void wipeDisk() {
        Folders.delete(dataAtRest());
    }

    void copyDisk() {
        Folders.copy(dataAtRest(), folder.resolve(DATA_COPY));
    }

    void restoreDisk() {
        if (Files.notExists(folder.resolve(DATA_COPY))) {
            throw new BraidException(ErrorCode.NOT_FOUND, "The disk of node " + id + " was never copied.");
        }
        Folders.copy(folder.resolve(DATA_COPY), dataAtRest());
    }

    private Path dataAtRest() {
        if (process().isPresent()) {
            throw conflict("is running. Kill it before changing or copying its disk.");
        }
        return data();
    }

    private BraidException conflict(String what) {
        return new BraidException(ErrorCode.CONFLICT, "Node " + id + " " + what);
    }

    private void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new BraidException(
                        ErrorCode.TIMED_OUT,
                        "Waited %d s in vain for the node in %s to %s.".formatted(PATIENCE.toSeconds(), folder, what));
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    private synchronized boolean hasStarted() {
        requireNoCrash();
        return outputSinceLaunch().contains(Server.STARTED);
    }

    private boolean hasEnded() {
        if (process().isPresent()) {
            return false;
        }
        try {
            if (Files.exists(data().resolve(FolderLock.FILE))) {
                FolderLock.acquire(data()).close();
            }
            Files.deleteIfExists(pid);
            child = null;
            return true;
        } catch (BraidException stillLocked) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Comes first on the command line, of which the system may show only the start. */
    private String marker() {
        return MARKER + config;
    }

    private String outputSinceLaunch() {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(logStart);
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
