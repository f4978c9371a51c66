package braid.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.bench.workload.Workload.Feed;
import braid.bench.workload.Workload.Load;
import braid.bench.workload.Workload.Table;
import braid.bench.workload.Workload.TeamSet;
import braid.bench.workload.Workload.ValueBytes;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Reads a workload file. Every fault in it is an {@code INVALID_ARGUMENT} that names the field. */
public final class WorkloadFile {
    /** A write's id holds its due time, and has room for this many seconds. */
    public static final int MAX_SECONDS = 8000;

    public static final int MIN_VALUE_BYTES = 48;
    private static final int MAX_MILLIS = 60_000;
    private static final int MAX_NODES = 10_000;
    private static final double MAX_RATE = 1e8;
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private final List<Table> tables;
    private final int streams;
    private final double warmup;
    private final double measure;

    private WorkloadFile(WorkloadFields top) {
        tables = top.get("tables").object(WorkloadFile::tables);
        streams = top.get("streams").whole(1, Limits.STREAMS);
        warmup = top.get("warmup_s").number(0, MAX_SECONDS - 1);
        measure = top.get("measure_s").number(0.001, MAX_SECONDS - warmup);
    }

    public static Workload read(Path file, Overrides overrides) {
        try {
            return parse(Files.readAllBytes(file), overrides);
        } catch (NoSuchFileException e) {
            throw new BraidException(ErrorCode.NOT_FOUND, "There is no file " + file + ". Try one in workloads/.");
        } catch (IOException e) {
            throw invalid("Cannot read " + file + ": " + e.getMessage() + ".");
        }
    }

    public static Workload parse(byte[] json, Overrides overrides) {
        JsonNode root = tree(json, "The workload");
        if (root instanceof ObjectNode object) {
            scale(object, overrides);
            for (String field : overrides.fields()) {
                String[] parts = field.split("=", 2);
                if (parts.length < 2) {
                    throw invalid("Cannot set \"" + field + "\". Write it as FIELD=JSON, such as measure_s=30.");
                }
                object.set(parts[0], tree(parts[1].getBytes(UTF_8), "The value for " + parts[0]));
            }
        }
        return new WorkloadFields(root, "").object(top -> new WorkloadFile(top).workload(top));
    }

    private static JsonNode tree(byte[] json, String what) {
        try {
            return JSON.readTree(json);
        } catch (JsonProcessingException e) {
            String where =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            throw invalid(what + " is not valid JSON" + where + ": " + e.getOriginalMessage() + ".");
        } catch (IOException e) {
            throw invalid(what + " is not valid JSON: " + e.getMessage() + ".");
        }
    }

    private static void scale(JsonNode node, Overrides overrides) {
        for (var field : node.properties()) {
            String name = field.getKey();
            if (field.getValue().isArray()) {
                field.getValue().forEach(entry -> scale(entry, overrides));
            }
            boolean isTime = name.endsWith("_s") && !name.endsWith("_per_s");
            boolean isRate = name.equals("rate") || name.equals("max_rate");
            double factor = isTime ? overrides.timeScale() : isRate ? overrides.rateScale() : 1;
            if (factor != 1 && field.getValue().isNumber()) {
                field.setValue(DoubleNode.valueOf(field.getValue().doubleValue() * factor));
            }
        }
    }

    private Workload workload(WorkloadFields top) {
        Workload workload = new Workload(
                top.has("about") ? top.get("about").text() : "",
                top.get("seed").whole(),
                top.get("nodes").whole(1, MAX_NODES),
                streams,
                tables,
                top.number("retention_s", 1, 1e9, 86_400),
                warmup,
                measure,
                top.get("writers").whole(1, 10_000),
                top.flag("flood"),
                top.get("loads").list(load -> load.object(this::load)),
                top.get("teams").list(set -> set.object(this::teamSet)),
                top.has("events") ? top.get("events").list(event -> event.object(this::event)) : List.of());
        top.get("loads").require(workload.loads().size() <= 256, "may have 256 entries at most");
        long names = workload.teams().stream().map(TeamSet::name).distinct().count();
        top.get("teams").require(names == workload.teams().size(), "must have different names");
        EventOrder.validate(workload);
        return workload;
    }

