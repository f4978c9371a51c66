package braid.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.postgres.CapturedChange.Op;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A sink like a partitioned log: each partition saves its changes in order, and drops the positions that it has. */
final class MemorySink implements ChangeSink {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int PARTITIONS = 4;

    record Saved(Position position, Op op, String table, JsonNode key, JsonNode value) {
        JsonNode after() {
            return value.get("after");
        }
    }

    private final Position[] highest = new Position[PARTITIONS];
    private final List<CapturedChange> unsaved = new ArrayList<>();
    private final List<Saved> saved = new ArrayList<>();
    private final List<Runnable> held = new ArrayList<>();
    private Checkpoint checkpoint;
    private boolean holding;
    private int repeats;

    /** Sees each change first, on the capture's thread. */
    volatile Consumer<CapturedChange> watcher = change -> {};

    volatile boolean readyToSweep = true;
    volatile int clusterVersion = 9;

    MemorySink() {
        Arrays.fill(highest, Position.BEFORE_ALL);
    }

    /** A checkpoint goes through JSON, as it would in a real sink. */
    @Override
    public synchronized Optional<Checkpoint> load() {
        try {
            return Optional.ofNullable(JSON.readValue(JSON.writeValueAsBytes(checkpoint), Checkpoint.class));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized Position highestPosition() {
        return Collections.max(List.of(highest));
    }

    @Override
    public int clusterVersion() {
        return clusterVersion;
    }

    @Override
    public void accept(CapturedChange change) {
        watcher.accept(change);
        synchronized (this) {
            unsaved.add(change);
        }
    }

    @Override
    public boolean isReadyToSweep(Table table, Position olderThan) {
        return readyToSweep;
    }

    @Override
    public synchronized CompletableFuture<?> save(Checkpoint next) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        held.add(() -> {
            checkpoint = next;
            done.complete(null);
        });
        if (!holding) {
            release();
        }
        return done;
    }

    /** Saves nothing until it is released or crashes. */
    synchronized void hold() {
        holding = true;
    }

    synchronized void release() {
        holding = false;
        unsaved.forEach(this::store);
        unsaved.clear();
        held.forEach(Runnable::run);
        held.clear();
    }

    /** Each partition saves some of its first unsaved changes. The rest are lost, with the unsaved checkpoints. */
    synchronized void crash(Random random) {
        crashAt(random.ints(PARTITIONS, 0, unsaved.size() + 1).toArray());
    }

    /** Loses the unsaved checkpoints, and saves either all unsaved changes or none. */
    synchronized void crash(boolean savesChanges) {
        int[] cut = new int[PARTITIONS];
        Arrays.fill(cut, savesChanges ? unsaved.size() : 0);
        crashAt(cut);
    }

    private void crashAt(int[] cut) {
        for (int i = 0; i < unsaved.size(); i++) {
            if (i < cut[partitionOf(unsaved.get(i))]) {
                store(unsaved.get(i));
            }
        }
        unsaved.clear();
        held.clear();
        holding = false;
    }

    synchronized Checkpoint checkpoint() {
        return checkpoint;
    }

    synchronized int heldCheckpoints() {
        return held.size();
    }

    synchronized List<CapturedChange> unsaved() {
        return List.copyOf(unsaved);
    }

    /** Returns how many changes it dropped because it had their positions. */
    synchronized int repeats() {
        return repeats;
    }

    /** Returns a table's saved changes of the given kinds, or of all kinds. */
    synchronized List<Saved> changes(String table, Op... ops) {
        return saved.stream()
                .filter(change -> change.table.equals(table))
                .filter(change -> ops.length == 0 || List.of(ops).contains(change.op))
                .toList();
    }

    /** Returns the table as a reader has it who keeps each key's latest value, and heeds sweeps. */
    List<JsonNode> rows(String table) {
        Map<JsonNode, Saved> latest = new HashMap<>();
        String sweptBelow = "";
        for (Saved change : changes(table)) {
            if (change.key != null) {
                latest.put(change.key, change);
            } else if (change.op == Op.SWEEP) {
                sweptBelow = change.value.get("older_than").asText();
            }
        }
        String floor = sweptBelow;
        return latest.values().stream()
                .filter(change -> change.op != Op.DELETE)
                .filter(change -> change.value.at("/source/position").asText().compareTo(floor) >= 0)
                .map(Saved::after)
                .toList();
    }

    static JsonNode json(String text) {
        return parse(text.getBytes(UTF_8));
    }

    private static JsonNode parse(byte[] bytes) {
        try {
            return bytes == null ? null : JSON.readTree(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void store(CapturedChange change) {
        int partition = partitionOf(change);
        if (change.position().compareTo(highest[partition]) <= 0) {
            repeats++;
            return;
        }
        highest[partition] = change.position();
        saved.add(
                new Saved(change.position(), change.op(), change.table(), parse(change.key()), parse(change.value())));
    }

    private static int partitionOf(CapturedChange change) {
        return Math.floorMod(Arrays.hashCode(change.key()), PARTITIONS);
    }
}
