package braid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import braid.raft.Budgets;
import braid.raft.Members;
import braid.testing.SimDisk;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seeded run: writes and changes of members under random faults, then healing. {@link History} and {@link Ledger}
 * check safety throughout. At the end every shard must reach its wanted members, take a write, agree, and fall silent.
 */
final class FuzzRun {
    private static final int NODES = 6;
    private static final int SHARDS = 3;
    private static final int FAULTS = 50;
    private static final int NOBODY = -1;

    private final Cluster cluster;
    private final RandomGenerator random;
    private final boolean losesDisks;
    private final List<List<Integer>> wanted = new ArrayList<>();
    private final Map<Integer, SimDisk.Image> backups = new HashMap<>();
    /** The one node that may have lost data. */
    private int damaged = NOBODY;

    private boolean writing = true;
    private long writes;

    FuzzRun(long seed) {
        this(seed, false);
    }

    /** With readers at every replica, followers commit by themselves. */
    FuzzRun(long seed, boolean hasReaders) {
        cluster = new Cluster(seed, NODES);
        random = cluster.world.random();
        losesDisks = random.nextInt(4) > 0;
        cluster.segmentBytes = 4096 << random.nextInt(4);
        cluster.budgets = new Budgets(256 << random.nextInt(5), 64 << random.nextInt(6));
        cluster.checkpointEvery = 5 << random.nextInt(5);
        cluster.fetchFailureChance = 0.2;
        cluster.hasReaders = hasReaders;
    }

    /** Returns a hash of all that happened. */
    long run() {
        IntStream.range(0, NODES).forEach(cluster::start);
        for (int shard = 0; shard < SHARDS; shard++) {
            wanted.add(someVoters());
            cluster.createShard(shard, wanted.get(shard));
        }
        write();
        actAsCatalog();
        for (int i = 0; i < FAULTS; i++) {
            cluster.world.runFor(random.nextLong(1L << random.nextInt(12, 21)));
            injectFault();
        }
        heal();
        settle();
        restartBesideADeadNode();
        damageEveryCopyOfTheLastWrite();
        return cluster.world.fingerprint();
    }

    private void injectFault() {
        int node = random.nextInt(NODES);
        int other = random.nextInt(NODES);
        int shard = random.nextInt(SHARDS);
        SimHost host = cluster.host(node);
        switch (random.nextInt(28)) {
            case 0 -> stopForAWhile(node, cluster::crash);
            case 1 -> stopForAWhile(node, cluster::kill);
            case 2 -> stopForAWhile(node, each -> host.crashAfterDiskOperations(random.nextInt(4)));
            case 3 -> cutPowerToAll();
            case 4 -> cluster.wires.cutOneWay(node, other);
            case 5 -> cluster.wires.cut(node, other);
            case 6 -> cluster.isolate(node);
            case 7, 8 -> cluster.wires.heal();
            case 9 -> cluster.wires.mishapChance = random.nextBoolean() ? 0 : random.nextDouble(0.15);
            case 10 -> forAWhile(host::pause, host::resume);
            case 11 ->
                forAWhile(() -> host.disk().setStalled(true), () -> host.disk().setStalled(false));
            case 12 -> forAWhile(() -> host.disk().fill(0), host.disk()::makeRoom);
            case 13 -> host.disk().setSyncTime(Duration.ofMillis(1L << random.nextInt(8)));
            case 14 -> backups.put(node, host.disk().copy());
            case 15, 16 -> loseData(damaged == NOBODY ? node : damaged, someMicros());
            case 17 -> cluster.reportLost(node, other);
            case 18 -> forEachRunning(each -> cluster.replicas(each).transferLeadership(shard, other));
            case 19, 20 -> wanted.set(shard, hasWantedMembers(shard) ? someVoters() : wanted.get(shard));
            case 21, 22, 23, 24 -> ambush(shard);
            case 25, 26 -> keepAway(shard);
            default -> varyDetails(node, shard);
        }
    }

    /**
     * Aims at the case that chance seldom finds: one voter is left out while the others go on, one of those loses its
     * data, and then the sides change, so that the two that know least are together.
     */
    private void ambush(int shard) {
        List<Integer> voters = cluster.history(shard).members().voters();
        int leftOut = voters.get(random.nextInt(voters.size()));
        int victim = voters.contains(damaged) ? damaged : voters.get(random.nextInt(voters.size()));
        if (victim == leftOut || (damaged != NOBODY && damaged != victim)) {
            return;
        }
        cluster.wires.heal();
        cluster.run(random.nextInt(500));
        backups.put(victim, cluster.host(victim).disk().copy());
        cluster.isolate(leftOut);
        if (random.nextBoolean()) {
            cluster.host(leftOut).pause();
        }
        cluster.run(random.nextInt(1_200));
        loseData(victim, random.nextLong(20_000));
        cluster.wires.join(leftOut, victim);
        cluster.run(random.nextInt(300));
        cluster.host(leftOut).resume();
        cluster.run(random.nextInt(300));
        voters.stream().filter(node -> node != victim && node != leftOut).forEach(cluster::isolate);
        cluster.run(random.nextInt(1_500));
    }

