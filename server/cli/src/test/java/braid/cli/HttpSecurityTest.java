package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.cli.SecuredCluster.Issued;
import braid.host.tls.Secrets;
import braid.model.Right.Level;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;

final class HttpSecurityTest extends SecuredFixture {
    private static final String CHANGE = "{\"key\": \"a\", \"value\": \"b\"}";

    @Test
    void aMissingOrWrongTokenIsRefused() throws Exception {
        for (String token : new String[] {"", "nonsense", Secrets.read(foreign.firstToken())}) {
            for (HttpResponse<String> answer : List.of(
                    get("/v1/tables", token), get("/metrics", token), post("/v1/tables/orders/changes", token))) {
                assertThat(answer.statusCode()).as(answer.body()).isEqualTo(401);
                assertThat(answer.headers().firstValue("WWW-Authenticate")).hasValue("Bearer");
            }
        }
    }

    @Test
    void whatTellsNothingNeedsNoToken() throws Exception {
        for (String path : new String[] {"/", "/health", "/v1/openapi.json"}) {
            assertThat(get(path, "").statusCode()).as(path).isEqualTo(200);
        }
    }

    @Test
    void eachRequestHasItsOwnTokensRights() throws Exception {
        String writer = cluster.token(Level.WRITE, "orders").secret();
        String reader = cluster.token(Level.READ, "changes").secret();
        assertThat(post("/v1/tables/orders/changes", writer).body()).contains("\"saved\":1");
        assertThat(get("/v1/feeds/changes/changes?from=earliest", reader).body())
                .contains("order-1");
        assertThat(get("/v1/feeds/changes/changes?from=earliest", writer).statusCode())
                .isEqualTo(403);
        assertThat(get("/v1/tables/orders/changes?from=earliest", writer).statusCode())
                .isEqualTo(403);
        assertThat(post("/v1/tables/orders/changes", reader).statusCode()).isEqualTo(403);
        assertThat(post("/v1/tables/wages/changes", writer).statusCode()).isEqualTo(403);
        assertThat(get("/metrics", reader).statusCode()).isEqualTo(403);
    }

    @Test
    void metricsAreServedUntilTheTokenIsRevoked() throws Exception {
        SecuredCluster.Issued watcher = cluster.token(Level.SEE, "*");
        assertThat(get("/metrics", watcher.secret()).body()).contains("braid_tokens_refused_total");

        cluster.revoke(watcher);
        while (get("/metrics", watcher.secret()).statusCode() == 200) {
            Thread.sleep(10);
        }
        assertThat(get("/metrics", watcher.secret()).body()).contains("UNAUTHENTICATED", "was revoked");
    }

    @Test
    void aNumberedWriteNeedsTheRightToWriteAndNoOther() throws Exception {
        String writer = cluster.token(Level.WRITE, "orders").secret();
        HttpResponse<String> made = post("/v1/tables/orders/writers", writer);
        assertThat(made.statusCode()).as(made.body()).isEqualTo(201);
        String path = "/v1/tables/orders/changes?number=1&writer="
                + Shell.json(made.body()).get("writer").asText();
        assertThat(post(path, cluster.token(Level.READ, "orders").secret()).statusCode())
                .isEqualTo(403);
        assertThat(post(path, writer).body()).contains("\"saved\":1");
    }

    @Test
    void revokingEndsAnOpenAnswerAndSaysWhy() throws Exception {
        Issued key = cluster.token(Level.READ, "changes");
        HttpRequest events = request("/v1/feeds/changes/changes?from=earliest", key.secret())
                .header("Accept", "text/event-stream")
                .build();
        try (InputStream answer = trusting(cluster.ca())
                .send(events, HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
            assertThat(answer.read()).isPositive();
            cluster.revoke(key);
            ByteArrayOutputStream rest = new ByteArrayOutputStream();
            try {
                answer.transferTo(rest);
            } catch (IOException brokenOff) {
                // An answer that has failed has no proper end. One that went on would fail by the timeout.
            }
            assertThat(rest.toString(StandardCharsets.UTF_8)).contains("event: failure", "UNAUTHENTICATED");
        }
        HttpResponse<String> later = get("/v1/feeds", key.secret());
        assertThat(later.statusCode()).isEqualTo(401);
        assertThat(later.body()).contains("revoked");
    }

    @Test
    void theFrontendSpeaksOnlyThisClustersTls() throws Exception {
        URI plain = URI.create("http://" + cluster.nodes.httpAddress(1) + "/v1/tables");
        HttpResponse<String> answer = HttpClient.newHttpClient()
                .send(HttpRequest.newBuilder(plain).build(), HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains("https://");
        assertThatThrownBy(() ->
                        trusting(foreign.ca()).send(request("/", "").build(), HttpResponse.BodyHandlers.discarding()))
                .isInstanceOf(SSLHandshakeException.class);
    }

    private HttpResponse<String> get(String path, String token) throws Exception {
        return trusting(cluster.ca()).send(request(path, token).build(), HttpResponse.BodyHandlers.ofString());
    }

    private HttpResponse<String> post(String path, String token) throws Exception {
        return trusting(cluster.ca())
                .send(
                        request(path, token)
                                .POST(HttpRequest.BodyPublishers.ofString(CHANGE))
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
    }

    private HttpRequest.Builder request(String path, String token) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create("https://" + cluster.nodes.httpAddress(1) + path));
        return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
    }

    private static HttpClient trusting(Path ca) throws GeneralSecurityException, IOException {
        return HttpClient.newBuilder().sslContext(contextTrusting(ca)).build();
    }

    static SSLContext contextTrusting(Path ca) throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream pem = Files.newInputStream(ca)) {
            store.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        return tls;
    }
}
