package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ResourceBundle;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What is shipped, used from outside the checkout. */
@Timeout(600)
final class PackagingIT {
    private static final ResourceBundle BUILD = ResourceBundle.getBundle("build");
    private static final String VERSION = BUILD.getString("version");
    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    private static final String UNPACK = "tar --strip-components=1 -xzf \"$ROOT\"/server/cli/target/braid-*.tar.gz\n";

    @TempDir
    Path folder;

    @Test
    void argumentsStayTextIfOneCategoryNamesAMissingLocale() throws Exception {
        String output = bash("""
                mkdir unpacked && tar -C unpacked --strip-components=1 -xzf "$ROOT"/server/cli/target/braid-*.tar.gz
                unset LC_ALL
                ! LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8 unpacked/bin/braid m$'\\xc3\\xbc'nchen
                """);
        assertThat(output).contains("münchen");
    }

    @Test
    void theArchiveRunsTheReadmesCommandsInAnAsciiLocale() throws Exception {
        String commands = readmeBlock("console").replace("$ ./braid", "braid").replace("$ curl", "curl -fsS");
        String output = bash("""
                mkdir 'un packed' && tar -C 'un packed' --strip-components=1 -xzf "$ROOT"/server/cli/target/braid-*.tar.gz
                mkdir bin && ln -s "$PWD/un packed/bin/braid" bin
                export PATH=$PWD/bin:$PATH LC_ALL=C
                trap 'braid cluster down >/dev/null 2>&1 || true' EXIT
                'un packed/bin/braid-prepare' && test -s 'un packed/lib/braid.jar.jsa'
                braid --version
                source <(braid completion) && complete -p braid
                """
                + commands.replace("cluster up", "cluster up --port 0 --json >up\nexport BRAID_SERVER=$(field address)")
                        .replace("'http://127.0.0.1:7401", "http://$(field http)'")
                        .replace("placed", "plac$'\\xc3\\xa9'"));
        assertThat(output).contains("braid " + VERSION, "order-17  placé", "\"value\":\"placé\"", "deleted");
        assertThat(folder.resolve("un packed")).isDirectoryRecursivelyContaining("glob:**/systemd/braid.service");
    }

    @Test
    void preparingWorksUnderANameWithAQuoteAndSaysWhyItFails() throws Exception {
        String output = bash("""
                mkdir "Bob's" && cd "Bob's" && tar --strip-components=1 -xzf "$ROOT"/server/cli/target/braid-*.tar.gz
                bin/braid-prepare
                test -s lib/braid.jar.jsa
                if JAVA_HOME=$PWD/nowhere bin/braid-prepare; then exit 1; fi
                """);
        assertThat(output).contains("needs Java 17", "Braid works without it");
    }

    @Test
    void theDemoRunsFromTheArchive() throws Exception {
        assertThat(bash(UNPACK + "bin/braid demo")).contains("OK: ");
    }

    @Test
    void theStartScriptRunsANodeFromTheShippedConfiguration() throws Exception {
        String address;
        try (LocalCluster finder = LocalCluster.up(folder.resolve("ports"), ClusterPlan.of(1))) {
            address = finder.address(0);
        }
        String output = bash("""
                tar --strip-components=1 -xzf "$ROOT"/server/cli/target/braid-*.tar.gz
                export BRAID_SERVER=%s
                sed -e 's/^#listen/listen/' -e "s/127.0.0.1:7400/$BRAID_SERVER/" conf/braid.conf >conf/test.conf
                bin/braid node run --config conf/test.conf 2>log &
                trap 'kill $!; wait $! || true' EXIT
                until grep -q 'has started' log; do kill -0 $!; sleep 0.1; done
                bin/braid cluster init
                bin/braid table create orders --partitions 10
                bin/braid put orders a b
                if [[ -e /dev/full ]] && bin/braid tail orders --until-now >/dev/full; then exit 1; fi
                """.formatted(address));
        assertThat(output).contains("sequence 1");
        assertThat(folder.resolve("data")).isNotEmptyDirectory();
    }

