package braid.kafka;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.Tools;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The commands that start outside clients. Each skips the test on a machine without its client, except in CI. */
public final class Programs {
    private Programs() {}

    static List<String> java(String... arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        return concat(
                List.of(
                        java,
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                        "-cp",
                        System.getProperty("java.class.path")),
                arguments);
    }

    /** Debian's own Python is the one that has its packages. */
    public static List<String> python(String... arguments) {
        assumeWorks("/usr/bin/python3", "-c", "import confluent_kafka");
        return concat(List.of("/usr/bin/python3"), arguments);
    }

    public static List<String> node(String... arguments) {
        assumeWorks("node", "-e", "require('kafkajs')");
        return concat(List.of("node"), arguments);
    }

    public static List<String> kcat(String... arguments) {
        assumeTrue(Tools.has("kcat"));
        return concat(List.of("kcat"), arguments);
    }

    /** Builds with Debian's packages of Go libraries. */
    static List<String> go(Path cache, String... arguments) {
        assumeTrue(Tools.has("go"));
        assumeWorks("test", "-d", "/usr/share/gocode/src/github.com/Shopify/sarama");
        return concat(
                List.of(
                        "env",
                        "GO111MODULE=off",
                        "GOPATH=/usr/share/gocode",
                        "CGO_ENABLED=0",
                        "GOCACHE=" + cache,
                        "go"),
                arguments);
    }

    private static void assumeWorks(String... command) {
        boolean works;
        try {
            works = new ProcessBuilder(command)
                            .redirectError(Redirect.DISCARD)
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException notInstalled) {
            works = false;
        }
        assumeTrue(works || Tools.has(String.join(" ", command))); // No program has that name, so in CI it throws.
    }

    private static List<String> concat(List<String> first, String... rest) {
        return Stream.concat(first.stream(), Stream.of(rest)).toList();
    }
}
