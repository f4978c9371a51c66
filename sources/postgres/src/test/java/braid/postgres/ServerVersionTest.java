package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ServerVersionTest {
    @ParameterizedTest
    @CsvSource({"13, 22, 14", "14, 18, 14.19", "15, 13, 15.14", "16, 0, 16.10", "17, 4, 17.6"})
    void aServerThatLosesChangesIsRefusedWithTheVersionToInstall(int major, int minor, String wanted) {
        assertThat(new ServerVersion(major, minor).problem().orElseThrow()).endsWith(" to " + wanted + " or later.");
    }

    @ParameterizedTest
    @CsvSource({"14, 19", "15, 14", "16, 10", "17, 6", "18, 0", "19, 0"})
    void laterServersAreAccepted(int major, int minor) {
        assertThat(new ServerVersion(major, minor).problem()).isEmpty();
    }
}
