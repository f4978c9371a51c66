package braid.replication;

import braid.raft.RaftMessage;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.testing.World;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A network that is worse than TCP: it can lose, repeat and delay single messages, also past a restart. */
final class Wires {
    /** A message under way. */
    record Sent(int from, int to, PeerMessage message) {
        boolean has(Class<? extends RaftMessage.Body> kind) {
            return message.raftMessages().stream().anyMatch(raftMessage -> kind.isInstance(raftMessage.body()));
        }

        boolean isBetween(int sender, int receiver) {
            return from == sender && to == receiver;
        }
    }

    private record Direction(int from, int to) {}

    /** The chance of each of loss, repetition and long delay. */
    double mishapChance;

    /** Sees every message as it is sent. */
    Consumer<Sent> tap = sent -> {};

    /** What every message takes on top of a short way's time. */
    long delayMicros;

    long messages;
    long raftMessages;
    private final World world;
    private final Consumer<Sent> receiver;
    private final Set<Direction> cuts = new HashSet<>();
    private final Map<Direction, Predicate<RaftMessage.Body>> sieves = new HashMap<>();
    private final Map<Direction, PeerMessage> lastSent = new HashMap<>();
    private final Map<Direction, Long> lastArrival = new HashMap<>();
    private final Map<Predicate<Sent>, List<Sent>> traps = new LinkedHashMap<>();

    Wires(World world, Consumer<Sent> receiver) {
        this.world = world;
        this.receiver = receiver;
    }

    void cutOneWay(int from, int to) {
        cuts.add(new Direction(from, to));
    }

    void cut(int one, int other) {
        cutOneWay(one, other);
        cutOneWay(other, one);
    }

    void join(int one, int other) {
        cuts.remove(new Direction(one, other));
        cuts.remove(new Direction(other, one));
    }

    void heal() {
        cuts.clear();
        traps.clear();
        sieves.clear();
    }

    /** Until {@link #heal}, puts the matching messages in the returned list and does not deliver them. */
    List<Sent> trap(Predicate<Sent> which) {
        return traps.computeIfAbsent(which, unused -> new ArrayList<>());
    }

    /** Until {@link #heal}, takes the matching Raft messages out of all that one node sends to another. */
    void sift(int from, int to, Predicate<RaftMessage.Body> unwanted) {
        sieves.put(new Direction(from, to), unwanted);
    }

    /** Sends a Raft message that a node did not make, as part of its conversation with another. */
    void slipIn(int from, int to, RaftMessage raftMessage) {
        PeerMessage last = lastSent.get(new Direction(from, to));
        long sequence = last.sequence() + 1;
        send(
                from,
                to,
                new PeerMessage(
                        last.incarnation(),
                        sequence,
                        last.token(),
                        last.echo(),
                        true,
                        List.of(raftMessage),
                        false,
                        last.heard(),
                        List.of(),
                        false,
                        false));
    }

    PeerMessage last(int from, int to) {
        return lastSent.get(new Direction(from, to));
    }

    long incarnation(int from, int to) {
        return lastSent.get(new Direction(from, to)).incarnation();
    }

    void send(int from, int to, PeerMessage whole) {
        lastSent.put(new Direction(from, to), whole);
        Predicate<RaftMessage.Body> unwanted = sieves.getOrDefault(new Direction(from, to), body -> false);
        List<RaftMessage> kept = whole.raftMessages().stream()
                .filter(raftMessage -> !unwanted.test(raftMessage.body()))
                .toList();
        PeerMessage message = new PeerMessage(
                whole.incarnation(),
                whole.sequence(),
                whole.token(),
                whole.echo(),
                whole.wanted(),
                kept,
                whole.diskFull(),
                whole.heard(),
                whole.processes(),
                whole.remembers(),
                whole.diskSlow());
        messages++;
        raftMessages += message.raftMessages().size();
        Bytes encoded = Records.encode(PeerMessage.class, message);
        Sent sent = new Sent(from, to, Records.decode(PeerMessage.class, encoded));
        tap.accept(sent);
        for (var trap : traps.entrySet()) {
            if (trap.getKey().test(sent)) {
                trap.getValue().add(sent);
                return;
            }
        }
        Direction direction = new Direction(from, to);
        RandomGenerator random = world.random();
        if (cuts.contains(direction) || random.nextDouble() < mishapChance) {
            return;
        }
        long arrival =
                lastArrival.merge(direction, world.nowMicros() + delayMicros + random.nextLong(100, 400), Math::max);
        boolean late = random.nextDouble() < mishapChance;
        if (late || random.nextDouble() < mishapChance) {
            world.schedule(random.nextLong(1L << random.nextInt(10, 23)), () -> receiver.accept(sent));
        }
        if (!late) {
            world.schedule(arrival - world.nowMicros(), () -> receiver.accept(sent));
        }
    }
}
