package braid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Disk;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes reach two disks of three, and then all lose power. One of the two comes back damaged, and the other perhaps empty or damaged too. */
class DamageBesideAnEmptyDiskTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);

    private Cluster cluster;
    private RandomGenerator random;
    private int damaged;
    private int other;
    private String last = "";

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 150));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theShardHasEveryAcknowledgedWriteOrWaits(int seed) throws IOException {
        long acknowledged = writeAndDamage(seed);
        cluster.restartEmpty(other, false);

        assertHasOrWaits(acknowledged);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void twoDamagedDisksLoseNoAcknowledgedWriteUnnoticed(int seed) throws IOException {
        long acknowledged = writeAndDamage(seed);
        cluster.host(other).restart();
        damage(cluster.host(other).disk(), last);

        assertHasOrWaits(acknowledged);
    }

    /** The power fails at a random step of the next commit. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aTornWriteBesideAnEmptyDiskNeedsNoOperator(int seed) {
        write(seed);
        NODES.forEach(node -> cluster.host(node).crashAfterDiskOperations(random.nextInt(6)));
        cluster.leader(0).propose(Bytes.utf8("y".repeat(2_000)));
        cluster.run(20);
        NODES.forEach(cluster::crash);
        cluster.wires.heal();
        cluster.host(other).disk().wipe();

        restartAll();

        cluster.write("beside an empty disk");
    }

    /** Release 0.7.0 syncs its mark only after the acknowledgement, and may have run on any folder of its version. */
    @Test
    void aMarkOfTheEarlierVersionDoesNotRuleOutDamage() throws IOException {
        cluster = new Cluster(1, 3);
        cluster.version = 8;
        cluster.found(3);
        cluster.isolate(2);
        cluster.run(1_000);
        SimDisk disk = cluster.host(1).disk();
        byte[] trailing = new byte[20];
        try (Disk.File mark = disk.open("journal.end")) {
            mark.read(0, trailing, 0, trailing.length);
        }
        cluster.write("acknowledged");
        cluster.host(1).restart();
        try (Disk.File mark = disk.open("journal.end")) {
            mark.write(0, Bytes.of(trailing));
            mark.sync();
        }
        JournalPlace place = JournalPlace.of("acknowledged", disk).get(0);
        disk.flipBit(place.file(), place.start());
        cluster.restartEmpty(0, false);
        cluster.wires.heal();

        assertHasOrWaits(cluster.history(0).size());
    }

    private void assertHasOrWaits(long acknowledged) {
        for (int start = 0; start < 3; start++) {
            restartAll();
            cluster.run(3_000);
            Ledger leader = cluster.leader(0);
            // Entries that take the place of acknowledged ones fail the run by themselves.
            assertThat(leader == null || leader.applied > acknowledged).isTrue();
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theDamageAloneIsRepairedAndThenForgotten(int seed) throws IOException {
        writeAndDamage(seed);
        restartAll();
        cluster.awaitAgreement();
        cluster.write("after the repair");
        cluster.run(1_000);

        cluster.restartEmpty(other, false);
        restartAll();

        cluster.write("beside an empty disk");
    }

    private long writeAndDamage(int seed) throws IOException {
        write(seed);
        NODES.forEach(cluster::crash);
        cluster.wires.heal();
        cluster.host(damaged).restart();
        damage(cluster.host(damaged).disk(), last);
        return cluster.history(0).size();
    }

    private void write(int seed) {
        cluster = new Cluster(seed, 3);
        random = cluster.world.random();
        cluster.segmentBytes = 4096 << random.nextInt(3);
        cluster.found(3);
        int away = random.nextInt(3);
        damaged = (away + random.nextInt(1, 3)) % 3;
        other = 3 - away - damaged;
        cluster.isolate(away);
        cluster.run(random.nextBoolean() ? 1_000 : 7_000); // By then it is absent.
        for (int writes = random.nextInt(1, 40); writes > 0; writes--) {
            cluster.run(random.nextInt(1 << random.nextInt(10)));
            last = "x".repeat(random.nextInt(1 << random.nextInt(12))) + "<write " + writes + ">";
            cluster.write(last);
        }
    }

    /** Strikes in the journal file that has a write, mostly just before its end. */
    private void damage(SimDisk disk, String write) throws IOException {
        JournalPlace place = JournalPlace.of(write, disk).get(0);
        String name = place.file();
        try (Disk.File file = disk.open(name)) {
            int at = Math.max(0, place.start() + write.length() - 1 - random.nextInt(1 << random.nextInt(13)));
            int sector = at - at % 512;
            switch (random.nextInt(7)) {
                case 0 -> disk.flipBit(name, at);
                case 1 -> file.write(sector, Bytes.of(new byte[512]));
                case 2 -> file.write(sector, Bytes.utf8(cluster.world.noise(512)));
                case 3 -> file.write(at, Bytes.of(new byte[(int) file.size() - at]));
                case 4 -> file.truncate(at);
                case 5 -> disk.makeUnreadable(name, at);
                default -> disk.delete(name);
            }
            file.sync();
            disk.syncFolder();
        }
    }

    private void restartAll() {
        NODES.forEach(cluster::crash);
        for (int node : NODES) {
            cluster.start(node);
            cluster.replicas(node).ensure(0, cluster.history(0).members(), false);
        }
    }
}
