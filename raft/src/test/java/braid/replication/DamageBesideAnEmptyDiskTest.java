package braid.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Disk;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes reach two disks of three, and then all lose power. One of the two comes back damaged, and the other perhaps empty. */
class DamageBesideAnEmptyDiskTest {
    private static final List<Integer> NODES = List.of(0, 1, 2);

    private Cluster cluster;
    private RandomGenerator random;
    private int damaged;
    private int other;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 150));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theShardHasEveryAcknowledgedWriteOrWaits(int seed) throws IOException {
        long acknowledged = writeAndDamage(seed);
        cluster.restartEmpty(other, false);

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
        cluster = new Cluster(seed, 3);
        random = cluster.world.random();
        cluster.segmentBytes = 4096 << random.nextInt(3);
        cluster.found(3);
        int away = random.nextInt(3);
        damaged = (away + random.nextInt(1, 3)) % 3;
        other = 3 - away - damaged;
        cluster.isolate(away);
        cluster.run(random.nextBoolean() ? 1_000 : 7_000); // By then it is absent.
        String last = "";
        for (int writes = random.nextInt(1, 40); writes > 0; writes--) {
            cluster.run(random.nextInt(1 << random.nextInt(10)));
            last = "x".repeat(random.nextInt(1 << random.nextInt(12))) + "<write " + writes + ">";
            cluster.write(last);
        }
        NODES.forEach(cluster::crash);
        cluster.wires.heal();
        cluster.host(damaged).restart();
        damage(cluster.host(damaged).disk(), last);
        return cluster.history(0).size();
    }

    /** Strikes in the journal file that has a write, mostly just before its end. */
    private void damage(SimDisk disk, String write) throws IOException {
        for (String name : disk.list("journal-")) {
            try (Disk.File file = disk.open(name)) {
                byte[] content = new byte[(int) file.size()];
                file.read(0, content, 0, content.length);
                int start = new String(content, ISO_8859_1).indexOf(write);
                if (start < 0) {
                    continue;
                }
                int at = Math.max(0, start + write.length() - 1 - random.nextInt(1 << random.nextInt(13)));
                int sector = at - at % 512;
                switch (random.nextInt(7)) {
                    case 0 -> disk.flipBit(name, at);
                    case 1 -> file.write(sector, Bytes.of(new byte[512]));
                    case 2 -> file.write(sector, Bytes.utf8(cluster.world.noise(512)));
                    case 3 -> file.write(at, Bytes.of(new byte[content.length - at]));
                    case 4 -> file.truncate(at);
                    case 5 -> disk.makeUnreadable(name, at);
                    default -> disk.delete(name);
                }
                file.sync();
                disk.syncFolder();
                return;
            }
        }
        throw new AssertionError("The journal lacks an acknowledged write");
    }

    private void restartAll() {
        NODES.forEach(cluster::crash);
        for (int node : NODES) {
            cluster.start(node);
            cluster.replicas(node).ensure(0, cluster.history(0).members(), false);
        }
    }
}
