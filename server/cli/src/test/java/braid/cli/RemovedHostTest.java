package braid.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import braid.host.tls.NodeFolder;
import braid.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 0 to 2 share a certificate. Node 3 has it at first, and then one of its own. */
@Timeout(240)
final class RemovedHostTest {
    private static final String HOST = "leaver";

    @Test
    void aRemovedNodesCertificateMakesNoNodeUnlessAMemberStillHasIt(@TempDir Path folder) throws Exception {
        try (SecuredCluster cluster = new SecuredCluster(folder)) {
            LocalCluster nodes = cluster.nodes;
            nodes.add(1);
            nodes.awaitMembers(List.of(3));
            nodes.kill(3);
            renewCertificate(nodes);
            nodes.start(3);
            nodes.awaitReady();
            while (cluster.admin.await(cluster.admin.admin().status()).shards().stream()
                    .noneMatch(shard -> shard.leader() == 3)) {
                Thread.sleep(100);
            }

            cluster.admin.await(cluster.admin.admin().remove(3));
            awaitRefusal(cluster, 1);

            nodes.wipeDisk(3);
            set(nodes, "id", "4");
            nodes.start(3);
            awaitRefusal(cluster, 2);
            assertThat(nodes.running()).containsExactly(0, 1, 2);
            cluster.admin.await(cluster.admin.writer().put("orders", "order-2", "placed"));

            renewCertificate(nodes);
            nodes.start(3);
            while (members(cluster) < 4) {
                assertThat(nodes.running()).contains(3);
                Thread.sleep(100);
            }
        }
    }

    @Test
    void removingANodeEndsTheCertificatesThatItHasReloadedAndStopsNoNodeThatOnceSharedOne(@TempDir Path folder)
            throws Exception {
        try (SecuredCluster cluster = new SecuredCluster(folder)) {
            LocalCluster nodes = cluster.nodes;
            NodeFolder shared = nodes.authority().host("127.0.0.1");
            NodeFolder own = nodes.authority().host(HOST);
            nodes.add(1);
            nodes.awaitMembers(List.of(3));
            nodes.kill(3);
            renewCertificate(nodes);
            nodes.start(3);
            nodes.awaitReady();

            renewCertificate(nodes);
            Files.delete(shared.key());
            nodes.authority().provide(List.of("127.0.0.1"), List.of());
            for (int node : nodes.running()) {
                awaitIn(() -> Files.readString(nodes.log(node)), "Reloaded the certificates");
            }
            cluster.admin.await(cluster.admin.admin().remove(3));
            awaitRefusal(cluster, 1);
            nodes.wipeDisk(3);
            set(nodes, "id", "4");
            nodes.start(3);
            awaitRefusal(cluster, 2);

            Files.copy(own.certificate(), shared.certificate(), REPLACE_EXISTING);
            Files.copy(own.key(), shared.key(), REPLACE_EXISTING);
            awaitIn(() -> Files.readString(nodes.log(0)), "stay in use. Node 3 was removed");
            nodes.awaitReady();
            cluster.admin.await(cluster.admin.writer().put("orders", "order-2", "placed"));
            assertThat(nodes.running()).containsExactly(0, 1, 2);
        }
    }

    @Test
    void afterARestoreAHostWithAnUnknownCertificateWaitsToBeAdmitted(@TempDir Path folder) throws Exception {
        try (SecuredCluster cluster = new SecuredCluster(folder)) {
            LocalCluster nodes = cluster.nodes;
            nodes.add(1);
            nodes.awaitMembers(List.of(3));
            nodes.awaitReady();
            List.of(0, 1, 2, 3).forEach(nodes::kill);
            for (int node = 0; node < 4; node++) {
                nodes.nameRestore(node, "second");
            }
            List.of(0, 1, 2).forEach(nodes::start);
            String file = awaitIn(() -> problems(cluster), "accept-tokens-\\w+");
            Files.writeString(nodes.folder().resolve("node0/data").resolve(file), "*");

            nodes.wipeDisk(3);
            set(nodes, "id", "4");
            renewCertificate(nodes);
            nodes.start(3);
            String hash = awaitIn(() -> Files.readString(nodes.log(3)), "(?<=braid node admit )\\w+");
            awaitIn(() -> problems(cluster), "node 4 with " + hash);
            assertThat(members(cluster)).isEqualTo(4);

            new Shell(nodes.address(0))
                    .run(
                            "node",
                            "admit",
                            hash,
                            "--ca",
                            cluster.ca(),
                            "--token-file",
                            nodes.authority().firstToken())
                    .succeeded();
            awaitIn(() -> members(cluster) + " members", "5 members");
            assertThat(problems(cluster)).doesNotContain(hash);
        }
    }

    private static String awaitIn(Callable<String> text, String pattern) throws Exception {
        long deadline = System.nanoTime() + SecuredCluster.PATIENCE.toNanos();
        while (true) {
            String now = text.call();
            Matcher found = Pattern.compile(pattern).matcher(now);
            if (found.find()) {
                return found.group();
            }
            assertThat(deadline - System.nanoTime())
                    .as("time left for %s in %s", pattern, now)
                    .isPositive();
            Thread.sleep(100);
        }
    }

    private static String problems(SecuredCluster cluster) {
        return cluster.admin.await(cluster.admin.admin().status()).problems().toString();
    }

    private static void awaitRefusal(SecuredCluster cluster, int count) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (cluster.nodes.running().contains(3)) {
            assertThat(deadline - System.nanoTime())
                    .as(Files.readString(cluster.nodes.log(3)))
                    .isPositive();
            Thread.sleep(100);
        }
        assertThat(Files.readAllLines(cluster.nodes.log(3)))
                .filteredOn(line -> line.contains("has ended its certificate"))
                .hasSizeGreaterThanOrEqualTo(count);
        assertThat(members(cluster)).isEqualTo(3);
    }

    private static int members(SecuredCluster cluster) {
        return cluster.admin.await(cluster.admin.admin().status()).nodes().size();
    }

    private static void renewCertificate(LocalCluster nodes) throws IOException {
        Files.deleteIfExists(nodes.authority().host(HOST).key());
        nodes.authority().provide(List.of(HOST), List.of("127.0.0.1"));
        set(nodes, "security", nodes.authority().host(HOST).path().toString());
    }

    private static void set(LocalCluster nodes, String name, String value) throws IOException {
        Path file = nodes.folder().resolve("node3/braid.conf");
        Files.writeString(
                file,
                Files.readString(file)
                        .replaceAll("(?m)^" + name + " = .*", Matcher.quoteReplacement(name + " = " + value)));
    }
}
