package braid.server;

import braid.config.NodeConfig;
import braid.config.NodeConfig.Balancing;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.real.Address;
import braid.host.real.NetworkOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Every setting of a node, and what they come to. The release's {@code conf/braid.conf} explains each to users. */
public final class Settings {
    private static final List<Setting<?>> DEFINED = new ArrayList<>();
    private static final int MAX_NODES = 10_000;
    private static final int MAX_FOUNDERS = 3;
    private static final boolean MOVES_BY_DEFAULT = false;
    private static final int MAX_TICK_MILLIS = 200;
    private static final Address DEFAULT_LISTEN = new Address("127.0.0.1", 7400);

    public static final List<Setting<?>> ALL = Collections.unmodifiableList(DEFINED);

    public static final Setting<Integer> ID = define("id", Values.between(0, MAX_NODES - 1));
    public static final Setting<Path> DATA = define("data", Values::path);

    /**
     * Takes every start for one from a copy, so that no rollback of whole disks passes for a power cut. It is off since each
     * start of all nodes then waits for an operator. Turn it on where disks are snapshotted. See journal/named-histories.md.
     */
    public static final Setting<Boolean> SNAPSHOTS = define("data.snapshots", Values::flag);

    public static final Setting<Address> LISTEN = define("listen", Address::parse);
    public static final Setting<Address> ADVERTISE = define("advertise", Address::parse);
    public static final Setting<String> ZONE = define("zone", text -> text);
    public static final Setting<List<Address>> FOUNDERS = define("cluster.founders", Values::addresses);
    public static final Setting<Integer> SIZE = define("cluster.size", Values.between(1, MAX_NODES));
    public static final Setting<Integer> SHARDS = define("cluster.shards", Values.between(1, 2 * MAX_NODES));

    /** Off by default. {@link Moves#OFF} says why, and what it gains. */
    public static final Setting<Boolean> MOVES = define("cluster.moves", Values::flag);

    public static final Setting<Duration> RETENTION = define("retention", Values::positiveDuration);
    public static final Setting<Long> RETENTION_SIZE = define("retention.size", Values::sizeLimit);
    public static final Setting<Duration> REPLACE_AFTER = define("replace.after", Values::positiveDuration);
    public static final FrontendSettings HTTP = defineFrontend("http", 1);
    public static final Setting<List<String>> HTTP_HOSTS = define("http.hosts", Values::hosts);
    public static final Setting<List<String>> HTTP_ORIGINS = define("http.origins", Values::origins);
    public static final FrontendSettings KAFKA = defineFrontend("kafka", 2);

    /** Spares creating each topic. It is off since a misspelt name then gets an empty table in place of an error. Turn it on for programs that expect it. See journal/kafka-topics.md. */
    public static final Setting<Boolean> CREATE_TOPICS = define("cluster.create.topics", Values::flag);

    public static final Setting<Integer> MAX_CONNECTIONS = define("max.connections", Values.between(16, 1_000_000));
    public static final Setting<Path> SECURITY = define("security", Values::path);
    public static final Setting<Boolean> INSECURE = define("insecure", Values::flag);
    public static final Setting<Duration> TICK = define("tuning.tick", Settings::tick);
    public static final Setting<Long> RING = define("tuning.ring", Values::bytes);
    public static final Setting<Boolean> FAULT_SWITCH = define("testing.fault.switch", Values::flag);

    /** So that catching up leaves most of each core to live traffic. */
    private static final long HISTORY_BYTES_A_CORE = 20 << 20;

    /** A relay sends to its readers one after another, and a machine's network tends to grow with its cores. */
    private static final int READERS_A_CORE = 4;

    private Settings() {}

    /** Returns how many connections each of the node's ports takes. */
    public static int maxConnectionsIn(Configuration file) {
        return file.get(MAX_CONNECTIONS).orElse(NetworkOptions.DEFAULT.maxConnections());
    }

    static Address listenIn(Configuration file) {
        return file.get(LISTEN).orElse(DEFAULT_LISTEN);
    }

