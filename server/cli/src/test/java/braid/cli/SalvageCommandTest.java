package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.json.Salvaged;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.model.Stamps;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class SalvageCommandTest {
    private static final int WRITES = 3_000;

    /** Follows the manual on real nodes. What a Kafka consumer gets in the end is what it got before the loss. */
    @Test
    void changesThatARecoveryLostComeBackAsTheyWere(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3))) {
            Shell shell = new Shell(cluster.servers());
            List<String> tables = List.of("orders", "clicks");
            shell.run("table", "create", "orders", "--partitions", 4, "--streams", 2)
                    .succeeded();
            shell.run("put", "orders", "kept", "1").succeeded();
            shell.run("node", "salvage", cluster.dataDir(0), "--all").failedWith(ErrorCode.FOLDER_IN_USE);
            cluster.kill(2);
            cluster.start(2);
            cluster.awaitReady(); // A restarted node is ready only once it has every log.
            cluster.kill(2);
            assertThat(shell.run("node", "salvage", cluster.dataDir(2), "--table", "orders", "--all")
                            .succeeded())
                    .contains("\"key\":\"kept\"");

            shell.run("table", "create", "clicks", "--partitions", 2, "--partition-by", "producer")
                    .succeeded();
            shell.run("feed", "create", "both", "--tables", "orders,clicks").succeeded();
            shell.run("cluster", "set", "--retention", "30d").succeeded();
            writeWithTheLibrary(cluster);
            for (String table : tables) {
                produce(cluster, table);
            }
            var before = tables.stream().map(table -> consume(cluster, table)).toList();
            recoverFromNodeTwo(cluster);

            assertThat(salvage(shell, cluster, 0).succeeded())
                    .contains(
                            "table clicks (#2): 2 partitions by producer, 2 streams",
                            "feed both: tables [orders, clicks]",
                            "setting retention = 30d");
            salvage(shell, cluster, 0, "--table", "order").failedWith(ErrorCode.NOT_FOUND, "'order'");
            salvage(shell, cluster, 0, "--shards", 99).failedWith(ErrorCode.INVALID_ARGUMENT, "no shard 99");
            shell.run("table", "create", "clicks", "--partitions", 2, "--partition-by", "producer")
                    .succeeded();
            for (String table : tables) {
                Path file = folder.resolve(table + ".jsonl");
                Files.writeString(
                        file, salvage(shell, cluster, 0, "--table", table).succeeded());
                shell.run("put", table, "--file", file).succeeded();
            }
            cluster.awaitReady();
            shell.run("group", "accept-new", "--force").succeeded();

            assertThat(before.get(0).values().stream().mapToInt(List::size).sum())
                    .isGreaterThan(WRITES);
            assertThat(tables.stream().map(table -> consume(cluster, table)).toList())
                    .isEqualTo(before);
        }
    }

    @Test
    void aSalvagedValueReplacesNoNewerOneWithoutTheOperatorsWord(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            shell.run("put", "orders", "a", "kept").succeeded();
            cluster.kill(2);
            cluster.start(2);
            cluster.awaitReady();
            cluster.kill(2);
            shell.run("put", "orders", "a", "lost").succeeded();
            shell.run("put", "orders", "b", "old").succeeded();
            recoverFromNodeTwo(cluster);
            shell.run("put", "orders", "b", "new").succeeded();
            Path file = Files.writeString(
                    folder.resolve("orders.jsonl"),
                    salvage(shell, cluster, 0, "--table", "orders").succeeded());

            shell.run("put", "orders", "--file", file).failedWith(ErrorCode.CONFLICT, "1 salvaged key");
            shell.run("put", "orders", "--file", file, "--outdated", "skip").succeeded();
            assertThat(read(cluster)).map(Change::valueText).containsExactly("kept", "new", "lost");

            shell.run("put", "orders", "--file", file, "--outdated", "save").succeeded();
            assertThat(read(cluster)).map(Change::valueText).containsExactly("kept", "new", "lost", "old");
        }
    }

    @Test
    void theFilesOfTwoRecoveriesShowTheirErasAndArePrintedOneAtATime(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            for (String key : List.of("b", "c")) {
                cluster.kill(2);
                cluster.start(2);
                cluster.awaitReady();
                cluster.kill(2);
                shell.run("put", "orders", key, "lost").succeeded();
                recoverFromNodeTwo(cluster);
            }

            String summary = salvage(shell, cluster, 0).succeeded();
            assertThat(summary.lines().filter(line -> line.contains("lost.")).map(row -> row.split(" +", -1)[1]))
                    .hasSize(2)
                    .doesNotHaveDuplicates();
            salvage(shell, cluster, 0, "--table", "orders").failedWith(ErrorCode.INVALID_ARGUMENT, "one file");
            assertThat(lostFiles(cluster, 0))
                    .map(file -> shell.run("node", "salvage", file, "--table", "orders")
                            .succeeded())
                    .satisfiesExactlyInAnyOrder(
                            lines -> assertThat(lines).hasLineCount(1).contains("\"key\":\"b\""),
                            lines -> assertThat(lines).hasLineCount(1).contains("\"key\":\"c\""));
        }
    }

    @Test
    void aSalvageFromBeforeTheLastRecoveryReplacesNoValueOfALaterOne(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            for (String round : List.of("first", "second")) {
                cluster.kill(2);
                cluster.start(2);
                cluster.awaitReady();
                cluster.kill(2);
                shell.run("put", "orders", "k", round).succeeded();
                recoverFromNodeTwo(cluster);
                Files.writeString(
                        folder.resolve(round),
                        salvage(shell, cluster, 0, "--table", "orders").succeeded());
                for (Path file : lostFiles(cluster, 0)) {
                    Files.delete(file);
                }
            }

            shell.run("put", "orders", "--file", folder.resolve("second")).succeeded();
            for (String doubtful : List.of("skip", "save")) {
                shell.run("put", "orders", "--file", folder.resolve("first"), "--doubtful", doubtful)
                        .failedWith(ErrorCode.CONFLICT, "newer changes", "--outdated");
            }
            shell.run("put", "orders", "--file", folder.resolve("first"), "--outdated", "skip", "--doubtful", "save")
                    .succeeded();

            assertThat(read(cluster)).map(Change::valueText).containsExactly("second");
        }
    }

    /** Node 0 has the file of a first recovery, and has not run since a second. Node 1 has no file. */
    @Test
    void noFolderIsSaidToHaveNothingMoreThanItsLostFiles(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(3))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            shell.run("put", "orders", "kept", "v").succeeded();
            cluster.kill(2);
            cluster.start(2);
            cluster.awaitReady();
            cluster.kill(2);
            shell.run("put", "orders", "first", "v").succeeded();
            recoverFromNodeTwo(cluster);
            cluster.kill(2);
            shell.run("put", "orders", "second", "v").succeeded();
            forceRecoveryFromNodeTwo(cluster);
            for (Path file : lostFiles(cluster, 1)) {
                Files.delete(file);
            }

            for (Path data : List.of(cluster.dataDir(0), cluster.dataDir(1))) {
                shell.run("node", "salvage", data).failedWith(ErrorCode.CONFLICT, "not compared", "--all");
                shell.run("node", "salvage", data, "--table", "orders").failedWith(ErrorCode.CONFLICT, "not compared");
                assertThat(shell.run("node", "salvage", data, "--table", "orders", "--all")
                                .succeeded())
                        .contains("kept", "second");
            }
        }
    }

    /** The lines are those of a log of release 0.3.0, which is proven to share nothing with the cluster's. */
    @Test
    void aSalvagedChangeThatTheTableHasIsNotSavedAgain(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), ClusterPlan.of(1))) {
            Shell shell = new Shell(cluster.servers());
            shell.run("table", "create", "orders", "--partitions", 1).succeeded();
            shell.run("put", "orders", "a", "kept").succeeded();
            long stamp = read(cluster).get(0).stamp();
            String line = "{\"key\": \"a\", \"value\": \"%s\", \"salvaged\": \"%s\"}";
            Path file = Files.write(
                    folder.resolve("orders.jsonl"),
                    List.of(
                            line.formatted("kept", new Salvaged(0, 7, stamp, 0, 1, Stamps.NONE, 0, 0, 1)),
                            line.formatted("lost", new Salvaged(0, 7, stamp + 1, 0, 2, Stamps.NONE, 0, 0, 1)),
                            line.formatted("kept", new Salvaged(0, 7, stamp + 2, 0, 3, Stamps.NONE, 0, 0, 1))));

            shell.run("put", "orders", "--file", file).succeeded();

            assertThat(read(cluster)).map(Change::valueText).containsExactly("kept", "lost", "kept");
        }
    }

    @Test
    void aPathThatIsNoDataFolderIsRefusedAndNotMade(@TempDir Path folder) {
        new Shell("").run("node", "salvage", folder.resolve("typo")).failedWith(ErrorCode.NOT_FOUND, "no data folder");
        assertThat(folder).isEmptyDirectory();
    }

    /** The others then return, save what was lost, and rejoin. */
    private static void recoverFromNodeTwo(LocalCluster cluster) {
        forceRecoveryFromNodeTwo(cluster);
        cluster.start(0);
        cluster.start(1);
        cluster.awaitReady();
    }

    private static Shell.Result salvage(Shell shell, LocalCluster cluster, int node, Object... options)
            throws IOException {
        return shell.run(Stream.of(List.of("node", "salvage"), lostFiles(cluster, node), List.of(options))
                .flatMap(List::stream)
                .toArray());
    }

    private static List<Path> lostFiles(LocalCluster cluster, int node) throws IOException {
        try (Stream<Path> files = Files.list(cluster.dataDir(node))) {
            return files.filter(file -> file.getFileName().toString().startsWith("lost."))
                    .toList();
        }
    }

    private static void forceRecoveryFromNodeTwo(LocalCluster cluster) {
        cluster.kill(0);
        cluster.kill(1);
        cluster.start(2);
        try (BraidClient client =
                BraidClient.builder().servers(List.of(cluster.address(2))).build()) {
            client.await(client.admin().previewRecovery().thenCompose(client.admin()::recover));
        }
    }

    private static List<Change> read(LocalCluster cluster) {
        List<Change> changes = new ArrayList<>();
        try (BraidClient client = BraidClient.connect(cluster.servers());
                Reader reader = client.reader(ReadOptions.feed("orders").untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(Duration.ofSeconds(1));
                if (batch != null) {
                    changes.addAll(batch.changes());
                }
            }
        }
        return changes;
    }

    /** Writes so much that some of it is in history files, and some only in the journal. */
    private static void writeWithTheLibrary(LocalCluster cluster) {
        Random random = new Random(1);
        try (BraidClient client =
                BraidClient.builder().servers(List.of(cluster.address(0))).build()) {
            IntStream.range(0, WRITES)
                    .mapToObj(i -> {
                        byte[] value = new byte[random.nextInt(6_000)];
                        random.nextBytes(value);
                        Bytes key = Bytes.of(new byte[] {(byte) random.nextInt()});
                        List<Header> headers = List.of(
                                new Header("a", key), new Header("b", Bytes.EMPTY), new Header("a", Bytes.utf8("é\n")));
                        return client.writer()
                                .write("orders", key, i % 7 == 0 ? null : Bytes.of(value), headers.subList(0, i % 4));
                    })
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private static void produce(LocalCluster cluster, String topic) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", cluster.kafkaAddress(0));
        try (var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (int i = 0; i < 12; i++) {
                byte[] key = i % 3 == 0 ? null : new byte[i % 3 - 1];
                var record = new ProducerRecord<>(
                        topic,
                        (key == null || topic.equals("clicks")) ? Integer.valueOf(i % 2) : null,
                        1_000L + i,
                        key,
                        i % 4 == 0 ? null : ("v" + i).getBytes(UTF_8));
                record.headers().add("none", null).add("empty", new byte[0]);
                producer.send(record).get();
            }
        }
    }

    /** Returns the records by Kafka partition and key. A change of the library has the time of its saving, which is left out. */
    private static Map<String, List<String>> consume(LocalCluster cluster, String topic) {
        Map<String, Object> settings = Map.of("bootstrap.servers", cluster.kafkaAddress(0));
        Map<String, List<String>> records = new TreeMap<>();
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            var partitions = consumer.partitionsFor(topic).stream()
                    .map(each -> new TopicPartition(topic, each.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            var ends = consumer.endOffsets(partitions);
            while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> records.computeIfAbsent(
                                        record.partition() + Arrays.toString(record.key()), first -> new ArrayList<>())
                                .add("%s %s %s %d"
                                        .formatted(
                                                Arrays.toString(record.key()),
                                                Arrays.hashCode(record.value()),
                                                Arrays.stream(record.headers().toArray())
                                                        .filter(header ->
                                                                !header.key().equals("braid.salvaged"))
                                                        .toList(),
                                                Math.min(record.timestamp(), 2_000))));
            }
        }
        return records;
    }
}
