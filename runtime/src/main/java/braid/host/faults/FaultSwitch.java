package braid.host.faults;

import static java.util.Objects.requireNonNull;

import braid.host.ComputePool;
import braid.host.Connection;
import braid.host.Disk;
import braid.host.Host;
import braid.host.Loop;
import braid.host.Network;
import braid.host.SlowUplink;
import braid.host.Worker;
import braid.host.faults.FaultProtocol.Cut;
import braid.host.faults.FaultProtocol.Direction;
import braid.host.faults.FaultProtocol.FillDisk;
import braid.host.faults.FaultProtocol.SlowDisk;
import braid.host.faults.FaultProtocol.SlowLink;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Done;
import braid.link.LinkProtocol.Hello;
import braid.wire.Envelope;
import braid.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A node's network, which can be told to {@link Cut} itself off or to be slow. Nothing crosses a cut, not even the news that a
 * connection has closed. A connection that has lost anything stays silent in that direction, and is reset when the cut ends.
 * A handshake needs both directions, so the node neither makes nor hears of a new connection across any cut.
 */
public final class FaultSwitch implements Network {
    private final Loop loop;
    private final Network network;
    private final FaultyDisk disk;
    private final List<Cut> cuts = new ArrayList<>();
    private final List<Wire> broken = new ArrayList<>();
    private @Nullable SlowUplink uplink;
    private Loop.Timer linkMended = () -> {};
    private Loop.Timer diskMended = () -> {};

    private record Switched(Host host, FaultSwitch network) implements Host {
        @Override
        public Loop loop() {
            return host.loop();
        }

        @Override
        public Disk disk() {
            return network.disk;
        }

        @Override
        public long heapBytes() {
            return host.heapBytes();
        }

        @Override
        public double partInUse() {
            return host.partInUse();
        }

        @Override
        public int cores() {
            return host.cores();
        }

        @Override
        public CpuTime cpuTime() {
            return host.cpuTime();
        }

        @Override
        public @Nullable MachineLoad machineLoad() {
            return host.machineLoad();
        }

        @Override
        public int machinePercent() {
            return host.machinePercent();
        }

        @Override
        public ComputePool calculator() {
            return host.calculator();
        }

        @Override
        public Worker worker(String name) {
            return host.worker(name);
        }
    }

    private FaultSwitch(Host host) {
        this.loop = host.loop();
        this.network = host.network();
        this.disk = new FaultyDisk(host.disk());
    }

    /** Returns the same host, with a switch in its network and its disk. Anyone who can connect can then work the switch. */
    public static Host fit(Host host) {
        return new Switched(host, new FaultSwitch(host));
    }

    @Override
    public Connection connect(String address, Connection.Listener listener) {
        Wire wire = new Wire(address);
        wire.listener = listener;
        if (wire.shakeHands()) {
            wire.attach(network.connect(address, wire));
        }
        return wire;
    }

    @Override
    public void hurry() {
        network.hurry();
    }

    @Override
    public void listen(String address, Function<Connection, Connection.Listener> acceptor) throws IOException {
        network.listen(address, connection -> {
            Wire wire = new Wire(null);
            wire.attach(connection);
            if (cuts.isEmpty()) {
                wire.listener = acceptor.apply(wire);
            } else {
                wire.acceptor = acceptor;
            }
            return wire;
        });
    }

    /** Carries out a message if it is an order for the switch, and returns whether it was. */
    private boolean obey(Message message, Runnable confirm) {
        if (message instanceof Cut cut) {
            confirm.run();
            begin(cut);
        } else if (message instanceof SlowLink slow) {
            confirm.run();
            uplink = new SlowUplink(
                    slow.delayMicros(), slow.lossPerMillion() / 1e6, slow.bytesPerSecond(), loop.random());
            linkMended.cancel();
            linkMended = loop.schedule(slow.micros(), () -> uplink = null);
        } else if (message instanceof SlowDisk slow) {
            confirm.run();
            disk.setSlow(slow);
            diskMended.cancel();
            diskMended = loop.schedule(slow.micros(), () -> disk.setSlow(null));
        } else if (message instanceof FillDisk fill) {
            confirm.run();
            disk.setFull(fill.full());
        } else {
            return false;
        }
        return true;
    }