    @Test
    void aProjectWithOnlyTheClientArtifactRunsTheReadmesExample() throws Exception {
        Path sources = Files.createDirectories(folder.resolve("src/main/java"));
        Files.writeString(sources.resolve("Orders.java"), readmeBlock("java"));
        Files.copy(Path.of("src/test/resources/consumer-pom.xml"), folder.resolve("pom.xml"));
        install("parent", ROOT);
        for (String module : List.of("protocol", "runtime", "client")) {
            install(module, ROOT.resolve(module));
        }
        // Braid is found only in the private repository, and all else where this build got it.
        bash("mvn -B -q -Dbraid.version=%s -Dmaven.repo.local=repository -Dbuild.repository='%s' package"
                .formatted(VERSION, Path.of(BUILD.getString("repository")).toUri()));

        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(1))) {
            new Shell(cluster.servers())
                    .run("table", "create", "orders", "--partitions", 10)
                    .succeeded();
            String java =
                    Path.of(System.getProperty("java.home"), "bin", "java").toString();
            assertThat(bash("'" + java + "' -cp target/orders-1.jar Orders " + cluster.servers()))
                    .contains("order-17 paid");
        }
    }

    @Test
    void theArchivesClientRunsTheReadmesExample() throws Exception {
        Files.writeString(folder.resolve("Orders.java"), readmeBlock("java"));
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(1))) {
            new Shell(cluster.servers()).run("table", "create", "orders").succeeded();
            assertThat(bash(UNPACK + "java -cp 'lib/client/*' Orders.java " + cluster.servers()))
                    .contains("order-17 paid");
        }
    }

    @Test
    void theArchiveHasEveryFileToWhichItsManualLinks() throws Exception {
        Pattern link = Pattern.compile("]\\((?!https?:)([^)# ]+)");
        List<Path> targets = new ArrayList<>();
        for (String name : bash(UNPACK + "ls *.md docs/*.md").lines().toList()) {
            Path page = folder.resolve(name);
            link.matcher(Files.readString(page))
                    .results()
                    .forEach(found -> targets.add(page.resolveSibling(found.group(1))));
        }
        assertThat(targets).isNotEmpty().filteredOn(Files::notExists).isEmpty();
    }

    @Test
    void onlyANodeWhoseJvmHasOneCoreGoesWithoutTheOptimisingCompiler() throws Exception {
        String level = """
                export OMP_NUM_THREADS=%d BRAID_JAVA_OPTS='-XX:ActiveProcessorCount=%d -XX:+PrintFlagsFinal -Xms128m -version'
                bin/braid node run | grep -w TieredStopAtLevel
                """;
        assertThat(bash(UNPACK + level.formatted(1, 2))).contains("= 4");
        assertThat(bash(level.formatted(2, 1))).contains("= 1");
    }

    @Test
    void aNodeWaitsForCollectionsThatCompressingPutsOff() throws Exception {
        String flags = bash(UNPACK + "BRAID_JAVA_OPTS='-XX:+PrintFlagsFinal -Xms128m -version' bin/braid node run");
        assertThat(flags).contains("UseG1GC");
        assertThat(flags.matches("(?s).*GCLockerRetryAllocationCount += 10000 .*"))
                .isEqualTo(Runtime.version().feature() < 22);
    }

    /** Does what {@code mvn install} would, but into a repository of this test's own. */
    private void install(String module, Path from) throws IOException {
        String name = "braid-" + module + "-" + VERSION;
        Path to = Files.createDirectories(folder.resolve("repository/braid/braid-" + module + "/" + VERSION));
        Files.copy(from.resolve("pom.xml"), to.resolve(name + ".pom"));
        if (!from.equals(ROOT)) {
            Files.copy(from.resolve("target/" + name + ".jar"), to.resolve(name + ".jar"));
        }
    }

    private String bash(String script) throws IOException, InterruptedException {
        String helpers =
                "set -euo pipefail\nfield() { grep -o \"\\\"$1\\\":\\\"[^\\\"]*\" up | sed -n '1s/.*\"//p'; }\n";
        File output = folder.resolve("output").toFile();
        ProcessBuilder bash = new ProcessBuilder("bash", "-c", helpers + script)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output);
        bash.environment().put("ROOT", ROOT.toString());
        int exitCode = bash.start().waitFor();
        String text = Files.readString(output.toPath());
        assertThat(exitCode).as(text).isZero();
        return text;
    }

    private static String readmeBlock(String language) throws IOException {
        return Pattern.compile("(?s)(?<=```" + language + "\n).*?(?=```)")
                .matcher(Files.readString(ROOT.resolve("README.md")))
                .results()
                .map(MatchResult::group)
                .findFirst()
                .orElseThrow();
    }
}
