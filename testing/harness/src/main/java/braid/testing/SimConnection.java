package braid.testing;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.host.Connection;
import braid.model.Limits;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.Vocabulary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One end of a simulated connection, with what it has sent that has not arrived. Messages travel encoded. */
final class SimConnection implements Connection {

    private static final int PACKET_BYTES = 1500;

    /** Whatever is sent in one instant arrives in one, unless the uplink is slow. */
    private record Packet(long sentAt, long dueAt, int slowBytes, List<Runnable> arrivals) {}

    /** The most that a charged process reads from one socket in a turn. */
    private static final int READ_BYTES = 64 << 10;

    private record Unwritten(long extraMicros, int bytes, Runnable arrival) {}

    private final SimNetwork network;
    private final World world;
    private final SimProcess process;
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    // Only a charged process has anything wait for its turn.
    private final List<Unwritten> outbox = new ArrayList<>();
    private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();
    private int arrivalsToRead = -1;
    private long readUpToBytes;

    private boolean dialled;
    private boolean connecting;
    private @Nullable SimConnection other;
    private @Nullable Listener listener;
    private boolean sending = true;
    private boolean swallowing;
    private boolean transmitting;
    private boolean writable = true;
    private long unreadBytes;
    private long deliveredBytes;
    private long deliveredAt;

    SimConnection(SimNetwork network, SimProcess process) {
        this.network = network;
        this.world = network.world;
        this.process = process;
    }

    void dial(SimProcess target, String address, Listener dialler) {
        SimConnection far = new SimConnection(network, target);
        other = far;
        far.other = this;
        listener = dialler;
        dialled = true;
        network.track(this);
        network.track(far);
        process.host.dials++;
        process.charge(Prices::dial);
        if (target.acceptor(address) != null) {
            connecting = true;
            enqueue(0, 0, 0, () -> {
                target.charge(Prices::dial);
                far.listener = requireNonNull(target.acceptor(address)).apply(far);
            });
        } else if (target.host.isPowered()) {
            far.hangUp("connection refused");
        }
    }

    @Override
    public void send(Envelope envelope) {
        SimNetwork.Interceptor interceptor = network.interceptor();
        if (interceptor == null) {
            encode(envelope);
            return;
        }
        interceptor.onSend(process.host.name(), other().process.host.name(), envelope, (passed, delayMicros) -> {
            if (delayMicros == 0) {
                encode(passed);
            } else {
                world.schedule(delayMicros, () -> encode(passed));
            }
        });
    }

    @Override
    public boolean isWritable() {
        return writable;
    }

    @Override
    public long bytesRead() {
        return other().deliveredBytes + other().bytesOfNextMessage();
    }

    @Override
    public long bytesSent() {
        return deliveredBytes + unreadBytes;
    }

    @Override
    public void close() {
        listener = null;
        if (connecting && process.host.isCharged() && network.isCut(process.host, other().process.host)) {
            // The other side never hears of this. Otherwise the end of a cut would bring it all attempts at once, to
            // pay for.
            blackHole();
            network.forget(other());
        }
        hangUp("closed by the other side");
    }

    boolean touches(String host) {
        return process.host.name().equals(host) || other().process.host.name().equals(host);
    }

    void reset() {
        outbox.clear();
        while (!inFlight.isEmpty() && world.random().nextBoolean()) {
            inFlight.removeLast();
            process.packetsOnTheirWay--;
            sending = true; // The hang-up may have been among what was lost.
        }
        hangUp("connection reset");
        other().hangUp("connection reset");
    }

    void blackHole() {
        swallowing = true;
        process.packetsOnTheirWay -= inFlight.size();
        inFlight.clear();
        retireIfDone();
    }

    /** Makes sure that the first packet is on its way. */
    void transmit() {
        if (!transmitting && !inFlight.isEmpty()) {
            transmitting = true;
            world.schedule(inFlight.element().dueAt - world.nowMicros(), this::arrive);
        }
    }

    /** Lets go what has waited for the end of a turn. */
    void write(long afterMicros) {
        outbox.forEach(each -> enqueue(afterMicros, each.extraMicros, each.bytes, each.arrival));
        outbox.clear();
    }

    /** Takes in the next thing that had arrived when this read began, and returns whether the read goes on. */
    boolean readNext() {
        if (arrivalsToRead < 0) {
            arrivalsToRead = inbox.size();
            readUpToBytes = other().deliveredBytes + READ_BYTES;
            if (listener != null) {
                process.charge(Prices::socketCall);
            }
        }
        process.runGuarded(inbox.remove());
        return --arrivalsToRead > 0 && other().deliveredBytes < readUpToBytes;
    }

