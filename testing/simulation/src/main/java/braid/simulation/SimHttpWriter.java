package braid.simulation;

import static braid.model.Invariants.check;

import braid.json.Json;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.simulation.check.Loss;
import braid.simulation.check.Write;
import braid.simulation.check.WriterReports;
import braid.testing.SimHost;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A program that writes over HTTP: with numbered requests that it retries on any node, or with plain ones that it sends once. */
final class SimHttpWriter {
    private record Wish(Table table, String key, @Nullable String filler) {}

    final SimHost host;
    private final SimCluster cluster;
    private final SimHttp http;
    private final boolean numbered;
    private final List<Wish> wishes = new ArrayList<>();
    private final Map<Table, String> writers = new HashMap<>();
    /** By the id that each writer was made with. */
    private final Map<String, String> newestIds = new HashMap<>();

    private final Map<Write, JsonNode> receipts = new LinkedHashMap<>();
    private final Map<String, WriterReports> reports = new LinkedHashMap<>();
    private int number;
    private boolean busy;

    SimHttpWriter(SimCluster cluster, boolean numbered) {
        this.cluster = cluster;
        this.http = new SimHttp(cluster, "http-writer");
        this.host = http.host;
        this.numbered = numbered;
    }

    /** Queues a put whose value ends in {@code filler}, or with null a delete. */
    void write(Table table, String key, @Nullable String filler) {
        wishes.add(new Wish(table, key, filler));
        if (!busy) {
            busy = true;
            host.loop().execute(this::sendNext);
        }
    }

    boolean isDone() {
        return !busy || !host.isUp();
    }

    /** A receipt has no stamp, so it is compared with what readers found. A loss may have moved that since. */
    void verifyReceipts() {
        reports.values().forEach(each -> each.verify(cluster.history.loss()));
        receipts.forEach((write, receipt) -> check(
                !write.isPlaced()
                        || cluster.history.loss() != null
                        || (receipt.required("sequence").asLong()
                                        == write.position().sequence()
                                && receipt.required("partition").asInt()
                                        == PartitionIds.partition(
                                                write.position().partition())),
                "A receipt names another place",
                write,
                receipt));
    }

    @Override
    public String toString() {
        return host.name() + (busy ? " at request " + number + ", with " + wishes.size() + " changes to come" : "");
    }

    private void sendNext() {
        busy = !wishes.isEmpty();
        if (!busy) {
            return;
        }
        Table table = wishes.get(0).table;
        String path = "POST /v1/tables/" + table.name();
        String writer = numbered ? writers.get(table) : "request " + number;
        if (writer == null) {
            http.call(path + "/writers", "", made -> {
                writers.put(table, made.required("writer").asText());
                sendNext();
            });
            return;
        }
        List<Write> writes = wishes.stream()
                .filter(wish -> wish.table.equals(table))
                .map(wish -> cluster.send(host.name() + " as " + writer, table, wish.key, wish.filler))
                .toList();
        wishes.removeIf(wish -> wish.table.equals(table));
        String body = writes.stream().map(SimHttpWriter::lineOf).collect(Collectors.joining("\n"));
        number++;
        if (numbered) {
            http.call(
                    path + "/changes?writer=" + newestIds.getOrDefault(writer, writer) + "&number=" + number,
                    body,
                    answer -> {
                        if (SimHttp.errorIn(answer) == null) {
                            newestIds.put(writer, answer.required("writer").asText());
                            reports.computeIfAbsent(writer, unused -> new WriterReports(true))
                                    .onSaved(writes);
                        }
                        onAnswer(writes, answer);
                    });
        } else {
            http.attempt(path + "/changes", body, answer -> {
                if (answer == null ? http.gaveUpOnLongPause() : SimHttp.errorIn(answer) != null) {
                    writes.forEach(cluster.history::lapsed);
                }
                onAnswer(writes, answer);
            });
        }
    }

    private void onAnswer(List<Write> writes, @Nullable JsonNode answer) {
        if (answer != null && SimHttp.errorIn(answer) == null) {
            check(answer.required("saved").asInt() == writes.size(), "Not all of a request was saved", answer);
            for (int i = 0; i < writes.size(); i++) {
                cluster.history.acknowledged(writes.get(i));
                receipts.put(writes.get(i), answer.required("changes").required(i));
            }
        } else if (answer != null && !SimHttp.isRetryable(answer)) {
            Loss loss = cluster.history.loss();
            check(
                    numbered && loss != null && SimHttp.errorIn(answer) == ErrorCode.WRITER_FORGOTTEN,
                    "A good write was refused for good",
                    answer);
            writers.remove(writes.get(0).table());
        }
        sendNext();
    }

    private static String lineOf(Write write) {
        ObjectNode line =
                Json.mapper().createObjectNode().put("key", write.key().text());
        ObjectNode headers = line.putObject("headers");
        write.headers().forEach(header -> headers.put(header.name(), header.valueText()));
        Bytes value = write.value();
        return (value == null ? line.put("op", "delete") : line.put("value", value.text())).toString();
    }
}
