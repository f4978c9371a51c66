package braid.simulation;

import static java.util.Objects.requireNonNull;

import braid.config.NodeConfig;
import braid.link.Futures;
import braid.link.Versions;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.node.Node;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node on its simulated machine. */
final class SimNode {
    SimHost host;
    NodeConfig config;
    /** Whether it has been told to leave the cluster, or will never run again. */
    boolean leaving;
    /** Whether it may stop because its folder is of another history than the founders'. */
    boolean mayMeetAnotherHistory;

    /** What the release that it starts with speaks. */
    Versions release = Versions.OF_THIS_RELEASE;
    /** If set, it may stop because its release is too old, and then this runs. */
    @Nullable
    Runnable whenTooOld;

    private final World world;
    private final Consumer<Node> onStarted;
    /** By the world's time, what the clock showed just before it was set. */
    private final SortedMap<Long, Long> clockBeforeSteps = new TreeMap<>();

    private @Nullable Node node;

    private boolean keptDown;

    SimNode(World world, NodeConfig config, Consumer<Node> onStarted) {
        this.world = world;
        this.onStarted = onStarted;
        this.host = world.host("node" + config.id());
        this.config = config;
        host.onFailure(this::onFailure);
    }

    static String addressOf(int id) {
        return "node" + id + ":7400";
    }

    static String httpAddressOf(int id) {
        return "node" + id + ":7401";
    }

    static String kafkaAddressOf(int id) {
        return "node" + id + ":7402";
    }

    int id() {
        return config.id();
    }

    String name() {
        return host.name();
    }

    String address() {
        return config.advertise();
    }

    /** Starts the node, after cutting its power if it is up. One that is kept down stays so. */
    void restart() {
        if (keptDown) {
            return;
        }
        host.restart();
        node = null;
        host.loop().execute(() -> {
            try {
                node = Node.start(host, config, null, release);
                SimFrontends.open(host, node);
                onStarted.accept(node);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Starts the node on another machine, on a disk or an empty one. The old process is left to run until it is refused. */
    void moveTo(SimHost spare, boolean sameAddress, SimDisk.@Nullable Image disk) {
        mayBeRefused(true);
        setClockOffset(Duration.ZERO);
        host = spare;
        mayBeRefused(false);
        host.crash();
        if (disk != null) {
            host.disk().restore(disk);
        }
        config = sameAddress ? config : at(spare.name(), config.founders());
        restart();
    }

    /** Says whether the process on the present machine may stop because another runs as this node. */
    void mayBeRefused(boolean may) {
        SimHost machine = host;
        machine.onFailure(
                !may
                        ? this::onFailure
                        : cause -> {
                            if (isTooOld(cause)) {
                                if (machine == host) {
                                    onFailure(cause);
                                }
                            } else if (!Futures.isRefusal(cause, ErrorCode.CONFLICT) && !isInjected(cause)) {
                                world.fail(machine.name(), cause);
                            }
                        });
    }

    /** Makes this node's address lead one other node to a machine, as a name server's stale answer does. */
    void resolveTo(SimHost machine, SimNode asker) {
        world.network().resolve(asker.name(), addressOf(id()), machine);
    }

    /** Hands its leaderships away and exits, as on SIGTERM. */
    void stop() {
        host.loop()
                .execute(() -> Futures.whenDone(
                        host.loop(), node().control().prepareToStop(), done -> host.kill(), host.loop()::fail));
    }

    void destroy() {
        leaving = true;
        keepDown(true);
    }

    boolean isKeptDown() {
        return keptDown;
    }

    void keepDown(boolean down) {
        keptDown = down;
        if (down) {
            host.crash();
        }
    }

    void startIfDown() {
        if (!host.isUp()) {
            restart();
        }
    }

    boolean isRunning() {
        return host.isUp() && node != null;
    }

    Node node() {
        return requireNonNull(node);
    }

    long counter(String name) {
        return node().context().counters().read().stream()
                .filter(counter -> counter.name().equals(name))
                .findAny()
                .orElseThrow()
                .value();
    }

    void setClockOffset(Duration offset) {
        clockBeforeSteps.merge(world.nowMicros(), host.loop().wallMicros() / 1000, Math::max);
        host.setClockOffset(offset);
    }

    /** Returns the latest time that this node's clock has ever shown. */
    long highestClockMillis() {
        return highestClockMillisSince(Long.MIN_VALUE);
    }

    /** Returns the latest time that it has shown since a moment of the world. */
    long highestClockMillisSince(long micros) {
        return clockBeforeSteps.tailMap(micros).values().stream()
                .reduce(host.loop().wallMicros() / 1000, Math::max);
    }

    /** Lists so many founders in the node's file, as an operator does once a cluster has grown. */
    void listFounders(int count) {
        config = at(
                name(), IntStream.range(0, count).mapToObj(SimNode::addressOf).toList());
    }

    /** It takes effect at the next start. */
    void retune(NodeConfig.Tuning tuning) {
        config = new NodeConfig(
                config.id(),
                config.listen(),
                config.advertise(),
                config.zone(),
                config.founders(),
                config.clusterSize(),
                config.shards(),
                config.http(),
                config.kafka(),
                config.policy(),
                tuning);
    }

    private NodeConfig at(String machine, List<String> founders) {
        String address = machine + ":7400";
        return new NodeConfig(
                config.id(),
                address,
                address,
                config.zone(),
                founders,
                config.clusterSize(),
                config.shards(),
                machine + ":7401",
                machine + ":7402",
                config.policy(),
                config.tuning());
    }

    /** From now on, whenever the cluster refuses the node's folder, starts it on an empty one as its message asks. */
    void emptyFolderIfRefused(Consumer<String> log) {
        host.onFailure(cause -> {
            if (!Futures.isRefusal(cause, ErrorCode.CONFLICT)) {
                onFailure(cause);
                return;
            }
            log.accept(name() + " has stopped: " + cause.getMessage());
            world.schedule(0, () -> host.disk().wipe());
            world.schedule(world.random().nextLong(1, 1_000_000), this::startIfDown);
        });
    }

    private void onFailure(Throwable cause) {
        if (isTooOld(cause)) {
            requireNonNull(whenTooOld).run();
            return;
        }
        boolean wasRemoved = leaving && cause instanceof BraidException;
        boolean wasParted = mayMeetAnotherHistory && Futures.isRefusal(cause, ErrorCode.WRONG_CLUSTER);
        if (!wasRemoved && !wasParted && !isInjected(cause)) {
            world.fail(host.name(), cause);
        }
    }

    private boolean isTooOld(Throwable cause) {
        return whenTooOld != null && Futures.isRefusal(cause, ErrorCode.UNSUPPORTED_VERSION);
    }

    private static boolean isInjected(Throwable failure) {
        return failure instanceof SimDisk.SyncFailure || (failure.getCause() != null && isInjected(failure.getCause()));
    }
}