    void endRead() {
        arrivalsToRead = -1;
        if (!inbox.isEmpty()) {
            requireNonNull(process.core()).onReadable(this);
        }
    }

    private void encode(Envelope envelope) {
        if (!sending || !process.isAlive()) {
            return;
        }
        ByteWriter out = network.scratch;
        out.clear();
        Vocabulary.write(out, envelope);
        check(
                out.size() <= Limits.FRAME_BYTES,
                "A message is too large",
                envelope.message().getClass(),
                out.size());
        Bytes frame = Bytes.of(out.toArray());
        network.count(frame.length());
        world.record(frame.checksum());
        unreadBytes += frame.length();
        writable &= unreadBytes < network.bufferBytes();
        process.host.messagesSent++;
        process.host.bytesSent += frame.length();
        long extraMicros = network.hindranceMicros(process.host, other().process.host, this, frame.length());
        Runnable arrival = () -> {
            onRead(frame.length());
            other().hear(frame);
        };
        SimCore core = process.core();
        if (core == null) {
            enqueue(0, extraMicros, frame.length(), arrival);
            return;
        }
        core.charge(prices -> prices.sending(envelope.message(), frame.length()));
        if (outbox.isEmpty()) {
            core.writeLater(this, dialled);
        }
        outbox.add(new Unwritten(extraMicros, frame.length(), arrival));
    }

    private void hear(Bytes frame) {
        if (listener != null) {
            Envelope envelope = Vocabulary.read(frame.reader());
            process.charge(prices -> prices.reading(envelope.message(), frame.length()));
            listener.onMessage(envelope);
        }
    }

    private void receive(List<Runnable> arrivals) {
        SimCore core = process.core();
        if (core == null) {
            arrivals.forEach(process::run);
        } else if (process.isAlive()) {
            if (inbox.isEmpty() && arrivalsToRead < 0) {
                core.onReadable(this);
            }
            inbox.addAll(arrivals);
        }
    }

    /** Through a slow uplink a message arrives bit by bit, as on a real socket. */
    private long bytesOfNextMessage() {
        Packet next = inFlight.peek();
        if (next == null || next.slowBytes <= PACKET_BYTES || network.isCut(process.host, other().process.host)) {
            return 0;
        }
        long began = Math.max(next.sentAt, deliveredAt);
        long now = world.nowMicros();
        long bytes = now >= next.dueAt ? next.slowBytes : next.slowBytes * (now - began) / (next.dueAt - began);
        return bytes - bytes % PACKET_BYTES;
    }

    private void onRead(int bytes) {
        unreadBytes -= bytes;
        deliveredBytes += bytes;
        deliveredAt = world.nowMicros();
        if (!writable && unreadBytes <= network.bufferBytes() / 4) {
            writable = true;
            process.execute(() -> {
                if (listener != null) {
                    listener.onWritable();
                }
            });
        }
    }

    private void hangUp(String reason) {
        if (sending) {
            sending = false;
            write(0);
            enqueue(0, 0, 0, () -> other().onHungUp(reason));
            retireIfDone();
        }
    }

    private void onHungUp(String reason) {
        Listener last = listener;
        close();
        if (last != null) {
            last.onClosed(reason);
        }
    }

    /** Has something happen in the other process, after all that was sent before. */
    private void enqueue(long afterMicros, long extraMicros, int bytes, Runnable arrival) {
        if (swallowing) {
            return;
        }
        long at = world.nowMicros() + afterMicros;
        if (inFlight.isEmpty() || inFlight.getLast().sentAt != at || extraMicros > 0) {
            long latency = network.latencyMicros(process.host, other().process.host);
            inFlight.add(new Packet(at, at + latency + extraMicros, extraMicros > 0 ? bytes : 0, new ArrayList<>(2)));
            process.packetsOnTheirWay++;
        }
        inFlight.getLast().arrivals.add(arrival);
        transmit();
    }

    private void arrive() {
        transmitting = false;
        SimProcess receiver = other().process;
        if (inFlight.isEmpty() || network.isCut(process.host, receiver.host)) {
            return;
        }
        process.packetsOnTheirWay--;
        connecting = false;
        other().receive(inFlight.remove().arrivals);
        transmit();
        retireIfDone();
    }

    private void retireIfDone() {
        if (!sending && inFlight.isEmpty()) {
            network.forget(this);
        }
    }

    private SimConnection other() {
        return requireNonNull(other);
    }
}
