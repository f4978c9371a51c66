package braid.failures;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class FailureReportTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void showsWhereANodeHangsAndWhyItsPeerDied(@TempDir Path cluster) throws Exception {
        Path log = Files.createDirectory(cluster.resolve("0")).resolve("node.log");
        Files.writeString(Files.createDirectory(cluster.resolve("1")).resolve("node.log"), "last words");
        Path source = Files.writeString(cluster.resolve("Stuck.java"), """
                class Stuck {
                    public static void main(String[] args) throws Exception {
                        System.out.println("has started");
                        System.in.read();
                    }
                }""");
        Process node = new ProcessBuilder(System.getProperty("java.home") + "/bin/java", source.toString())
                .redirectOutput(log.toFile())
                .start();
        try {
            while (node.isAlive() && !Files.readString(log).contains("has started")) {
                Thread.sleep(20);
            }
            assertThat(FailureReport.describeChildren()).contains("Stuck.main", "has started", "last words");
        } finally {
            node.destroyForcibly();
        }
    }
}
