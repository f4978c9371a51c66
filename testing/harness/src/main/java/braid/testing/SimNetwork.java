package braid.testing;

import braid.host.Connection;
import braid.host.SlowUplink;
import braid.wire.ByteWriter;
import braid.wire.Envelope;
import braid.wire.Message;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The wires between the machines of a world, and what can go wrong with them. Machines go by their names. */
public final class SimNetwork {
    /** Sees each message as it is sent, and decides what travels. */
    public interface Interceptor {
        /** Passes an envelope on with {@code forward}, any number of times, each after some extra microseconds. */
        void onSend(String from, String to, Envelope envelope, ObjLongConsumer<Envelope> forward);
    }

    private record Route(String from, String to) {}

    final World world;
    final ByteWriter scratch = new ByteWriter();
    private final RandomGenerator random;
    private final Map<String, SimHost> addresses = new HashMap<>();
    private final Map<Route, SimHost> ownAnswers = new HashMap<>();
    private final Set<SimConnection> ends = new LinkedHashSet<>();
    private final Set<Route> cuts = new HashSet<>();
    private final Set<String> isolated = new HashSet<>();
    private final Set<String> splitOff = new HashSet<>();
    private final Map<String, Long> delays = new HashMap<>();
    private final Map<String, SlowUplink> uplinks = new HashMap<>();
    private @Nullable Interceptor interceptor;
    private long minLatencyMicros = 50;
    private long maxLatencyMicros = 400;
    private int bufferBytes = 1 << 20;
    private long messagesSent;
    private long bytesSent;

    SimNetwork(World world, RandomGenerator random) {
        this.world = world;
        this.random = random;
    }

    public void setLatency(long minMicros, long maxMicros) {
        minLatencyMicros = minMicros;
        maxLatencyMicros = maxMicros;
    }

    /** Sets how much a connection holds unread before it stops being writable. */
    public void setBufferBytes(int bytes) {
        bufferBytes = bytes;
    }

    /** Makes all that a machine sends or receives from now on this much later. */
    public void delay(String host, Duration extra) {
        delays.put(host, World.micros(extra));
    }

    /** Makes a machine lose a share of the packets that it sends, and caps what it sends unless the rate is 0. */
    public void hinder(String host, double lossShare, long bytesPerSecond) {
        uplinks.put(host, new SlowUplink(0, lossShare, bytesPerSecond, random));
    }

    /** Holds back what one machine sends to another. As with TCP, it arrives after the cut if the connection lives. */
    public void cutOneWay(String from, String to) {
        cuts.add(new Route(from, to));
    }

    public void cut(String one, String other) {
        cutOneWay(one, other);
        cutOneWay(other, one);
    }

    /** Cuts a machine off from all others, clients included. */
    public void isolate(String host) {
        isolated.add(host);
    }

    /** Cuts some machines off from all others, but not from each other. */
    public void splitOff(Collection<String> hosts) {
        splitOff.addAll(hosts);
    }

    /** Ends the cuts, the delay and the hindrance of one machine. */
    public void heal(String host) {
        cuts.removeIf(route -> route.from.equals(host) || route.to.equals(host));
        isolated.remove(host);
        splitOff.remove(host);
        delays.remove(host);
        uplinks.remove(host);
        List.copyOf(ends).forEach(SimConnection::transmit);
    }

    /** Ends every cut, delay and hindrance. */
    public void heal() {
        cuts.clear();
        isolated.clear();
        splitOff.clear();
        delays.clear();
        uplinks.clear();
        List.copyOf(ends).forEach(SimConnection::transmit);
    }

    /** Leads one machine's new connections to an address to some host, whoever has last listened there. */
    public void resolve(String asker, String address, SimHost host) {
        ownAnswers.put(new Route(asker, address), host);
    }

    /** Resets every connection of a machine. Of what is in flight, some first part arrives. */
    public void resetConnections(String host) {
        endsOf(host).forEach(SimConnection::reset);
    }

    /** Silences the present connections of a machine for good, as a firewall that forgot them would. */
    public void blackHoleConnections(String host) {
        endsOf(host).forEach(SimConnection::blackHole);
    }

    /** Resets one connection, chosen at random. */
    public void resetOneConnection() {
        if (!ends.isEmpty()) {
            List.copyOf(ends).get(random.nextInt(ends.size())).reset();
        }
    }

    /** Replaces the interceptor; null removes it. */
    public void intercept(@Nullable Interceptor replacement) {
        interceptor = replacement;
    }

    /**
     * Drops, repeats and holds back (so that others overtake) single messages of some kinds, each with this chance. A
     * real connection does none of that, but a protocol that outlives its connections meets all three.
     */
    public void mangle(Predicate<Message> kinds, double chance) {
        intercept((from, to, envelope, forward) -> {
            double draw = kinds.test(envelope.message()) ? random.nextDouble() / chance : 3;
            if (draw >= 2) {
                forward.accept(envelope, 0);
            }
            if (draw >= 1 && draw < 3) {
                forward.accept(envelope, 1 + random.nextLong(1L << random.nextInt(10, 22)));
            }
        });
    }

    public long messagesSent() {
        return messagesSent;
    }

    public long bytesSent() {
        return bytesSent;
    }

    int bufferBytes() {
        return bufferBytes;
    }

    void bind(String address, SimHost host) {
        addresses.put(address, host);
    }

    Connection connect(SimProcess from, String address, Connection.Listener listener) {
        SimConnection near = new SimConnection(this, from);
        SimHost far = ownAnswers.getOrDefault(
                new Route(from.host.name(), address), addresses.getOrDefault(address, from.host));
        near.dial(far.process(), address, listener);
        return near;
    }

    void track(SimConnection end) {
        ends.add(end);
    }

    void forget(SimConnection end) {
        ends.remove(end);
    }

    void count(int bytes) {
        messagesSent++;
        bytesSent += bytes;
    }

    @Nullable
    Interceptor interceptor() {
        return interceptor;
    }

    boolean isCut(SimHost from, SimHost to) {
        if (from == to || (cuts.isEmpty() && isolated.isEmpty() && splitOff.isEmpty())) {
            return false;
        }
        return isolated.contains(from.name())
                || isolated.contains(to.name())
                || splitOff.contains(from.name()) != splitOff.contains(to.name())
                || cuts.contains(new Route(from.name(), to.name()));
    }

    long latencyMicros(SimHost from, SimHost to) {
        long extra = delays.isEmpty() ? 0 : delays.getOrDefault(from.name(), 0L) + delays.getOrDefault(to.name(), 0L);
        return random.nextLong(minLatencyMicros, maxLatencyMicros + 1) + extra;
    }

    long hindranceMicros(SimHost from, SimHost to, Connection connection, int bytes) {
        SlowUplink uplink = from == to || uplinks.isEmpty() ? null : uplinks.get(from.name());
        return uplink == null ? 0 : uplink.delayOf(connection, bytes, world.nowMicros());
    }

    private List<SimConnection> endsOf(String host) {
        return ends.stream().filter(end -> end.touches(host)).toList();
    }
}
