package braid.kafka.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs the manual's program that copies Debezium's topics, and reads its file. */
abstract class Copies extends Peers {
    static final String ORDERS = "copy.public.orders";
    static final String HEARTBEATS = "__debezium-heartbeat.copy";
    static final Path EXAMPLES = Path.of("../../frontends/kafka/examples").toAbsolutePath();

    private static final String PYTHON = "/usr/bin/python3";

    Program startReplicaIn(String file, String... topics) throws IOException {
        // A build that runs in the background ignores Ctrl-C, and its children would too.
        var command = new ProcessBuilder(
                "env",
                "--default-signal=INT",
                PYTHON,
                EXAMPLES.resolve("replica.py").toString(),
                kafkaServers(),
                file);
        command.command().addAll(List.of(topics));
        return start(command);
    }

    /** Puts back the disks that {@code restartNodes(nodes::copyDisk)} has copied. */
    void restore() {
        restartNodes(node -> {
            nodes.restoreDisk(node);
            nodes.nameRestore(node, "second");
        });
    }

    void restartNodes(IntConsumer meanwhile) {
        IntStream.range(0, nodes.size()).forEach(nodes::kill);
        IntStream.range(0, nodes.size()).forEach(meanwhile.andThen(nodes::start));
        nodes.awaitReady();
    }

    List<String> rowsInCopy() throws IOException {
        String print = """
                import sqlite3
                for row, in sqlite3.connect("shop.db").execute("select row from rows order by json_extract(row, '$.id')"):
                    print(row)""";
        Process reader = new ProcessBuilder(PYTHON, "-c", print)
                .directory(folder.toFile())
                .start();
        return new String(reader.getInputStream().readAllBytes(), UTF_8).lines().toList();
    }
}