    /** Keeps a voter away until it is absent, and strikes as the entries for that, or for its return, are under way. */
    private void keepAway(int shard) {
        List<Integer> voters = cluster.history(shard).members().voters();
        int away = voters.get(random.nextInt(voters.size()));
        cluster.wires.heal();
        cluster.isolate(away);
        if (random.nextBoolean()) {
            cluster.world.tryRunUntil(() -> isBetweenTwoAndThree(shard), 8_000_000);
        } else {
            cluster.run(7_000);
            voters.forEach(node -> backups.put(node, cluster.host(node).disk().copy()));
            cluster.wires.heal();
            cluster.world.tryRunUntil(() -> isBetweenTwoAndThree(shard), 2_000_000);
        }
        cluster.world.runFor(random.nextLong(1L << random.nextInt(13)));
        int victim = voters.contains(damaged) ? damaged : voters.get(random.nextInt(voters.size()));
        cluster.wires.heal();
        cluster.isolate(voters.get(random.nextInt(voters.size())));
        cluster.run(random.nextInt(1_500));
        if (damaged == NOBODY || damaged == victim) {
            loseData(victim, random.nextLong(20_000));
        }
        cluster.wires.heal();
        cluster.isolate(voters.get(random.nextInt(voters.size())));
        cluster.run(random.nextInt(2_500));
    }

    private boolean isBetweenTwoAndThree(int shard) {
        Ledger leader = cluster.leader(shard);
        return leader != null && !leader.replica.members().former().isEmpty();
    }

    /** Ten seconds after one of three voters has died, each of the others can restart, on any disk. */
    private void restartBesideADeadNode() {
        List<Integer> voters = new ArrayList<>(wanted.get(0));
        if (voters.size() != 3) {
            return;
        }
        cluster.crash(voters.remove(random.nextInt(3)));
        writing = random.nextBoolean();
        cluster.run(10_000);
        writing = true;
        for (int node : voters) {
            // A node's other shards may be left without a majority, so it keeps their data.
            if (wanted.stream().skip(1).noneMatch(others -> others.contains(node))) {
                loseData(node, someMicros());
            }
            stopForAWhile(node, cluster::crash);
            cluster.await(() -> cluster.host(node).isUp()
                    && cluster.ledger(node, 0) != null
                    && cluster.ledger(node, 0).serves());
            long size = cluster.history(0).size();
            cluster.await(() -> cluster.history(0).size() > size);
        }
    }

