package braid.testing;

import braid.host.ComputePool;
import braid.host.Host;
import braid.host.Loop;
import braid.host.Network;
import braid.host.Worker;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A simulated machine that runs one process at a time. After {@link #crash()} or {@link #kill()} nothing that the old
 * process scheduled ever runs; {@link #restart()} gives a fresh loop, network and workers over the same disk.
 */
public final class SimHost implements Host {
    private static final long START_MICROS = World.START.toEpochMilli() * 1000;

    /** What a machine has sent in all its lives. */
    public record Sent(long messages, long bytes, long dials) {}

    final World world;
    long messagesSent;
    long bytesSent;
    long dials;
    private final String name;
    private final SplittableRandom random;
    private final SimDisk disk;
    private SimProcess process;
    private boolean powered = true;
    private long clockOffsetMicros;
    private long heapBytes = Host.super.heapBytes();
    private double partInUse;
    private Consumer<Throwable> onFailure;
    private Consumer<Throwable> onInternalError;
    private long internalErrors;
    private @Nullable Prices prices;
    private double priceFactor;

    SimHost(World world, String name, SplittableRandom random) {
        this.world = world;
        this.name = name;
        this.random = random;
        this.disk = new SimDisk(random.split());
        this.onFailure = cause -> world.fail(name, cause);
        this.onInternalError = onFailure;
        this.process = new SimProcess(this, random.split());
    }

    public String name() {
        return name;
    }

    /** Takes effect at the next start. */
    public void setHeapBytes(long bytes) {
        heapBytes = bytes;
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    /** Makes the heap seem so full, from 0 to 1. */
    public void setPartInUse(double part) {
        partInUse = part;
    }

    @Override
    public double partInUse() {
        return partInUse;
    }

    /** From now on the machine has one core, on which work takes so many times its price. Until the first call it takes no time. */
    public void charge(Prices newPrices, double factor) {
        prices = newPrices;
        priceFactor = factor;
    }

    @Override
    public int cores() {
        return isCharged() ? 1 : Host.super.cores();
    }

    @Override
    public CpuTime cpuTime() {
        SimCore core = process.core();
        long micros = core == null ? 0 : core.usedMicros();
        return new CpuTime(micros, micros);
    }

    public Sent sent() {
        return new Sent(messagesSent, bytesSent, dials);
    }

    @Override
    public Loop loop() {
        return process;
    }

    @Override
    public Network network() {
        return process;
    }

    @Override
    public SimDisk disk() {
        return disk;
    }

    @Override
    public Worker worker(String workerName) {
        return process.worker(workerName);
    }

    @Override
    public ComputePool calculator() {
        return process.calculator();
    }

    public boolean isUp() {
        return process.isAlive();
    }

    public boolean isPaused() {
        return process.isPaused();
    }

    /** Returns whether this machine has been paused for longer than this, and nothing that another has sent is still on its way. */
    public boolean holdsAllSentBy(SimHost sender, long pausedMicros) {
        return process.pausedForMicros() > pausedMicros && !sender.process.hasAnythingOnItsWay();
    }

    /** Cuts the power: unsynced writes are dropped or torn, and connections fall silent until the restart. */
    public void crash() {
        powered = false;
        process.end();
        disk.losePower();
    }

    /**
     * Cuts the power in the middle of a worker's job, just before the disk's next write, sync or folder change but
     * {@code operations}.
     */
    public void crashAfterDiskOperations(int operations) {
        disk.losePowerAfter(operations);
    }

    /** Ends the process alone: connections are reset, and unsynced writes stay readable but are still not durable. */
    public void kill() {
        process.end();
        disk.onProcessEnded();
        world.network().resetConnections(name);
    }

    /** Starts a fresh process, after a {@link #crash()} if the last is still up. */
    public void restart() {
        if (isUp()) {
            crash();
        }
        powered = true;
        disk.onProcessEnded();
        world.network().resetConnections(name);
        process = new SimProcess(this, random.split());
    }

    /** Freezes the loop and the workers, as SIGSTOP does. What falls due meanwhile runs on {@link #resume()}. */
    public void pause() {
        process.pause();
    }

    public void resume() {
        process.resume();
    }

    /** Sets how far this machine's wall clock is from the true time, with a step either way. */
    public void setClockOffset(Duration offset) {
        clockOffsetMicros = World.micros(offset);
    }

    /** Says who hears that the process failed and was killed. By default a failure ends the whole run. */
    public void onFailure(Consumer<Throwable> listener) {
        onFailure = listener;
    }

    /** Says who hears of a bug that the process survives. By default that too ends the whole run. */
    public void onInternalError(Consumer<Throwable> listener) {
        onInternalError = listener;
    }

    @Override
    public String toString() {
        return name;
    }

    boolean isCharged() {
        return prices != null;
    }

    double priceOf(ToDoubleFunction<Prices> price) {
        return prices == null ? 0 : priceFactor * price.applyAsDouble(prices);
    }

    boolean isPowered() {
        return powered;
    }

    SimProcess process() {
        return process;
    }

    long wallMicros() {
        return START_MICROS + world.nowMicros() + clockOffsetMicros;
    }

    void failed(Throwable cause) {
        kill();
        onFailure.accept(cause);
    }

    long countInternalError(Throwable bug) {
        onInternalError.accept(bug);
        return ++internalErrors;
    }
}
