package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.Ports;
import braid.local.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/security.md}, with its three hosts on loopback and its folders in a temporary one. */
final class SecurityGuideTest {
    private static final int HOSTS = 3;

    @TempDir
    Path folder;

    private final List<Process> nodes = new ArrayList<>();

    @AfterEach
    void stopNodes() {
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
    }

    @Test
    void theGuideAloneGivesAClusterThatServesAllThreeFrontends() throws Exception {
        assumeTrue(Tools.has("curl") && Tools.has("kcat"));
        int[] ports = new int[3 * HOSTS];
        for (int i = 0; i < ports.length; i++) {
            ports[i] = Ports.reserveOne();
        }
        String guide = Files.readString(Path.of("../../docs/security.md"));
        for (int host = 0; host < HOSTS; host++) {
            for (int frontend = 0; frontend < 3; frontend++) {
                guide = guide.replace(
                        "braid" + host + ".internal:740" + frontend, "localhost:" + ports[3 * host + frontend]);
            }
        }
        guide = guide.replaceAll("braid\\d\\.internal", "localhost");
        List<String> steps = blocks(guide, "sh");

        run(steps.get(0));
        for (int host = 0; host < HOSTS; host++) {
            String settings = blocks(guide, "ini")
                    .get(0)
                    .replace("id = 0", "id = " + host)
                    .replaceAll("(advertise|listen) = .*", "$1 = localhost:" + ports[3 * host])
                    .replace("/var/lib/braid", "data" + host)
                    .replace("/etc/braid/security", "braid-security/hosts/localhost");
            Files.writeString(
                    folder.resolve(host + ".conf"),
                    settings
                            + "http.listen = localhost:%d\nkafka.listen = localhost:%d\n"
                                    .formatted(ports[3 * host + 1], ports[3 * host + 2]));
            nodes.add(start("exec \"${BRAID[@]}\" node run --config " + host + ".conf", host + ".log"));
        }
        for (int host = 0; host < HOSTS; host++) {
            run("timeout 120 sh -c 'until grep -q \"has started\" %d.log; do sleep 0.1; done'".formatted(host));
        }
        String output = run(String.join("\n", steps.subList(1, steps.size())));

        assertThat(output)
                .contains("orders  put  order-1  placed", "\"saved\":1", "kafka order-1=placed", "kafka order-2=paid")
                .containsPattern("search +search +\\(revoked\\)")
                .doesNotContain("braid_");
    }

    private static List<String> blocks(String guide, String language) {
        return Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(guide)
                .results()
                .map(block -> block.group(1))
                .toList();
    }

    private String run(String script) throws IOException, InterruptedException {
        int exitCode = start(script, "output").waitFor();
        String output = Files.readString(folder.resolve("output"));
        assertThat(exitCode).as(output).isZero();
        return output;
    }

    private Process start(String script, String output) throws IOException {
        String prelude = """
                set -euo pipefail
                BRAID=("$JAVA" -XX:TieredStopAtLevel=1 --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED braid.cli.Braid)
                braid() { "${BRAID[@]}" "$@"; }
                """;
        ProcessBuilder shell = new ProcessBuilder("bash", "-c", prelude + script);
        shell.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
        shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return shell.directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(output).toFile())
                .start();
    }
}
