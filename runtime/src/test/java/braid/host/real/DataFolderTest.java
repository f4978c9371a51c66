package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    Path temporary;

    @Test
    void aNewFolderIsForItsOwnerAlone() throws IOException {
        assertThat(permissionsAfterOpening(temporary.resolve("braid/data"))).isEqualTo("rwx------");
    }

    @Test
    void anExistingFolderKeepsItsPermissions() throws IOException {
        Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString("rwxr-x---"));

        assertThat(permissionsAfterOpening(temporary)).isEqualTo("rwxr-x---");
    }

    private static String permissionsAfterOpening(Path folder) throws IOException {
        new FileDisk(folder).close();
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder));
    }
}
