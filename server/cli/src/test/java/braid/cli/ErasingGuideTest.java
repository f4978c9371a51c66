package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.simulation.StoredText;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/erasing.md} on three real nodes, and searches their folders. */
@Timeout(300)
final class ErasingGuideTest {
    private static final String VALUE = "Turin";

    @TempDir
    Path folder;

    @Test
    void aCustomersValuesAreInTheFilesBeforeTheErasureAndInNoneAfterIt() throws Exception {
        List<String> steps = Files.readString(Path.of("../../docs/erasing.md"))
                .lines()
                .filter(line -> line.startsWith("braid "))
                .toList();
        try (LocalCluster cluster = LocalCluster.up(folder, ClusterPlan.of(3))) {
            Shell shell = new Shell(cluster.servers());
            steps.subList(0, 2).forEach(step -> run(shell, step));
            // A value like this is compressed wherever it is stored, but in the journal.
            shell.run("put", "customers", "ada", (VALUE + " ").repeat(100)).succeeded();
            shell.run("put", "customers", "bob", "Paris ".repeat(100)).succeeded();
            assertThat(run(shell, "braid tail customers --from snapshot --until-now"))
                    .contains(VALUE);
            assertThat(run(shell, "braid erase customers ada")).contains("No erasure", "Nothing was changed");
            shell.run("erase", "customers", "ada", "--wait").failedWith(ErrorCode.CONFLICT, "No erasure");

            // Erasing another key of the partition ends the file of history, and clears the journals.
            run(shell, "braid erase customers " + neighbourOf("ada", cluster) + " --force --wait");
            assertThat(filesWith(VALUE))
                    .anyMatch(name -> name.contains("history."))
                    .anyMatch(name -> name.contains("latest."));
            run(shell, steps.get(1));
            assertThat(filesWith(VALUE)).anyMatch(name -> name.contains("journal"));

            run(shell, steps.get(2));
            assertThat(run(shell, steps.get(3))).startsWith("Erased");
            assertThat(filesWith(VALUE)).isEmpty();
            assertThat(filesWith("Paris")).isNotEmpty();
            assertThat(run(shell, steps.get(4))).startsWith("Erased");
            assertThat(run(shell, "braid tail customers --from earliest --until-now"))
                    .contains("Paris")
                    .doesNotContain(VALUE);

            HttpResponse<String> answer = HttpClient.newHttpClient()
                    .send(
                            HttpRequest.newBuilder(URI.create(
                                            "http://" + cluster.httpAddress(0) + "/v1/tables/customers/erase"))
                                    .header("Content-Type", "application/json")
                                    .POST(HttpRequest.BodyPublishers.ofString("{\"key\": \"bob\", \"force\": true}"))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString());
            assertThat(Shell.json(answer.body()).get("state").asText()).isEqualTo("erasing");
            assertThat(run(shell, "braid erase customers Ym9i --base64")).startsWith("Eras");
        }
    }

    private static String neighbourOf(String key, LocalCluster cluster) {
        try (BraidClient client =
                BraidClient.builder().servers(cluster.servers()).build()) {
            Table table = client.await(client.admin().list()).get(0).tables().get(0);
            return IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> "nobody" + i)
                    .filter(other -> table.partitionOf(Bytes.utf8(other)) == table.partitionOf(Bytes.utf8(key)))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static String run(Shell shell, String line) {
        return shell.run((Object[]) line.substring("braid ".length()).split(" "))
                .succeeded();
    }

    private List<String> filesWith(String value) throws IOException {
        List<String> found = new ArrayList<>();
        try (Stream<Path> all = Files.walk(folder)) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                if (StoredText.of(Files.readAllBytes(file)).contains(value)) {
                    found.add(folder.relativize(file).toString());
                }
            }
            return found;
        } catch (NoSuchFileException | UncheckedIOException deletedMeanwhile) {
            return filesWith(value);
        }
    }
}
