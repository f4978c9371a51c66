package braid.host.real;

import braid.host.ComputePool;
import braid.host.Disk;
import braid.host.Host;
import braid.host.Network;
import braid.host.Worker;
import braid.model.BraidException;
import braid.model.ErrorCode;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's surroundings on a real machine. */
public final class RealHost implements Host, AutoCloseable {

    private final String name;
    private final FileDisk disk;
    private final NettyLoop loop;
    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final BusyCores busyCores = new BusyCores(Path.of("/proc"));
    private final BusyCores busyCoresAtLength = new BusyCores(Path.of("/proc"));
    private final Map<String, ThreadWorker> workers = new ConcurrentHashMap<>();

    private RealHost(String name, FileDisk disk, NettyLoop loop) {
        this.name = name;
        this.disk = disk;
        this.loop = loop;
    }

    /** Locks the folder, or throws a {@link BraidException}. {@code onFailure} hears why the loop has stopped. */
    public static RealHost start(String name, Path folder, Consumer<Throwable> onFailure) {
        return start(name, folder, NetworkOptions.DEFAULT, onFailure);
    }

    public static RealHost start(String name, Path folder, NetworkOptions options, Consumer<Throwable> onFailure) {
        try {
            return new RealHost(name, new FileDisk(folder), new NettyLoop(name, options, onFailure));
        } catch (IOException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Cannot keep data in " + folder + " (" + e + "). Choose a folder that this user can write to.");
        }
    }

    @Override
    public NettyLoop loop() {
        return loop;
    }

    @Override
    public Network network() {
        return loop.network();
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public long heapBytes() {
        return RealHeap.INSTANCE.heapBytes();
    }

    @Override
    public double partInUse() {
        return RealHeap.INSTANCE.partInUse();
    }

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public CpuTime cpuTime() {
        return new CpuTime(threads.getCurrentThreadCpuTime() / 1000, system.getProcessCpuTime() / 1000 / cores());
    }

    @Override
    public @Nullable MachineLoad machineLoad() {
        return busyCores.read();
    }

    @Override
    public int machinePercent() {
        MachineLoad load = busyCoresAtLength.read();
        return load == null ? 0 : (int) (100 * load.busyCores() / load.cores());
    }

    @Override
    public Worker worker(String workerName) {
        return workers.computeIfAbsent(workerName, key -> new ThreadWorker(loop, name + "-" + key, 1));
    }

    @Override
    public ComputePool calculator() {
        int threads = Math.max(2, Runtime.getRuntime().availableProcessors() - 1);
        return workers.computeIfAbsent("calculator", key -> new ThreadWorker(loop, name + "-" + key, threads));
    }

    /** Stops as abruptly as a killed process does: nothing is synced. Call it from outside the loop. */
    @Override
    public void close() {
        loop.close();
        workers.values().forEach(ThreadWorker::close);
        try {
            disk.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
