package braid.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.BraidException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values as people type them: each means what they meant, or is refused with the cause. */
final class TypedValuesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            500ms      | PT0.5S
            1m         | PT1M
            15 min     | PT15M
            24H        | PT24H
            7D         | P7D
            7 days     | P7D
            1 Week     | P7D
            1.5h       | PT90M
            1h30m      | PT90M
            1d 12h     | PT36H
            010s       | PT10S
            """)
    void aDurationIsRead(String text, Duration meant) {
        assertThat(Values.duration(text)).isEqualTo(meant);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            500GB    | 500000000000
            500 gb   | 500000000000
            2GiB     | 2147483648
            1.5 TB   | 1500000000000
            64kB     | 64000
            64KB     | 64000
            100B     | 100
            """)
    void aSizeIsRead(String text, long meant) {
        assertThat(Values.bytes(text)).isEqualTo(meant);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            retention = 1M                 | M may mean months or minutes
            replace.after = 1h30M          | M may mean months or minutes
            retention = 3 months           | Months and years vary
            retention = 1y                 | Months and years vary
            retention = 604800000          | needs a unit
            retention = 1h30               | needs a unit
            retention = 1.000h             | decimals or thousands
            retention = 1,000h             | decimals or thousands
            retention = 30m1h              | is not a duration
            retention = -1h                | is not a duration
            retention = 0.5ms              | whole number of milliseconds
            retention.size = 500Gb         | bits or bytes
            retention.size = 500Gib        | bits or bytes
            retention.size = 500G          | Write GB or GiB
            retention.size = 500           | needs a unit
            retention.size = 1GB 500MB     | is not a size
            retention.size = 9999999TB     | too large
            tuning.tick = 10s              | at most 200ms
            data = ~/d                     | no shell expands
            data = $HOME/d                 | no shell expands
            data = /var/${USER}/d          | no shell expands
            data = /var/lib/braid ; fast   | a comment starts with ' #'
            data = /var/lib/braid // fast  | a comment starts with ' #'
            data = /var/lib/braid;         | ends with ';'
            zone = a# first rack           | a comment starts with ' #'
            zone = "a                      | quotes
            zone = “a”                     | quotes
            zone = ${ZONE}                 | not been replaced
            zone = $ZONE                   | not been replaced
            zone == a                      | one '='
            http.hosts = a.example,        | ends with ','
            http.hosts = a.example:8080    | no port or wildcard
            http.hosts = *.example         | no port or wildcard
            http.hosts = [a.test, b.test]  | separated by commas
            http.origins = https://a.b:443 | default port
            http.hosts = a.example b       | separated by commas
            """)
    void whatCouldMeanTwoThingsIsRefusedWithItsCause(String line, String cause) {
        assertThatThrownBy(() -> read(line))
                .isInstanceOf(BraidException.class)
                .hasMessageContainingAll("line 1", cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            data = ./~/d                  | ./~/d
            data = /mnt/my disk # fast    | /mnt/my disk
            data = "/mnt/disk #2" # fast  | /mnt/disk #2
            data = '/mnt/a ;'             | /mnt/a ;
            data = /mnt/o'neil            | /mnt/o'neil
            """)
    void anUnusualPathCanStillBeNamed(String line, Path meant) throws IOException {
        assertThat(read(line).require(Settings.DATA)).isEqualTo(meant);
    }

    private Configuration read(String text) throws IOException {
        return Configuration.read(Files.writeString(folder.resolve("braid.conf"), text));
    }
}
