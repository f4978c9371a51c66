package braid.cli;

import static braid.cli.Releases.contents;
import static braid.model.ErrorCode.FORBIDDEN;
import static braid.model.ErrorCode.UNAUTHENTICATED;
import static org.assertj.core.api.Assertions.assertThat;

import braid.authority.Authority;
import braid.local.LocalCluster;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts today's nodes on what a release left when it was killed: ended and open history files, changes that are only
 * in the journals, a feed with a move, two kinds of group, and tokens. {@code src/test/releases/record} makes that, with
 * what the release's own commands printed.
 */
@Timeout(300)
final class UpgradeTest {
    @TempDir
    Path folder;

    private Shell shell = new Shell("");

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.6.1", "0.7.0"})
    void whatAReleaseStoredOpensWhole(String release) throws IOException, InterruptedException {
        try (LocalCluster cluster = start(release)) {
            shell = new Shell(cluster.servers());
            assertChangesAndCursorsAreTheSame();
            assertGroupsAreWhereTheyWere();
            assertTokensHaveTheirRights();

            JsonNode last = recorded("wh1.jsonl").get(0);
            admin("put", "stock", "wh1/apples", "6").succeeded();
            assertThat(tail("wh1", last.get("cursor").asText()))
                    .singleElement()
                    .satisfies(change -> assertThat(change.get("sequence").asLong())
                            .isEqualTo(last.get("sequence").asLong() + 1));
        }
    }

    private void assertChangesAndCursorsAreTheSame() throws IOException {
        List<JsonNode> all = recorded("changes.jsonl");
        assertThat(all).hasSize(262);
        List<JsonNode> today = tail("changes", "earliest");
        assertThat(contents(today)).isEqualTo(contents(all));
        assertThat(contents(tail("wh1", "earliest"))).isEqualTo(contents(recorded("wh1.jsonl")));
        for (List<JsonNode> changes : List.of(all, recorded("stream-1.jsonl"), today)) {
            for (int at = 0; at < changes.size(); at += 37) {
                assertThat(contents(
                                tail("changes", changes.get(at).get("cursor").asText())))
                        .isEqualTo(contents(changes.subList(at + 1, changes.size())));
            }
        }
    }

    private void assertGroupsAreWhereTheyWere() throws IOException {
        assertThat(contents(
                        as("search.token", "tail", "changes", "--group", "search", "--join", "--until-now", "--json")
                                .jsonLines()))
                .containsExactlyInAnyOrderElementsOf(contents(recorded("search.jsonl")));
        JsonNode billing =
                admin("group", "show", "billing", "--json").jsonLines().get(0);
        for (String field : List.of("offset", "lag_changes")) {
            assertThat(billing.findValues(field))
                    .isEqualTo(recorded("billing.json").get(0).findValues(field));
        }
    }

    private void assertTokensHaveTheirRights() {
        as("search.token", "put", "orders", "order-1", "forged").failedWith(FORBIDDEN);
        as("revoked.token", "feed", "list").failedWith(UNAUTHENTICATED, "revoked");
    }

    private LocalCluster start(String release) throws IOException, InterruptedException {
        Releases.unpack(release, folder);
        authority().provide(List.of("127.0.0.1"), List.of());
        return Releases.start(folder);
    }

    private Authority authority() {
        return new Authority(folder.resolve("cluster/local-security"));
    }

    private List<JsonNode> recorded(String file) throws IOException {
        return Files.readAllLines(folder.resolve(file)).stream()
                .map(Shell::json)
                .toList();
    }

    private List<JsonNode> tail(String feed, String from) {
        return admin("tail", feed, "--from", from, "--until-now", "--json", "--pass-hand-offs")
                .jsonLines();
    }

    private Shell.Result admin(String... arguments) {
        return as(authority().firstToken().toString(), arguments);
    }

    private Shell.Result as(String tokenFile, String... arguments) {
        return shell.run(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--ca", authority().ca(), "--token-file", folder.resolve(tokenFile)))
                .toArray());
    }
}