    static Address advertisedIn(Configuration file) {
        Address address = file.get(ADVERTISE).orElse(listenIn(file));
        if (address.isWildcard()) {
            throw file.invalid(
                    "Others cannot connect to " + address + ". Set advertise to an address of this machine.");
        }
        return address;
    }

    /** Checks the settings against each other, and returns those that the node itself needs. */
    static NodeConfig nodeConfig(Configuration file) {
        int id = file.require(ID);
        Address advertised = advertisedIn(file);
        List<Address> founders = file.require(FOUNDERS);
        // A cluster that has grown lists more founders than the size that it began with.
        int size = Math.max(file.get(SIZE).orElse(0), founders.size());
        checkFounders(file, id, advertised, founders, size);
        int cores = Runtime.getRuntime().availableProcessors();
        return new NodeConfig(
                id,
                listenIn(file).toString(),
                advertised.toString(),
                file.get(ZONE).orElse(""),
                founders.stream().map(Address::toString).toList(),
                size,
                file.get(SHARDS).orElse(0),
                HTTP.advertisedIn(file).map(Address::toString).orElse(""),
                KAFKA.advertisedIn(file).map(Address::toString).orElse(""),
                new Policy(
                        file.get(RETENTION).orElse(Policy.DEFAULT.retention()),
                        file.get(RETENTION_SIZE).orElse(Policy.DEFAULT.retentionBytes()),
                        file.get(REPLACE_AFTER).orElse(Policy.DEFAULT.replaceAfter())),
                new Tuning(
                                file.get(TICK)
                                        .map(tick -> tick.toMillis() * 1000)
                                        .orElse(Tuning.DEFAULT.tickMicros()),
                                Tuning.DEFAULT.windowBytes(),
                                Tuning.DEFAULT.windowsPerFile(),
                                Tuning.DEFAULT.pageBytes(),
                                file.get(RING).orElse(Tuning.DEFAULT.ringBytes()),
                                Math.min(Tuning.DEFAULT.historyBytesPerSecond(), HISTORY_BYTES_A_CORE * cores),
                                Math.min(Tuning.DEFAULT.readersTogether(), READERS_A_CORE * cores),
                                Tuning.DEFAULT.headStartMicros(),
                                Tuning.DEFAULT.catalogBytesBeforePruning())
                        .withMoves(movesIn(file)));
    }

    private static Moves movesIn(Configuration file) {
        if (!file.get(MOVES).orElse(MOVES_BY_DEFAULT)) {
            return Moves.OFF;
        }
        return file.get(SHARDS).isPresent() ? Moves.ON : Moves.ON.following(Balancing.DEFAULT);
    }

    /** Returns how many of a new cluster's nodes are its founders. */
    public static int foundersOf(int size) {
        return Math.min(size, MAX_FOUNDERS);
    }

    /** Other nodes and writers take up one node's tick, and every write waits for it. */
    private static Duration tick(String text) {
        Duration tick = Values.positiveDuration(text);
        if (tick.toMillis() > MAX_TICK_MILLIS) {
            throw Values.invalid("A tick is at most " + MAX_TICK_MILLIS + "ms, since every write waits for it.");
        }
        return tick;
    }

    private static void checkFounders(Configuration file, int id, Address own, List<Address> founders, int size) {
        if (founders.size() != foundersOf(size) || founders.stream().distinct().count() < founders.size()) {
            throw file.invalid(
                    "%s must list %d different addresses, those of the first nodes in the order of their ids."
                            .formatted(FOUNDERS.name(), foundersOf(size)));
        }
        // Later nodes may be listed too, in the places of founders that have retired.
        if (id < founders.size() && !founders.get(id).equals(own)) {
            throw file.invalid("This is node %d at %s, but %s has node %d at %s. Correct one of them."
                    .formatted(id, own, FOUNDERS.name(), id, founders.get(id)));
        }
    }

    private static <T> Setting<T> define(String name, Function<String, T> parser) {
        Setting<T> setting = new Setting<>(name, parser);
        DEFINED.add(setting);
        return setting;
    }

    private static FrontendSettings defineFrontend(String name, int portOffset) {
        return new FrontendSettings(
                portOffset,
                define(name + ".listen", Values::addressOrOff),
                define(name + ".advertise", Address::parse));
    }
}
