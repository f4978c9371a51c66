package braid.replication;

import braid.host.Loop;
import braid.link.LinkProtocol;
import braid.raft.Budgets;
import braid.raft.Members;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import braid.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Simulated nodes that run only the replication layer. Methods that name no shard mean shard 0. */
final class Cluster {
    static final int A = 0;
    static final int B = 1;
    static final int C = 2;
    static final int D = 3;
    static final int E = 4;

    private static final boolean TRACE = Boolean.getBoolean("fuzz.trace");

    final World world;
    final Wires wires;
    final int size;
    int segmentBytes = 16 << 10;
    Budgets budgets = new Budgets(2 << 10, 2 << 10);
    int checkpointEvery = 50;
    int checkpointBytes;
    long fetchMicros = 20_000;
    double fetchFailureChance;
    boolean writable = true;
    boolean hasReaders;
    int version = LinkProtocol.VERSION;

    private record Node(SimHost host, Replicas replicas, Map<Integer, Ledger> ledgers) {}

    private final Map<Integer, Node> nodes = new TreeMap<>();
    private final Map<Integer, History> histories = new TreeMap<>();

    Cluster(long seed, int size) {
        this.world = new World(seed);
        this.wires = new Wires(world, this::deliver);
        this.size = size;
    }

    /** Returns a cluster whose shard 0 is on its first nodes, is led by A, and is trusted everywhere. */
    static Cluster of(int size, int voters) {
        return new Cluster(1, size).found(voters);
    }

    Cluster found(int voters) {
        IntStream.range(0, size).forEach(this::start);
        createShard(0, IntStream.range(0, voters).boxed().toList());
        await(() -> IntStream.range(0, voters).allMatch(node -> ledger(node).serves()));
        lead(A);
        return this;
    }

    void createShard(int shard, List<Integer> voters) {
        histories.put(shard, new History(Members.of(voters)));
        voters.forEach(node -> replicas(node).ensure(shard, Members.of(voters), true));
    }

