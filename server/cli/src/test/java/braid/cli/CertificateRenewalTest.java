package braid.cli;

import static braid.cli.SecuredCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import braid.authority.Authority;
import braid.client.BraidClient;
import braid.host.tls.Credentials;
import braid.host.tls.NodeFolder;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.StatsProtocol.GetStats;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CertificateRenewalTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path folder;

    @Test
    void runningNodesTakeANewAuthorityAndOutlastAHalfDoneCopy() throws Exception {
        Authority renewed = new Authority(folder.resolve("renewed"));
        renewed.provide(List.of(HOST), List.of());
        try (SecuredCluster cluster = new SecuredCluster(folder.resolve("cluster"))) {
            NodeFolder files = cluster.nodes.authority().host(HOST);
            X509Certificate first = certificateIn(files.certificate());
            X509Certificate second = certificateIn(renewed.host(HOST).certificate());

            replace(files.ca(), Files.readString(cluster.ca()) + Files.readString(renewed.ca()));
            awaitInEachLog(cluster, "Reloaded the certificates", 1);
            replace(files.certificate(), Files.readString(renewed.host(HOST).certificate()));
            awaitInEachLog(cluster, "The earlier certificates stay in use", 1);
            assertEachPortShows(cluster, first, cluster.ca());
            replace(files.key(), Files.readString(renewed.host(HOST).key()));
            awaitInEachLog(cluster, "Reloaded the certificates", 2);
            replace(files.ca(), Files.readString(renewed.ca()));
            awaitInEachLog(cluster, "Reloaded the certificates", 3);

            assertEachPortShows(cluster, second, renewed.ca());
            cluster.admin.await(cluster.admin.admin().status());
            BraidClient client = cluster.connect(
                    Credentials.of(renewed.ca(), cluster.nodes.credentials().token()));
            long end = Math.min(endOf(second), endOf(certificateIn(renewed.ca())));
            assertThat(client.await(client.call(new GetStats())).counters())
                    .filteredOn(counter -> counter.name().equals("certificate_expiry_timestamp_seconds"))
                    .singleElement()
                    .satisfies(counter -> assertThat(counter.value()).isEqualTo(end));

            // This node now knows only the new authority, so the others must dial and accept with theirs.
            cluster.nodes.kill(1);
            cluster.nodes.start(1);
            client.await(client.admin().awaitReady());
        }
    }

    @Test
    void aNodeThatIsLeftWithTheReplacedAuthorityLosesItsLinks() throws Exception {
        Authority renewed = new Authority(folder.resolve("renewed"));
        renewed.provide(List.of(HOST), List.of());
        try (SecuredCluster cluster = new SecuredCluster(folder.resolve("cluster"))) {
            NodeFolder files = cluster.nodes.authority().host(HOST);
            Path left = Files.createDirectory(folder.resolve("left"));
            try (Stream<Path> all = Files.list(files.path())) {
                for (Path file : all.toList()) {
                    Files.copy(file, left.resolve(file.getFileName()));
                }
            }
            cluster.nodes.kill(2);
            Path conf = cluster.nodes.log(2).resolveSibling("braid.conf");
            Files.writeString(conf, Files.readString(conf).replaceAll("(?m)^security = .*", "security = " + left));
            cluster.nodes.start(2);
            cluster.admin.await(cluster.admin.admin().awaitReady());

            replace(files.ca(), Files.readString(renewed.ca()));
            replace(files.certificate(), Files.readString(renewed.host(HOST).certificate()));
            replace(files.key(), Files.readString(renewed.host(HOST).key()));

            long deadline = System.nanoTime() + PATIENCE.toNanos();
            while (Stream.of(0, 1).anyMatch(node -> !hasLogged(cluster, node, "Reloaded the certificates"))) {
                assertThat(deadline - System.nanoTime()).isPositive();
                Thread.sleep(50);
            }
            try (BraidClient client = BraidClient.builder()
                    .servers(cluster.nodes.address(0))
                    .credentials(Credentials.of(
                            renewed.ca(), cluster.nodes.credentials().token()))
                    .build()) {
                while (!client.await(client.admin().status()).nodes().stream()
                        .map(NodeStatus::up)
                        .toList()
                        .equals(List.of(true, true, false))) {
                    assertThat(deadline - System.nanoTime())
                            .as("time left for node 2 to be shut out")
                            .isPositive();
                    Thread.sleep(50);
                }
            }
        }
    }

    private static boolean hasLogged(SecuredCluster cluster, int node, String phrase) {
        try {
            return Files.readString(cluster.nodes.log(node)).contains(phrase);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long endOf(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().getEpochSecond();
    }

    private void replace(Path file, String text) throws IOException {
        Files.move(Files.writeString(folder.resolve("next"), text), file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void awaitInEachLog(SecuredCluster cluster, String phrase, int times) throws Exception {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        for (int node : cluster.nodes.running()) {
            while (Files.readString(cluster.nodes.log(node)).split(phrase, -1).length <= times) {
                assertThat(deadline - System.nanoTime())
                        .as("time left for '%s'", phrase)
                        .isPositive();
                Thread.sleep(50);
            }
        }
    }

    private static void assertEachPortShows(SecuredCluster cluster, X509Certificate expected, Path ca)
            throws Exception {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        store.setCertificateEntry("ca", certificateIn(ca));
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        for (String address :
                List.of(cluster.nodes.address(0), cluster.nodes.httpAddress(1), cluster.nodes.kafkaAddress(2))) {
            int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
            try (SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(HOST, port)) {
                socket.startHandshake();
                assertThat(socket.getSession().getPeerCertificates()[0])
                        .as(address)
                        .isEqualTo(expected);
            }
        }
    }

    private static X509Certificate certificateIn(Path file) throws IOException, CertificateException {
        try (InputStream in = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }
}
