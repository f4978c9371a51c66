package braid.bench.kafka;

import braid.bench.system.Processes;
import braid.bench.workload.WorkloadEvent;
import braid.local.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;

/** Kafka brokers on loopback, a process each. The first three are also controllers, as Braid's hold its catalog. */
final class Brokers implements Processes, AutoCloseable {
    private static final int CONTROLLERS = 3;

    private final Path folder;
    private final int count;
    private final int firstPort;
    private final Tuning tuning;
    private final Map<Integer, Process> running = new ConcurrentHashMap<>();
    private boolean ended;

    Brokers(Path folder, int count, int firstPort, Tuning tuning) {
        this.folder = folder;
        this.count = count;
        this.firstPort = firstPort;
        this.tuning = tuning;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    void start() throws IOException, InterruptedException {
        String cluster = "--cluster-id=" + Uuid.randomUuid();
        for (int node = 0; node < count; node++) {
            configure(node);
            List<String> options = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx256m");
            launch(node, options, "kafka.tools.StorageTool", "format", cluster, "--config=" + configuration(node));
        }
        for (var formatting : running.entrySet()) {
            if (formatting.getValue().waitFor() != 0) {
                throw new IOException("Could not format a broker: " + Files.readString(log(formatting.getKey())));
            }
        }
        IntStream.range(0, count).forEach(node -> apply(WorkloadEvent.Step.RESTART, node));
    }

    String servers() {
        return join(count, this::address);
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public OptionalLong pid(int node) {
        return Optional.ofNullable(running.get(node)).stream()
                .filter(Process::isAlive)
                .mapToLong(Process::pid)
                .findAny();
    }

    @Override
    public Optional<String> findCrash() {
        return running.entrySet().stream()
                .filter(broker -> !broker.getValue().isAlive())
                .findAny()
                .map(broker -> "Broker " + broker.getKey() + " stopped by itself: " + lastLines(broker.getKey()));
    }

    @Override
    public void apply(WorkloadEvent.Step step, int node) {
        switch (step) {
            case KILL ->
                Optional.ofNullable(running.remove(node))
                        .ifPresent(process -> process.destroyForcibly().onExit().join());
            case RESTART ->
                launch(
                        node,
                        tuning.brokerJavaOptions(),
                        "kafka.Kafka",
                        configuration(node).toString());
            case WIPE_DISK, COPY_DISK, RESTORE_DISK -> throw new UnsupportedOperationException(step.name());
        }
    }

    @Override
    public synchronized void close() {
        if (ended) {
            return;
        }
        ended = true;
        running.values().forEach(Process::destroyForcibly);
        running.values().forEach(process -> process.onExit().join());
        Folders.delete(folder);
    }

    private void configure(int node) throws IOException {
        boolean isController = node < CONTROLLERS;
        Properties settings = new Properties();
        settings.put("node.id", Integer.toString(node));
        settings.put("process.roles", isController ? "broker,controller" : "broker");
        settings.put(
                "listeners",
                "PLAINTEXT://" + address(node) + (isController ? ",CONTROLLER://" + address(count + node) : ""));
        settings.put("controller.listener.names", "CONTROLLER");
        settings.put(
                "controller.quorum.voters", join(Math.min(count, CONTROLLERS), id -> id + "@" + address(count + id)));
        settings.put("log.dirs", folder.resolve("data" + node).toString());
        settings.putAll(tuning.of("broker"));
        try (Writer out = Files.newBufferedWriter(configuration(node))) {
            settings.store(out, null);
        }
    }

    private void launch(int node, List<String> javaOptions, String... program) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(javaOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(program));
        try {
            running.put(
                    node,
                    new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(Redirect.appendTo(log(node).toFile()))
                            .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String lastLines(int node) {
        try {
            List<String> lines = Files.readAllLines(log(node));
            return String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
        } catch (IOException e) {
            return "its log is unreadable (" + e + ")";
        }
    }

    private Path configuration(int node) {
        return folder.resolve("broker" + node + ".properties");
    }

    private Path log(int node) {
        return folder.resolve("broker" + node + ".log");
    }

    private String address(int offset) {
        return "127.0.0.1:" + (firstPort + offset);
    }

    private static String join(int count, IntFunction<String> each) {
        return IntStream.range(0, count).mapToObj(each).collect(Collectors.joining(","));
    }
}
