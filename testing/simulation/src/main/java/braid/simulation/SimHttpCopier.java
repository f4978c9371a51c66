package braid.simulation;

import static braid.model.Invariants.check;

import braid.model.ErrorCode;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.simulation.CopiedSource.Opened;
import braid.testing.SimHost;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A program that copies a source as a named writer over HTTP, and retries each request on any node. */
final class SimHttpCopier {
    final SimHost host;
    private final SimCluster cluster;
    private final SimHttp http;

    /** Sends some requests a second time, while the first copy is under way. */
    private final SimHttp impatientProxy;

    private final CopiedSource source;
    private final Consumer<String> log;
    private boolean retired;

    SimHttpCopier(SimCluster cluster, CopiedSource source, Consumer<String> log) {
        this.cluster = cluster;
        this.source = source;
        this.log = log;
        this.http = new SimHttp(cluster, "http-copier");
        this.impatientProxy = new SimHttp(cluster, "proxy");
        this.host = http.host;
        host.loop().execute(() -> open(false));
    }

    /** Has it go on until it is fenced, and then stay away. */
    void retire() {
        retired = true;
    }

    private void open(boolean acceptsLoss) {
        if (retired) {
            return;
        }
        Consumer<Opened> judge = source.onOpening();
        http.call(
                "POST /v1/writers/" + CopiedSource.WRITER + (acceptsLoss ? "/open?accept_loss=true" : "/open"),
                "",
                answer -> {
                    check(SimHttp.errorIn(answer) == null, "A name could not be opened", answer);
                    Bytes position = Bytes.utf8(answer.required("position").asText());
                    Opened found = new Opened(
                            Long.parseLong(answer.required("epoch").asText()),
                            answer.required("lost_history").asBoolean(),
                            position.length() == 0
                                    ? null
                                    : new Checkpoint(
                                            position,
                                            Bytes.utf8(answer.required("state").asText())));
                    judge.accept(found);
                    log.accept("%s has epoch %d, and starts at %d".formatted(host, found.epoch(), found.start()));
                    copy(found.epoch(), found.start());
                });
    }

    /** A request is for one table. */
    private void copy(long epoch, int first) {
        List<String> lines = new ArrayList<>();
        for (int i = first; i < source.size() && source.tableOf(i).equals(source.tableOf(first)); i++) {
            lines.add(source.lineOf(i, epoch));
        }
        if (lines.isEmpty()) {
            host.loop().schedule(30_000, () -> copy(epoch, first));
            return;
        }
        int end = first + lines.size();
        Runnable judge = source.onCheckpointing(epoch, end);
        String after = first == 0 ? "" : CopiedSource.positionOf(first - 1).text();
        String request = "POST /v1/tables/" + source.tableOf(first) + "/changes?as=" + CopiedSource.WRITER + "&epoch="
                + epoch + "&after=" + after + "&state=" + end;
        String body = String.join("\n", lines);
        if (cluster.random().nextInt(4) == 0) {
            impatientProxy.attempt(request, body, ignored -> {});
        }
        http.call(request, body, answer -> {
            ErrorCode error = SimHttp.errorIn(answer);
            if (error == null) {
                check(countIn(answer) == lines.size(), "An answer does not account for every line", answer);
                judge.run();
                copy(epoch, end);
            } else {
                onEnded(error, answer);
            }
        });
    }

    private static int countIn(JsonNode answer) {
        return answer.required("saved").asInt() + answer.required("dropped").asInt();
    }

    private void onEnded(ErrorCode why, JsonNode answer) {
        log.accept(host + " is told " + answer);
        boolean hasLostACheckpoint = why == ErrorCode.CONFLICT && cluster.history.loss() != null;
        boolean isGap = source.isGap(why, answer.toString());
        if (isGap || hasLostACheckpoint || source.comesBackAfter(why)) {
            host.loop().schedule(cluster.random().nextLong(500_000), () -> open(isGap));
        }
    }
}