    /** The power fails just after a commit, which is then damaged on every disk. No other entry may take its place. */
    private void damageEveryCopyOfTheLastWrite() {
        if (wanted.stream().anyMatch(voters -> voters.size() == 1)) {
            return; // A node whose only copy is damaged does not start.
        }
        String last = "the last write";
        cluster.write(last);
        IntStream.range(0, NODES).forEach(cluster::crash);
        for (int node = 0; node < NODES; node++) {
            cluster.host(node).restart();
            SimDisk disk = cluster.host(node).disk();
            try {
                for (JournalPlace place : JournalPlace.of(last, disk)) {
                    disk.flipBit(place.file(), place.start());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        IntStream.range(0, NODES).forEach(cluster::start);
        cluster.run(3_000);
    }

    private void varyDetails(int node, int shard) {
        cluster.fetchMicros = 1L << random.nextInt(10, 20);
        forAWhile(() -> cluster.writable = false, () -> cluster.writable = true);
        forAWhile(() -> writing = false, () -> writing = true);
        if (isRunning(node) && cluster.ledger(node, shard) != null) {
            cluster.ledger(node, shard).replica.wantPromptCommits(random.nextBoolean());
        }
    }

    private void cutPowerToAll() {
        if (random.nextInt(3) == 0) {
            IntStream.range(0, NODES).forEach(node -> stopForAWhile(node, cluster::crash));
        }
    }

    private void loseData(int node, long downMicros) {
        // Until a shard has been led, a blank disk cannot be told from a founder's.
        if (!losesDisks
                || !IntStream.range(0, SHARDS)
                        .allMatch(shard -> cluster.history(shard).size() > 0)) {
            return;
        }
        damaged = node;
        cluster.trace(node, "loses data");
        if (cluster.host(node).isUp()) {
            cluster.crash(node);
            cluster.world.schedule(downMicros, () -> restart(node));
        }
        SimDisk disk = cluster.host(node).disk();
        switch (random.nextInt(4)) {
            case 0 -> disk.wipe();
            case 1 -> disk.flipRandomBit("");
            default -> disk.restore(backups.getOrDefault(node, disk.copy()));
        }
    }

    private void stopForAWhile(int node, IntConsumer stop) {
        if (cluster.host(node).isUp()) {
            forAWhile(() -> stop.accept(node), () -> restart(node));
        }
    }

    private void restart(int node) {
        SimDisk disk = cluster.host(node).disk();
        if (disk.usedBytes() == 0) {
            disk.makeRoom(); // A node does not start where it cannot make its first file.
        }
        cluster.start(node);
    }

    private void forAWhile(Runnable begin, Runnable end) {
        begin.run();
        cluster.world.schedule(someMicros(), end);
    }

    private long someMicros() {
        return random.nextLong(1L << random.nextInt(10, 22));
    }

    private void write() {
        cluster.world.schedule(random.nextLong(1_000, 30_000), this::write);
        int shard = random.nextInt(SHARDS);
        forEachRunning(node -> {
            Ledger ledger = cluster.ledger(node, shard);
            if (writing && ledger != null && ledger.leads() && ledger.replica.unappliedBytes() < 4096) {
                ledger.propose(Bytes.utf8(++writes + "x".repeat(random.nextInt(300))));
            }
        });
    }

    private void actAsCatalog() {
        cluster.world.schedule(100_000, this::actAsCatalog);
        for (int shard = 0; shard < SHARDS; shard++) {
            placeReplicas(shard);
        }
        if (damaged != NOBODY && IntStream.range(0, SHARDS).allMatch(this::isRepaired)) {
            damaged = NOBODY;
        }
    }

    private void placeReplicas(int shard) {
        History history = cluster.history(shard);
        boolean reached = hasWantedMembers(shard);
        forEachRunning(node -> {
            Replicas replicas = cluster.replicas(node);
            if (history.members().all().contains(node) || (wanted.get(shard).contains(node) && history.size() > 0)) {
                replicas.ensure(shard, history.members(), history.size() == 0);
            } else if (reached) {
                replicas.remove(shard);
            }
            if (!reached) {
                replicas.changeMembers(shard, wanted.get(shard));
            }
        });
    }

    private boolean hasWantedMembers(int shard) {
        History history = cluster.history(shard);
        return history.size() > 0 && history.members().equals(Members.of(wanted.get(shard)));
    }

    private boolean isRepaired(int shard) {
        Ledger ledger = cluster.ledger(damaged, shard);
        return cluster.host(damaged).isUp()
                && ((hasWantedMembers(shard) && !wanted.get(shard).contains(damaged))
                        ? cluster.replicas(damaged).status(shard) == null
                        : ledger != null && ledger.serves());
    }

    private void heal() {
        cluster.run(4_200); // Until every fault that ends by itself has.
        cluster.wires.heal();
        cluster.wires.mishapChance = 0;
        cluster.fetchFailureChance = 0;
        cluster.fetchMicros = 10_000;
        for (int node = 0; node < NODES; node++) {
            cluster.host(node).disk().setSyncTime(Duration.ofMillis(1));
        }
        cluster.run(4_200); // Until the last late message has come.
        IntStream.range(0, NODES).filter(node -> !cluster.host(node).isUp()).forEach(cluster::start);
    }

    private void settle() {
        for (int i = 0; i < SHARDS; i++) {
            int shard = i;
            cluster.await(() -> hasWantedMembers(shard));
            long size = cluster.history(shard).size();
            cluster.await(() -> cluster.history(shard).size() > size);
        }
        writing = false;
        cluster.await(() -> IntStream.range(0, SHARDS).allMatch(cluster::hasAgreed));
        cluster.run(1_000);
        long raftMessages = cluster.wires.raftMessages;
        cluster.run(1_000);
        assertThat(cluster.wires.raftMessages)
                .as("Raft messages of idle shards")
                .isEqualTo(raftMessages);
    }

    /** A shard with a single voter has no other disk to make up for a lost one. */
    private List<Integer> someVoters() {
        int[] counts = {losesDisks ? 3 : 1, 2, 3, 3, 3, 3, 5};
        return random.ints(0, NODES)
                .distinct()
                .limit(counts[random.nextInt(counts.length)])
                .boxed()
                .toList();
    }

    private void forEachRunning(IntConsumer action) {
        IntStream.range(0, NODES).filter(this::isRunning).forEach(action);
    }

    private boolean isRunning(int node) {
        return cluster.host(node).isUp() && !cluster.host(node).isPaused();
    }
}
