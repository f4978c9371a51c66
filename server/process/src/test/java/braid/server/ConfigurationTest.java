package braid.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.config.NodeConfig;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Balancing;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Tuning;
import braid.model.BraidException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConfigurationTest {
    private static final Path SHIPPED = Path.of("../../release/conf/braid.conf");
    private static final String LEAST = "id = 0\ndata = d\ncluster.founders = 127.0.0.1:7400\n";

    @TempDir
    Path folder;

    @Test
    void theShippedFileExplainsEverySettingAndShowsTheTrueDefaults() throws IOException {
        String shipped = Files.readString(SHIPPED);
        for (Setting<?> setting : Settings.ALL) {
            assertThat(shipped).containsPattern("(?m)^#?" + setting.name() + " = ");
        }
        NodeConfig asShipped = config(shipped);
        assertThat(asShipped.policy()).isEqualTo(Policy.DEFAULT);
        assertThat(asShipped.tuning())
                .usingRecursiveComparison()
                .ignoringFields("historyBytesPerSecond", "readersTogether") // No settings: they follow the cores.
                .isEqualTo(Tuning.DEFAULT.withMoves(Moves.ON.following(Balancing.DEFAULT)));
        String defaults =
                "listen|advertise|cluster.size|retention|replace.after|\\w+.listen|\\w+.advertise|tuning.ring";
        assertThat(config(shipped.replaceAll("(?m)^#((" + defaults + ") =)", "$1")))
                .isEqualTo(asShipped);
    }

    @Test
    void aNodeOnItsOwnMachineAdvertisesItsNameForEveryFrontend() throws IOException {
        NodeConfig config = config("""
                id = 7
                data = d
                listen = 0.0.0.0:7400
                advertise = db7:17400
                zone = Zürich
                cluster.founders = db0:7400, db1:7400, db2:7400
                cluster.size = 48
                retention = 7d
                retention.size = 2 TB
                kafka.listen = 0.0.0.0:9092
                """);
        assertThat(config.listen()).isEqualTo("0.0.0.0:7400");
        assertThat(config.http()).isEqualTo("db7:17401");
        assertThat(config.kafka()).isEqualTo("db7:9092");
        assertThat(config.zone()).isEqualTo("Zürich");
        assertThat(config.policy().retention()).isEqualTo(Duration.ofDays(7));
        assertThat(config.policy().retentionBytes()).isEqualTo(2_000_000_000_000L);
        assertThat(config(LEAST + "http.listen = off").http()).isEmpty();
    }

    @Test
    void aLaterNodeMayStandInForARetiredFounder() throws IOException {
        assertThat(config(LEAST.replace("id = 0", "id = 5")).founders()).containsExactly("127.0.0.1:7400");
    }

    @Test
    void aFileAsPeopleSaveItMeansTheSame() throws IOException {
        String untidy =
                "\uFEFF# Node 0\r\n\r\n\tid=\u00A00  \r\ndata = \"d\" # here\r\n cluster.founders =127.0.0.1:7400";
        assertThat(config(untidy)).isEqualTo(config(LEAST));
        assertThat(read(untidy).require(Settings.DATA)).isEqualTo(Path.of("d"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            retension = 1h                  | line 4: There is no setting 'retension'. Did you mean 'retention'?
            HTTP_LISTEN = off               | Did you mean 'http.listen'?
            bootstrap.servers = a:1         | The settings are [id, data,
            retention = 24                  | line 4: '24' is not a duration
            retention = 1,5h                | line 4: '1,5h' is not a duration
            retention = 0s                  | longer than zero
            retention = 999999999999999999d | is not a duration
            retention =                     | line 4: retention has no value
            retention: 1h                   | line 4: Expected 'name = value'
            id = 1                          | line 4: id is also set on line 1
            listen = 7400                   | line 4: '7400' is not an address
            listen = 0.0.0.0:7400           | Set advertise
            listen = 127.0.0.1:7500         | This is node 0 at 127.0.0.1:7500, but cluster.founders has node 0 at 127.0.0.1:7400
            cluster.size = 48               | must list 3 different addresses
            http.origins = *                | '*' is not an origin
            """)
    void aMistakeIsNamed(String line, String message) {
        assertThatThrownBy(() -> config(LEAST + line))
                .isInstanceOf(BraidException.class)
                .hasMessageContaining("braid.conf")
                .hasMessageContaining(message);
    }

    @Test
    void aClusterThatHasGrownListsThreeFoundersAndKeepsItsSize() throws IOException {
        NodeConfig grown = config("id = 3\ndata = d\ncluster.size = 1\ncluster.founders = a:1, b:1, c:1");

        assertThat(grown.founders()).hasSize(3);
        assertThat(grown.clusterSize()).isEqualTo(3);
    }

    @Test
    void aMissingSettingOrAnotherEncodingIsNamed() throws IOException {
        assertThatThrownBy(() -> config("data = d")).hasMessageContaining("Add the line 'id = ...'");
        Path file = Files.writeString(folder.resolve("wide.conf"), LEAST, UTF_16);
        assertThatThrownBy(() -> Configuration.read(file)).hasMessageContaining("Save it as UTF-8");
    }

    @Test
    void anAccentInAnotherEncodingIsFoundByItsLineAndHarmsNoComment() throws IOException {
        Path file = Files.writeString(folder.resolve("latin.conf"), LEAST + "# été\r\n", ISO_8859_1);
        assertThat(Settings.nodeConfig(Configuration.read(file))).isEqualTo(config(LEAST));

        Files.writeString(file, LEAST + "zone = zürich\r\n", ISO_8859_1);
        assertThatThrownBy(() -> Configuration.read(file)).hasMessageContainingAll("line 4", "not UTF-8");
    }

    private NodeConfig config(String text) throws IOException {
        return Settings.nodeConfig(read(text));
    }

    private Configuration read(String text) throws IOException {
        return Configuration.read(Files.writeString(folder.resolve("braid.conf"), text));
    }
}
