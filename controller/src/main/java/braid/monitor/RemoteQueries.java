package braid.monitor;

import braid.catalog.CatalogCopy;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol.Failure;
import braid.link.Request;
import braid.model.ErrorCode;
import braid.monitor.ProbeProtocol.AskAll;
import braid.monitor.ProbeProtocol.Look;
import braid.monitor.ProbeProtocol.RemoteQuery;
import braid.peer.Peers;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.Message;
import braid.wire.Vocabulary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks any node a question along the {@link ProbeTree}, without a link to it. The questions of one turn of the loop travel
 * together for as long as their way is the same. A node on the way that does not pass them on is gone around.
 */
final class RemoteQueries {
    /** For each node on the way. The page waits for a look, whereas a count may have to read history. */
    private static final long LOOK_PATIENCE_MICROS = 2_000_000;

    private static final long OTHER_PATIENCE_MICROS = 10_000_000;

    private record Task(List<Integer> way, Request<?> request, CompletableFuture<Message> reply) {
        Task pastFirst() {
            return new Task(way.subList(1, way.size()), request, reply);
        }

        long patienceMicros() {
            return way.size() * (request instanceof Look ? LOOK_PATIENCE_MICROS : OTHER_PATIENCE_MICROS);
        }
    }

    private final Loop loop;
    private final Peers peers;
    private final int self;
    private final CatalogCopy catalog;
    private Map<Integer, List<Task>> byNextNode = new TreeMap<>();
    private @Nullable ProbeTree ways;

    RemoteQueries(Loop loop, Peers peers, int self, CatalogCopy catalog) {
        this.loop = loop;
        this.peers = peers;
        this.self = self;
        this.catalog = catalog;
        catalog.onChange(() -> ways = null);
    }

    @SuppressWarnings("unchecked") // A request's type says what answers it.
    <R extends Message> CompletableFuture<R> ask(int node, Request<R> request) {
        if (ways == null) {
            ways = new ProbeTree(catalog);
        }
        Task task = new Task(node == self ? List.of(node) : ways.to(node), request, new CompletableFuture<>());
        add(task);
        return (CompletableFuture<R>) task.reply;
    }

    /** Runs another node's remote query, and returns the reply or the refusal. */
    CompletableFuture<Bytes> run(RemoteQuery remoteQuery) {
        Task task = new Task(remoteQuery.way(), (Request<?>) decode(remoteQuery.request()), new CompletableFuture<>());
        CompletableFuture<Bytes> outcome = new CompletableFuture<>();
        Futures.whenDone(
                loop,
                task.reply,
                reply -> outcome.complete(encode(reply)),
                refusal -> outcome.complete(encode(Failure.of(refusal))));
        add(task);
        return outcome;
    }

    private void add(Task task) {
        if (byNextNode.isEmpty()) {
            loop.execute(this::flush);
        }
        byNextNode.computeIfAbsent(task.way.get(0), node -> new ArrayList<>()).add(task);
    }

    private void flush() {
        Map<Integer, List<Task>> due = byNextNode;
        byNextNode = new TreeMap<>();
        due.forEach((node, tasks) -> {
            List<Task> onward = new ArrayList<>();
            for (Task task : tasks) {
                if (task.way.size() > 1) {
                    onward.add(task);
                } else {
                    Futures.whenDone(
                            loop,
                            call(node, task.request, task.patienceMicros()),
                            task.reply::complete,
                            task.reply::completeExceptionally);
                }
            }
            if (!peers.isReachable(node)) {
                settle(onward, List.of());
            } else if (!onward.isEmpty()) {
                handOn(node, onward);
            }
        });
    }

    private void handOn(int node, List<Task> tasks) {
        List<RemoteQuery> remoteQueries = new ArrayList<>();
        long patience = 0;
        for (Task task : tasks) {
            remoteQueries.add(new RemoteQuery(task.pastFirst().way, encode(task.request)));
            patience = Math.max(patience, task.patienceMicros());
        }
        Futures.whenDone(
                loop,
                call(node, new AskAll(List.of(), remoteQueries), patience),
                answers -> settle(tasks, answers.remoteQueries()),
                down -> settle(tasks, List.of()));
    }

    /** There are no outcomes from a node that is down, or from one of release 0.2, which ignores remote queries. */
    private void settle(List<Task> tasks, List<Bytes> outcomes) {
        for (int i = 0; i < tasks.size(); i++) {
            Task task = tasks.get(i);
            Message outcome = outcomes.isEmpty() ? null : decode(outcomes.get(i));
            if (outcome == null) {
                add(task.pastFirst());
            } else if (outcome instanceof Failure failure) {
                task.reply.completeExceptionally(failure.toException());
            } else {
                task.reply.complete(outcome);
            }
        }
    }

    private <R extends Message> CompletableFuture<R> call(int node, Request<R> request, long patienceMicros) {
        Link link = peers.to(node);
        return link != null
                ? link.call(request, patienceMicros)
                : Futures.refused(ErrorCode.UNAVAILABLE, "Node " + node + " is unreachable.");
    }

    private static Bytes encode(Message message) {
        ByteWriter out = new ByteWriter();
        Vocabulary.write(out, new Envelope(0, message));
        return out.view();
    }

    private static Message decode(Bytes bytes) {
        return Vocabulary.read(bytes.reader()).message();
    }
}
