package braid.http;

import braid.client.BraidClient;
import braid.client.Saved;
import braid.host.real.MemoryBudget;
import braid.json.ChangeInput;
import braid.json.ChangeLines;
import braid.json.Receipt;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.server.Values;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Writing to a table. A body is checked whole before any of it is saved. */
final class WriteRoutes {
    private static final int MAX_CHANGES = 100_000;
    /** A change's objects, future and receipt. */
    private static final int CHANGE_OVERHEAD_BYTES = 400;

    private static final long PATIENCE_MICROS = Site.PATIENCE.toMillis() * 1000;

    private record Written(int saved, List<Receipt> changes) {}

    private record NewWriter(String writer) {}

    private final Site site;

    WriteRoutes(Site site) {
        this.site = site;
    }

    void addTo(Routes routes) {
        routes.add(HttpMethod.POST, "/v1/tables/{table}/changes", this::write, "writer", "number");
        routes.add(HttpMethod.POST, "/v1/tables/{table}/writers", this::createWriter);
    }

    private void write(Exchange exchange) throws IOException {
        Optional<WriterId> writer = exchange.parameter("writer", WriterId::parse);
        Optional<Integer> number = exchange.parameter("number", Values.between(0, Integer.MAX_VALUE - 1));
        if (writer.isPresent() != number.isPresent()) {
            throw Exchange.invalid("Give both writer and number, or neither.");
        }
        if (writer.isEmpty() && exchange.header("Idempotency-Key").isPresent()) {
            throw Exchange.invalid(
                    "Idempotency-Key would have no effect. For safe retries, give a writer and a number.");
        }
        String account = exchange.name() + " " + MemoryBudget.tokenOf(exchange.channel());
        if (!site.budget.admits(account, exchange.body().length())) {
            throw new BraidException(
                    ErrorCode.OVERLOADED, "This node has too many unsaved writes. Try later, or another node.", 1000);
        }
        List<ChangeInput> changes = ChangeLines.readAll(exchange.body(), MAX_CHANGES);
        if (changes.isEmpty()) {
            throw Exchange.invalid(
                    "The body is empty. Send one change a line, like {\"key\": \"a\", \"value\": \"b\"}.");
        }
        CompletableFuture<List<Saved>> saved = writer.isPresent()
                ? writeOnce(exchange, writer.get(), number.orElseThrow() + 1, changes)
                : writePlainly(exchange, changes);
        // Stored, the changes can be far larger than the body, which gives a header's name once for all its values.
        long bytes = changes.stream()
                .mapToLong(change -> 2L * change.bytes() + CHANGE_OVERHEAD_BYTES)
                .sum();
        site.budget.addWork(account, bytes);
        var unused = saved.whenComplete((all, failure) -> site.budget.addWork(account, -bytes));
        exchange.reply(
                HttpResponseStatus.OK,
                saved.thenApply(all -> new Written(
                        all.size(),
                        all.stream()
                                .map(one -> Receipt.of(exchange.name(), one))
                                .toList())));
    }

    private CompletableFuture<List<Saved>> writePlainly(Exchange exchange, List<ChangeInput> changes) {
        BraidClient client = exchange.body().length() > MemoryBudget.SMALL_BYTES
                ? exchange.bearer().bulk()
                : exchange.client();
        List<CompletableFuture<Saved>> writes = new ArrayList<>();
        try {
            for (ChangeInput input : changes) {
                ChangeFormat change = input.decode();
                writes.add(client.writer().write(exchange.name(), change.key(), change.value(), change.headers()));
            }
        } catch (BraidException full) {
            throw writes.isEmpty() ? full : inDoubt(full.code(), full.getMessage());
        }
        exchange.onRefusal(why -> exchange.fail(why.isRetryable() ? inDoubt(why.code(), why.getMessage()) : why));
        exchange.after(
                PATIENCE_MICROS,
                () -> exchange.fail(inDoubt(ErrorCode.TIMED_OUT, "The write was not acknowledged in time.")));
        return Futures.all(writes);
    }

    private CompletableFuture<List<Saved>> writeOnce(
            Exchange exchange, WriterId writer, int number, List<ChangeInput> changes) {
        return AdminRoutes.table(exchange)
                .thenComposeAsync(
                        feed -> {
                            if (feed.identity() != writer.table()) {
                                throw Exchange.invalid("The writer was made for another table. Make one for each.");
                            }
                            return new NumberedWrite(
                                            writer, number, feed.tables().get(0), changes)
                                    .save(batch -> exchange.bearer().sender().save(batch, PATIENCE_MICROS));
                        },
                        site.loop);
    }

    private void createWriter(Exchange exchange) {
        long session = site.loop.random().nextLong();
        exchange.reply(
                HttpResponseStatus.CREATED,
                AdminRoutes.table(exchange)
                        .thenCompose(feed -> exchange.client()
                                .call(new Locate(feed.id(), List.of(), Edge.LATEST))
                                .thenApply(now -> new NewWriter(
                                        new WriterId(feed.identity(), session, now.stamp(), now.recoveries())
                                                .toString()))));
    }

    private static BraidException inDoubt(ErrorCode code, String cause) {
        return new BraidException(
                code, cause + " Some of its changes may be saved. With a writer and a number, a retry is safe.", 1000);
    }
}