    private static List<Table> tables(WorkloadFields in) {
        in.require(!in.names().isEmpty(), "must name a table");
        return in.names().stream()
                .map(name -> new Table(name, in.get(name).whole(1, Limits.PARTITIONS)))
                .toList();
    }

    private int table(WorkloadFields name) {
        List<String> names = tables.stream().map(Table::name).toList();
        name.require(names.contains(name.text()), "must be one of the tables " + names);
        return names.indexOf(name.text());
    }

    private Load load(WorkloadFields in) {
        int table = table(in.get("table"));
        int partitions = tables.get(table).partitions();
        boolean sweep = in.flag("sweep");
        int busy = sweep ? partitions : in.get("busy").whole(1, partitions);
        double churn = sweep ? 0 : in.number("churn_per_s", 0, 100_000, 0);
        in.require(churn == 0 || busy < partitions, "has churn, so busy must be below the table's " + partitions);
        double from = in.number("from_s", -warmup, MAX_SECONDS, -warmup);
        double to = in.number("to_s", from, MAX_SECONDS, measure);
        return new Load(
                table,
                in.get("rate").number(1e-6, MAX_RATE),
                Math.min(from, measure),
                Math.min(to, measure),
                busy,
                sweep ? 0 : in.number("partition_zipf", 0, 100, 0),
                churn,
                sweep,
                in.get("keys").whole(1, 10_000_000),
                in.number("key_zipf", 0, 100, 0),
                in.number("delete_share", 0, 1, 0),
                in.get("value_bytes")
                        .object(size -> new ValueBytes(
                                size.get("mean").number(1, Limits.VALUE_BYTES),
                                size.get("sigma").number(0, 10),
                                size.get("max").whole(MIN_VALUE_BYTES, Limits.VALUE_BYTES))));
    }

    private TeamSet teamSet(WorkloadFields in) {
        Feed main = new Feed(IntStream.range(0, tables.size()).boxed().toList(), streams, true);
        double every = in.number("reconnect_every_s", 0.01, MAX_SECONDS, 0);
        double gap = in.number("reconnect_gap_s", 0, MAX_SECONDS, 0);
        double rewind = in.number("rewind_s", 0, MAX_SECONDS, 0);
        in.require(every > 0 || gap + rewind == 0, "needs reconnect_every_s for its gap or rewind");
        in.require(every == 0 || gap < every, "must have reconnect_gap_s below reconnect_every_s");
        return new TeamSet(
                in.get("name").text(),
                in.get("count").whole(1, 10_000),
                in.get("workers").whole(1, Limits.STREAMS),
                in.has("feed") ? in.get("feed").object(this::feed) : main,
                in.number("join_s", -warmup, measure, -warmup),
                in.number("max_rate", 1e-6, MAX_RATE, 0),
                every,
                gap,
                rewind);
    }

    private Feed feed(WorkloadFields in) {
        List<Integer> own = in.get("tables").list(this::table);
        in.get("tables")
                .require(
                        !own.isEmpty() && own.stream().distinct().count() == own.size(), "must list tables, each once");
        return new Feed(own, in.get("streams").whole(1, Limits.STREAMS), false);
    }

    private WorkloadEvent event(WorkloadFields in) {
        String name = in.get("do").text();
        return new WorkloadEvent(in.get("at_s").number(-warmup, measure), name, action(name, in));
    }

