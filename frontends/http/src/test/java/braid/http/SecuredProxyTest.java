package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.tls.Secrets;
import braid.local.ClusterPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The same with TLS between nginx and the node, and the manual's two ways to give an EventSource a token. */
final class SecuredProxyTest extends ProxyTest {
    @Override
    ClusterPlan plan() {
        return super.plan().withSecurity(true);
    }

    @Override
    Nginx startProxy() throws Exception {
        String location = "location / { proxy_pass https://%s; proxy_set_header Authorization 'Bearer %s'; }";
        return Nginx.with(location.formatted(cluster.httpAddress(0), token()), folder);
    }

    @Test
    void theManualsEventSourceSendsItsToken() throws Exception {
        curl.post(changes, lines(7, 8)).ok();
        String source = ManualTest.examples("js", cluster.httpAddress(0), table).get(1);
        Map<String, String> variables = Map.of(
                "BRAID_TOKEN",
                token(),
                "NODE_EXTRA_CA_CERTS",
                cluster.authority().ca().toString());
        try (Script script = Script.start("js", source, folder, variables)) {
            assertThat(script.nextLine()).isEqualTo("k7 7");
        }
    }

    @Test
    void theManualsProxyLendsItsTokenForOneFeedOnly() throws Exception {
        curl.post(changes, lines(7, 8)).ok();
        Path header = Files.writeString(
                folder.resolve("orders-token.conf"), "proxy_set_header Authorization \"Bearer " + token() + "\";");
        Path users = Files.writeString(folder.resolve("users"), "ada:{PLAIN}secret\n");
        String location = ManualTest.examples("nginx", cluster.httpAddress(0), table)
                .get(0)
                .replace("/etc/nginx/orders-token.conf", header.toString())
                .replace("/etc/nginx/users", users.toString())
                .replace("/etc/nginx/braid-ca.pem", cluster.authority().ca().toString())
                .replace("braid0.internal:7401", cluster.httpAddress(0))
                .replace("proxy_ssl_verify on;", "proxy_ssl_verify on; proxy_ssl_name localhost;");
        try (Nginx proxy = Nginx.with(location, folder)) {
            Curl browser = new Curl(proxy.address());
            String[] signedIn = {"Authorization", "Basic YWRhOnNlY3JldA==", "Accept", "text/event-stream"};
            String feed = "/v1/feeds/" + table + "/changes?until_now=true";
            assertThat(browser.stream(feed, signedIn)).anyMatch(line -> line.contains("\"value\":\"7\""));
            assertThat(browser.get(feed).status()).isEqualTo(401);
            assertThat(browser.get("/v1/tables", signedIn).status()).isEqualTo(404);
        }
    }

    private String token() {
        return Secrets.read(cluster.authority().firstToken());
    }
}
