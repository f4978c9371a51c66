package braid.cli;

import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import braid.authority.Authority;
import braid.host.tls.Credentials;
import braid.host.tls.Secrets;
import braid.server.Configuration;
import braid.server.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each start here is refused before the node has a socket. */
final class SecuritySettingsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"listen = 0.0.0.0:7400", "http.listen = 0.0.0.0:7401", "kafka.listen = [::]:7402"})
    void aNodeWithoutSecurityStaysOnLoopback(String line) throws IOException {
        assertStartRefused("insecure = true", line);
        assertStartRefused("Cannot keep data", line, "insecure = true");
    }

    @Test
    void securityLetsANodeGoBeyondLoopbackButNotWithAFaultSwitch() throws IOException {
        authority("keys", "127.0.0.1");
        String secured = "listen = 0.0.0.0:7400\nsecurity = keys/hosts/127.0.0.1";
        assertStartRefused("Cannot keep data", secured);
        assertStartRefused("fault switch", secured, "testing.fault.switch = true");
    }

    @Test
    void aCertificateForAnotherHostOrOfAnotherClusterIsFoundAtTheStart() throws IOException {
        Authority own = authority("keys", "127.0.0.1", "localhost");
        assertStartRefused("Clients would refuse", "security = keys/hosts/localhost");
        Files.copy(authority("other").ca(), own.host("127.0.0.1").ca(), StandardCopyOption.REPLACE_EXISTING);
        assertStartRefused("Clients would refuse", "security = keys/hosts/127.0.0.1");
    }

    @Test
    void aSecondRunAddsHostsAndReplacesNothing() throws IOException {
        Authority authority = authority("keys", "localhost");
        List<Path> secrets =
                List.of(authority.firstToken(), authority.host("localhost").key(), folder.resolve("keys/ca.key"));
        List<String> before = secrets.stream().map(Secrets::read).toList();
        new Shell("")
                .run("security", "init", "--dir", authority.folder(), "--hosts", "localhost,127.0.0.1")
                .succeeded();

        assertThat(secrets.stream().map(Secrets::read).toList()).isEqualTo(before);
        for (Path secret : secrets) {
            assertThat(Files.getPosixFilePermissions(secret)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        assertStartRefused("Cannot keep data", "security = keys/hosts/127.0.0.1");
    }

    @Test
    void aSecondRunSaysWhichHostsDidNotGetItsExtraNames() {
        Authority authority = authority("keys", "a.example");
        Shell.Result result = new Shell("")
                .run(
                        "security",
                        "init",
                        "--dir",
                        authority.folder(),
                        "--hosts",
                        "a.example, b.example",
                        "--also",
                        "lb");

        assertThat(result.succeeded()).contains("hosts/b.example");
        assertThat(result.err()).contains("--also", "a.example").doesNotContain("b.example");
    }

    @Test
    void theExportLineWorksWhateverTheFolderIsCalled() throws IOException {
        Authority authority = authority("Bob's %s $HOME");
        String script = SecurityCommand.exportsFor(authority) + "; cat \"$BRAID_CA\" \"$BRAID_TOKEN_FILE\"";
        Process shell =
                new ProcessBuilder("sh", "-c", script).redirectErrorStream(true).start();

        assertThat(shell.getInputStream())
                .hasContent(Files.readString(authority.ca()) + Files.readString(authority.firstToken()));
    }

    @Test
    void aTokenFileMayComeFromWindowsAndATokenIsNeverQuoted() throws IOException {
        String ca = authority("keys").ca().toString();
        String token = Secrets.newToken();
        Path file = Files.writeString(folder.resolve("token"), "\uFEFF" + token + "\r\n\r\n");
        assertThat(Credentials.from(Map.of("BRAID_CA", ca, "BRAID_TOKEN_FILE", file.toString()))
                        .token())
                .isEqualTo(token);
        SecuredCluster.assertRefused(
                NOT_FOUND,
                "no file (a token",
                () -> Credentials.from(Map.of("BRAID_CA", ca, "BRAID_TOKEN_FILE", token)));
    }

    private Authority authority(String name, String... hosts) {
        Authority authority = new Authority(folder.resolve(name));
        authority.provide(List.of(hosts), List.of());
        return authority;
    }

    /** The data folder is a file, so a node that gets past its security stops at that. */
    private void assertStartRefused(String phrase, String... lines) throws IOException {
        Path file = Files.writeString(
                folder.resolve("braid.conf"),
                "id = 0\ndata = braid.conf\nadvertise = 127.0.0.1:7400\ncluster.founders = 127.0.0.1:7400\n"
                        + String.join("\n", lines));
        SecuredCluster.assertRefused(INVALID_ARGUMENT, phrase, () -> Server.start(Configuration.read(file)));
    }
}