    private static WorkloadEvent.Action action(String name, WorkloadFields in) {
        return switch (name) {
            case "kill", "restart", "wipe_disk", "copy_disk", "restore_disk" ->
                new WorkloadEvent.OnNodes(WorkloadEvent.Step.valueOf(name.toUpperCase(Locale.ROOT)), nodes(in));
            case "pause" -> new WorkloadEvent.Pause(nodes(in), in.get("for_s").number(0, MAX_SECONDS));
            case "stutter" ->
                new WorkloadEvent.Stutter(
                        nodes(in),
                        in.get("for_s").number(0, MAX_SECONDS),
                        in.get("pause_ms").number(1, MAX_MILLIS) / 1000,
                        in.get("every_ms").number(1, MAX_MILLIS) / 1000);
            case "cut" ->
                new WorkloadEvent.Cut(
                        nodes(in),
                        in.get("for_s").number(0, MAX_SECONDS),
                        in.flag("clients"),
                        in.has("direction") ? direction(in.get("direction")) : WorkloadEvent.Direction.BOTH,
                        in.has("spared") ? in.get("spared").list(node -> node.whole(0, MAX_NODES - 1)) : List.of());
            case "slow_link" ->
                new WorkloadEvent.SlowLink(
                        nodes(in),
                        in.get("for_s").number(0, MAX_SECONDS),
                        in.number("delay_ms", 0, MAX_MILLIS, 0),
                        in.number("loss_share", 0, 1, 0),
                        in.number("megabits", 0.01, 1e6, 0));
            case "slow_disk" ->
                new WorkloadEvent.SlowDisk(
                        nodes(in),
                        in.get("for_s").number(0, MAX_SECONDS),
                        in.number("sync_ms", 0, MAX_MILLIS, 0),
                        in.number("mebibytes", 0.01, 1e6, 0));
            case "move" ->
                new WorkloadEvent.Move(
                        in.get("from").whole(0, Limits.STREAMS - 1),
                        in.get("to").whole(0, Limits.STREAMS - 1),
                        in.get("share").number(1e-6, 1));
            case "roll" ->
                new WorkloadEvent.Roll(
                        in.flag("next"),
                        new WorkloadEvent.Nodes(
                                WorkloadEvent.Choice.LISTED,
                                in.has("kill")
                                        ? in.get("kill").list(node -> node.whole(0, MAX_NODES - 1))
                                        : List.of()));
            case "upgrade" -> new WorkloadEvent.FinishUpgrade();
            case "set_streams" -> new WorkloadEvent.SetStreams(in.get("streams").whole(1, Limits.STREAMS));
            case "add_nodes" -> new WorkloadEvent.AddNodes(in.get("count").whole(1, MAX_NODES));
            case "remove_nodes" -> new WorkloadEvent.RemoveNodes(nodes(in));
            default ->
                throw invalid("The workload has an event \"" + name
                        + "\". The events are kill, restart, pause, stutter, cut, "
                        + "slow_link, slow_disk, wipe_disk, copy_disk, restore_disk, roll, upgrade, move, set_streams, add_nodes "
                        + "and remove_nodes.");
        };
    }

    private static WorkloadEvent.Nodes nodes(WorkloadFields event) {
        WorkloadFields in = event.get("nodes");
        if (!in.isText()) {
            List<Integer> listed = in.list(node -> node.whole(0, MAX_NODES));
            in.require(listed.stream().distinct().count() == listed.size(), "must list each node once");
            return new WorkloadEvent.Nodes(WorkloadEvent.Choice.LISTED, listed);
        }
        in.require(
                List.of("busiest", "down").contains(in.text()), "must be a list of numbers, \"busiest\" or \"down\"");
        return new WorkloadEvent.Nodes(WorkloadEvent.Choice.valueOf(in.text().toUpperCase(Locale.ROOT)), List.of());
    }

    static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }

    private static WorkloadEvent.Direction direction(WorkloadFields in) {
        in.require(List.of("both", "in", "out").contains(in.text()), "must be both, in or out");
        return WorkloadEvent.Direction.valueOf(in.text().toUpperCase(Locale.ROOT));
    }
}
