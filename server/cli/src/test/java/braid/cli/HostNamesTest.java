package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.host.real.Address;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The command runs in a JVM whose names come from a file. Only on Linux is all of 127.0.0.0/8 this machine's. */
@Timeout(120)
@EnabledOnOs(OS.LINUX)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class HostNamesTest {
    private static final String NODE = "127.0.0.1";
    private static final String DEAD = "127.0.0.2";

    private LocalCluster cluster;
    private Path hosts;
    private int port;

    @BeforeAll
    void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(1));
        hosts = folder.resolve("hosts");
        port = Address.parse(cluster.address(0)).port();
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void anAddressThatRefusesHidesNoOther() throws Exception {
        name(DEAD, NODE);
        assertSucceeds(listTables());
    }

    @Test
    void anAddressThatAcceptsAndStaysSilentHidesNoOther() throws Exception {
        name(DEAD, NODE);
        try (ServerSocket silent = listenAtDeadAddress(50)) {
            assertSucceeds(listTables());
            silent.accept().close(); // It was tried.
        }
    }

    @Test
    void anAddressThatDropsEveryPacketHidesNoOther() throws Exception {
        name(DEAD, NODE);
        List<Socket> queued = new ArrayList<>();
        try (ServerSocket full = listenAtDeadAddress(1)) {
            try {
                while (true) {
                    queued.add(new Socket());
                    queued.get(queued.size() - 1).connect(full.getLocalSocketAddress(), 300);
                }
            } catch (SocketTimeoutException queueIsFull) {
                assertSucceeds(listTables());
            }
        } finally {
            for (Socket socket : queued) {
                socket.close();
            }
        }
    }

    @Test
    void aNameIsLookedUpAfreshWhenItsAddressHasChanged() throws Exception {
        name(DEAD);
        try (ServerSocket old = listenAtDeadAddress(50)) {
            Process command = listTables();
            try (Socket first = old.accept()) {
                assertThat(first.getLocalAddress().getHostAddress()).isEqualTo(DEAD);
                name(NODE);
                assertSucceeds(command);
            }
        }
    }

    private ServerSocket listenAtDeadAddress(int backlog) throws IOException {
        return new ServerSocket(port, backlog, InetAddress.getByName(DEAD));
    }

    private void name(String... addresses) throws IOException {
        Path next = hosts.resolveSibling("hosts.next");
        Files.write(
                next,
                Arrays.stream(addresses).map(address -> address + " braid.test").toList());
        Files.move(next, hosts, StandardCopyOption.ATOMIC_MOVE);
    }

    private Process listTables() throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(List.of(java, "-Xmx128m", "-Djdk.net.hosts.file=" + hosts));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Braid.class.getName()));
        command.addAll(List.of("table", "list", "--server", "braid.test:" + port));
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }

    private static void assertSucceeds(Process command) throws IOException, InterruptedException {
        String output = new String(command.getInputStream().readAllBytes(), UTF_8);
        assertThat(command.waitFor()).as(output).isZero();
    }
}
