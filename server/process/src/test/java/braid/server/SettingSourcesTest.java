package braid.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SettingSourcesTest {
    @TempDir
    Path folder;

    @Test
    void theCommandLineOverridesTheEnvironmentWhichOverridesTheFile() throws IOException {
        Path file = Files.writeString(folder.resolve("braid.conf"), "id = 1\nzone = a\ncluster.size = 3\n");
        Configuration all = Configuration.gather(
                file, Map.of("BRAID_CONF_ZONE", "b", "BRAID_CONF_CLUSTER_SIZE", "6"), List.of("cluster.size=9"));

        assertThat(all.text()).isEqualTo(Map.of("id", "1", "zone", "b", "cluster.size", "9"));
    }

    @Test
    void everySettingHasAVariableOfItsOwn() {
        assertThat(Settings.ALL)
                .extracting(Setting::variable)
                .doesNotHaveDuplicates()
                .allMatch(name -> name.matches("BRAID_CONF_[A-Z_]+"));
    }

    @Test
    void variablesForOtherPurposesAreLeftAlone() {
        Map<String, String> injected =
                Map.of("BRAID_PORT", "tcp://10.0.0.1:7400", "BRAID_SERVER", "db:7400", "ID", "4");
        assertThat(Configuration.gather(null, injected, List.of()).text()).isEmpty();
    }

    @Test
    void aRelativePathStartsAtTheFileOnlyIfItIsInTheFile() throws IOException {
        Path file = Files.writeString(folder.resolve("braid.conf"), "security = keys\n");
        Configuration all = Configuration.gather(file, Map.of("BRAID_CONF_DATA", "my #1 data"), List.of());

        assertThat(all.resolve(all.require(Settings.SECURITY))).isEqualTo(folder.resolve("keys"));
        assertThat(all.resolve(all.require(Settings.DATA)))
                .isEqualTo(Path.of("my #1 data").toAbsolutePath());
    }

    @Test
    void aMistakeIsRefusedWithWhereItWasMade() {
        assertRefused(
                Map.of("BRAID_CONF_RETENSION", "7d"),
                List.of(),
                "BRAID_CONF_RETENSION: ",
                "Did you mean 'BRAID_CONF_RETENTION'?");
        assertRefused(Map.of("BRAID_CONF_ID", "braid-0"), List.of(), "BRAID_CONF_ID: ", "not a whole number");
        assertRefused(Map.of("BRAID_CONF_ZONE", ""), List.of(), "BRAID_CONF_ZONE: ", "no value");
        assertRefused(Map.of("BRAID_CONF_ZONE", "$(ZONE)"), List.of(), "BRAID_CONF_ZONE: ", "not been replaced");
        assertRefused(Map.of("BRAID_CONF_DATA", "\"/data\""), List.of(), "BRAID_CONF_DATA: ", "quotes");
        assertRefused(Map.of(), List.of("id"), "--set id: ", "NAME=VALUE");
        assertRefused(Map.of(), List.of("zones=a"), "--set zones=a: ", "Did you mean 'zone'?");
        assertRefused(Map.of(), List.of("id=1", "id=2"), "--set id=2: ", "twice");
        assertRefused(Map.of(), List.of("data=d"), "--set id=", "BRAID_CONF_ID");
    }

    private static void assertRefused(Map<String, String> environment, List<String> arguments, String... phrases) {
        assertThatThrownBy(() -> Settings.nodeConfig(Configuration.gather(null, environment, arguments)))
                .hasMessageContainingAll(phrases);
    }
}