    void start(int node) {
        trace(node, "starts");
        SimHost host = host(node);
        if (nodes.containsKey(node)) {
            host.restart();
        }
        Map<Integer, Ledger> ledgers = new TreeMap<>();
        StateMachine.Factory factory = (replica, checkpoint) -> {
            Ledger ledger = new Ledger(this, node, replica, checkpoint);
            Ledger before = ledgers.put(replica.shard(), ledger);
            if (before != null && !before.removed) {
                throw new AssertionError("Two state machines of one shard");
            }
            if (hasReaders) {
                host.loop().execute(() -> replica.wantPromptCommits(true));
            }
            return ledger;
        };
        try {
            Replicas replicas = Replicas.open(host, node, transport(node), factory, segmentBytes, budgets);
            // What a node's controller does, once it has made sure.
            replicas.onSuperseded((shard, from, term) ->
                    replicas.startAnew(shard, term, replicas.status(shard).members()));
            nodes.put(node, new Node(host, replicas, ledgers));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Cuts the power, which the others can tell only from the silence. */
    void crash(int node) {
        trace(node, "crashes");
        host(node).crash();
    }

    /** Ends the process, which resets its connections. */
    void kill(int node) {
        host(node).kill();
        nodes.keySet().forEach(other -> reportLost(other, node));
    }

    void reportLost(int observer, int lost) {
        Node node = nodes.get(observer);
        if (node.host.isUp()) {
            node.host.loop().schedule(world.random().nextLong(500, 2_000), () -> node.replicas.onPeerLost(lost));
        }
    }

    void restartOn(int node, SimDisk.Image oldDisk) {
        crash(node);
        host(node).disk().restore(oldDisk);
        start(node);
    }

    /** Restarts a node on an empty disk, after which the catalog tells it of shard 0. */
    void restartEmpty(int node, boolean neverLed) {
        crash(node);
        host(node).disk().wipe();
        start(node);
        replicas(node).ensure(0, history(0).members(), neverLed);
    }

    void isolate(int node) {
        IntStream.range(0, size).forEach(other -> wires.cut(node, other));
    }

    /** Makes a node the leader. */
    void lead(int node) {
        await(() -> leader(0) != null);
        for (int attempt = 0; attempt < 20 && !ledger(node).leads(); attempt++) {
            nodesUp().forEach(each -> replicas(each).transferLeadership(0, node));
            world.tryRunUntil(ledger(node)::leads, 200_000);
        }
        await(() -> ledger(node).leads() && ledger(node).serves());
        run(100);
    }

    /** Writes through the leader, and waits until it has applied the entry. */
    void write(String text) {
        await(() -> leader(0) != null);
        Ledger leader = leader(0);
        long index = leader.propose(Bytes.utf8(text));
        await(() -> leader.applied >= index);
    }

    void writeMany(int count) {
        IntStream.range(0, count).forEach(i -> write("x".repeat(100) + i));
    }

    /** Changes the voters, and waits until the change is committed. */
    void moveTo(Integer... voters) {
        Members wanted = Members.of(List.of(voters));
        for (int attempt = 0; attempt < 50 && !history(0).members().equals(wanted); attempt++) {
            nodesUp().forEach(node -> replicas(node).changeMembers(0, wanted.voters()));
            run(100);
        }
        await(() -> history(0).members().equals(wanted));
    }

    /** Proposes an entry every few milliseconds through whoever leads, until the timer is cancelled. */
    Loop.Timer keepWriting(int bytes, long everyMicros) {
        boolean[] on = {true};
        world.schedule(0, new Runnable() {
            @Override
            public void run() {
                Ledger leader = leader(0);
                if (on[0] && leader != null && leader.replica.unappliedBytes() < 20L * bytes) {
                    leader.propose(Bytes.of(new byte[bytes]));
                }
                world.schedule(everyMicros, this);
            }
        });
        return () -> on[0] = false;
    }

    /** Waits until all members are trusted and have applied everything. */
    void awaitAgreement() {
        await(() -> hasAgreed(0));
    }

    boolean hasAgreed(int shard) {
        History history = history(shard);
        return leader(shard) != null
                && history.members().all().stream()
                        .map(node -> ledger(node, shard))
                        .allMatch(ledger -> ledger != null && ledger.serves() && ledger.applied == history.size());
    }

    void await(BooleanSupplier condition) {
        try {
            world.runUntil(condition, Duration.ofSeconds(20));
        } catch (AssertionError failure) {
            throw new AssertionError(failure.getMessage() + describe(), failure);
        }
    }

    /** Returns how many simulated milliseconds pass until a condition holds. */
    long millisUntil(BooleanSupplier condition) {
        long start = world.nowMicros();
        await(condition);
        return (world.nowMicros() - start) / 1000;
    }

    void run(long millis) {
        world.runFor(millis * 1000);
    }

    /** Returns the working leader of the highest term, or null. */
    Ledger leader(int shard) {
        Ledger best = null;
        for (int node : nodesUp()) {
            Ledger each = ledger(node, shard);
            if (each != null && each.leads() && (best == null || each.replica.term() > best.replica.term())) {
                best = each;
            }
        }
        return best != null && best.serves() ? best : null;
    }

    List<Integer> nodesUp() {
        List<Integer> up = new ArrayList<>();
        nodes.forEach((id, node) -> {
            if (node.host.isUp()) {
                up.add(id);
            }
        });
        return up;
    }

    SimHost host(int node) {
        return world.host("node" + node);
    }

    Replicas replicas(int node) {
        return nodes.get(node).replicas;
    }

    Ledger ledger(int node) {
        return ledger(node, 0);
    }

    Ledger ledger(int node, int shard) {
        return nodes.get(node).ledgers.get(shard);
    }

    ReplicaStatus status(int node) {
        return replicas(node).status(0);
    }

    History history(int shard) {
        return histories.get(shard);
    }

    void deliver(Wires.Sent sent) {
        Node node = nodes.get(sent.to());
        if (node != null && node.host.isUp()) {
            node.host.loop().execute(() -> node.replicas.onMessage(sent.from(), sent.message()));
        }
    }

    /** Prints an event if {@code -Dfuzz.trace} is set. */
    void trace(int node, Object event) {
        if (TRACE) {
            System.out.println(world.nowMicros() / 1000 + " ms, node " + node + ": " + event);
        }
    }

    private String describe() {
        StringBuilder text = new StringBuilder();
        for (int shard : histories.keySet()) {
            for (int node : nodesUp()) {
                text.append("\n  node ")
                        .append(node)
                        .append(": ")
                        .append(replicas(node).status(shard));
            }
        }
        return text.toString();
    }

    private Transport transport(int self) {
        return new Transport() {
            @Override
            public void send(int node, Message message) {
                wires.send(self, node, (PeerMessage) message);
            }

            @Override
            public boolean isWritable(int node) {
                return writable;
            }

            @Override
            public int version() {
                return version;
            }
        };
    }
}