    private void begin(Cut cut) {
        cuts.add(cut);
        loop.schedule(cut.micros(), () -> {
            cuts.remove(cut);
            List<Wire> healed = broken.stream()
                    .filter(wire -> !wire.isCut(Direction.IN) && !wire.isCut(Direction.OUT))
                    .toList();
            broken.removeAll(healed);
            healed.forEach(Wire::reset);
        });
    }

    private final class Wire implements Connection, Connection.Listener {
        private final @Nullable String dialled;
        /** What was sent during a cut to a caller who had not yet said who it is. */
        private final List<Envelope> held = new ArrayList<>();

        /** Takes a connection that has come during a cut, once its first message shows that it does not cross that. */
        private @Nullable Function<Connection, Listener> acceptor;

        /** Null if this node has dialled across a cut. */
        private @Nullable Connection connection;

        /** Null while the node has not heard of the connection. */
        private @Nullable Listener listener;

        private @Nullable Hello caller;
        private final Set<Direction> lost = EnumSet.noneOf(Direction.class);
        private boolean isClosed;

        Wire(@Nullable String dialled) {
            this.dialled = dialled;
        }

        void attach(Connection real) {
            connection = new SlowConnection(loop, real, () -> uplink, this::onWritable);
        }

        @Override
        public void send(Envelope envelope) {
            if (dialled == null && caller == null && !(cuts.isEmpty() && held.isEmpty())) {
                held.add(envelope);
            } else if (passes(Direction.OUT)) {
                requireNonNull(connection).send(envelope);
            }
        }

        @Override
        public boolean isWritable() {
            return connection == null || connection.isWritable();
        }

        @Override
        public long bytesRead() {
            return lost.contains(Direction.IN) ? 0 : requireNonNull(connection).bytesRead();
        }

        @Override
        public long bytesSent() {
            return connection == null ? 0 : connection.bytesSent();
        }

        @Override
        public void ignoreInput() {
            if (connection != null) {
                connection.ignoreInput();
            }
        }

        @Override
        public void close() {
            isClosed = true;
            if (passes(Direction.OUT)) {
                requireNonNull(connection).close();
            }
        }

        @Override
        public void onMessage(Envelope envelope) {
            if (caller == null && envelope.message() instanceof Hello hello) {
                caller = hello;
                held.forEach(this::send);
                held.clear();
            }
            if (acceptor != null) {
                listener = shakeHands() ? acceptor.apply(this) : null;
                acceptor = null;
            }
            if (passes(Direction.IN)
                    && !isClosed
                    && !obey(envelope.message(), () -> send(new Envelope(-envelope.call(), new Done())))) {
                requireNonNull(listener).onMessage(envelope);
            }
        }

        @Override
        public void onWritable() {
            if (!isClosed && listener != null) {
                listener.onWritable();
            }
        }

        @Override
        public void onClosed(String reason) {
            if (listener != null && passes(Direction.IN)) {
                listener.onClosed(reason);
            }
        }

        /** Returns whether the connection can be made now. If not, nothing ever crosses it. */
        boolean shakeHands() {
            if (passes(Direction.IN) && passes(Direction.OUT)) {
                return true;
            }
            lost.addAll(List.of(Direction.IN, Direction.OUT));
            return false;
        }

        /** Returns whether something may cross now. If not, nothing ever will again. */
        private boolean passes(Direction way) {
            if (!cuts.isEmpty() && isCut(way) && lost.add(way) && lost.size() == 1) {
                broken.add(this);
            }
            return !lost.contains(way);
        }

        private boolean isCut(Direction way) {
            return cuts.stream()
                    .anyMatch(cut -> (cut.direction() == way || cut.direction() == Direction.BOTH) && crosses(cut));
        }

        private boolean crosses(Cut cut) {
            if (dialled != null) {
                return !cut.addresses().contains(dialled);
            }
            boolean isClient = caller == null || caller.node() == LinkProtocol.CLIENT;
            return isClient
                    ? cut.clients()
                    : !cut.nodes().contains(requireNonNull(caller).node());
        }

        private void reset() {
            if (connection != null) {
                connection.close();
            }
            if (!isClosed && listener != null) {
                listener.onClosed("reset after a cut");
            }
        }
    }
}
