package braid.audit.drive;

import braid.client.BraidClient;
import braid.host.tls.Credentials;
import braid.local.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * What a client shows at each frontend.
 *
 * @param ca the authority's certificate, or null for a cluster without security
 */
record AuditLogin(@Nullable Path ca, String token) {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

    static AuditLogin to(LocalCluster cluster) {
        return new AuditLogin(
                cluster.authority().exists() ? cluster.authority().ca() : null,
                cluster.credentials().token());
    }

    static AuditLogin from(Map<String, String> environment) {
        String ca = environment.getOrDefault(Credentials.CA, "");
        return new AuditLogin(
                ca.isBlank() ? null : Path.of(ca), Credentials.from(environment).token());
    }

    BraidClient connect(String servers, Duration timeout) {
        return BraidClient.builder()
                .servers(servers)
                .credentials(ca == null ? Credentials.NONE : Credentials.of(ca, token))
                .timeout(timeout)
                .build();
    }

    /** Returns what the command line needs. */
    Map<String, String> environment() {
        return ca == null ? Map.of() : Map.of(Credentials.CA, ca.toString(), Credentials.TOKEN, token);
    }

    Map<String, String> kafkaSettings() {
        if (ca == null) {
            return Map.of();
        }
        return Map.of(
                "security.protocol", "SASL_SSL",
                "ssl.truststore.type", "PEM",
                "ssl.truststore.location", ca.toString(),
                "sasl.mechanism", "PLAIN",
                "sasl.jaas.config",
                        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"audit\" password=\"%s\";"
                                .formatted(token));
    }

    Map<String, String> librdkafkaSettings() {
        if (ca == null) {
            return Map.of();
        }
        return Map.of(
                "security.protocol", "SASL_SSL",
                "ssl.ca.location", ca.toString(),
                "sasl.mechanism", "PLAIN",
                "sasl.username", "audit",
                "sasl.password", token);
    }

    HttpClient httpClient() {
        var builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        return (ca == null ? builder : builder.sslContext(trusting(ca))).build();
    }

    HttpRequest.Builder request(String node, String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(uri(node, path));
        return ca == null ? request : request.header("Authorization", "Bearer " + token);
    }

    /** Prepares a request for an endless answer. Unlike an {@link HttpClient}, this can give up when that falls silent. */
    HttpURLConnection open(String node, String path) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) uri(node, path).toURL().openConnection();
        connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
        connection.setReadTimeout((int) Scene.TIMEOUT.toMillis());
        if (ca != null) {
            ((HttpsURLConnection) connection).setSSLSocketFactory(trusting(ca).getSocketFactory());
            connection.setRequestProperty("Authorization", "Bearer " + token);
        }
        return connection;
    }

    private URI uri(String node, String path) {
        return URI.create((ca == null ? "http://" : "https://") + node + path);
    }

    private static SSLContext trusting(Path ca) {
        try (InputStream pem = Files.newInputStream(ca)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException("Cannot read the certificate " + ca, e);
        }
    }
}
