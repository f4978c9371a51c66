package braid.http;

import braid.client.Saved;
import braid.host.real.MemoryBudget;
import braid.json.ChangeInput;
import braid.json.ChangeLines;
import braid.json.Receipt;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.model.View;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.CheckNumber;
import braid.server.BatchSender;
import braid.server.Parts.Numbers;
import braid.server.Parts.Part;
import braid.server.PlainSessions;
import braid.server.Values;
import braid.server.WriteScope;
import braid.wire.Bytes;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writing to a table. A body is checked whole before any of it is saved. */
final class WriteRoutes {
    private static final int MAX_CHANGES = 100_000;
    /** A change's objects, future and receipt. */
    private static final int CHANGE_OVERHEAD_BYTES = 400;

    private static final long PATIENCE_MICROS = Site.PATIENCE.toMillis() * 1000;

    /** A retry whose sequence numbers are forgotten has {@code alreadySaved} in place of the changes. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Written(
            int saved,
            @Nullable Boolean alreadySaved,
            @Nullable List<Receipt> changes,
            @Nullable String writer) {}

    private record NewWriter(String writer) {}

    private final Site site;
    private final WriterHistories histories;
    private final EarlierRequests earlier;

    WriteRoutes(Site site) {
        this.site = site;
        this.earlier = new EarlierRequests(site.context);
        this.histories = new WriterHistories(site.loop);
    }

    void addTo(Routes routes) {
        routes.add(
                HttpMethod.POST,
                "/v1/tables/{table}/changes",
                this::write,
                "writer",
                "number",
                "ignore_table",
                "as",
                "epoch",
                "after",
                "state");
        routes.add(HttpMethod.POST, "/v1/tables/{table}/writers", this::createWriter);
        NamedWriterRoutes.addTo(routes, site);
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
        Bytes body = exchange.body();
        long reserved = 2L * body.length() + mostChangesIn(body) * CHANGE_OVERHEAD_BYTES;
        new WriteAdmission(
                        site,
                        exchange,
                        account,
                        reserved,
                        waited -> save(exchange, body, account, writer, number, PATIENCE_MICROS - waited))
                .ask();
    }

    private static long mostChangesIn(Bytes body) {
        int lines = 1;
        byte[] text = body.array();
        for (int i = body.offset() + 1; i < body.offset() + body.length(); i++) {
            lines += text[i] == '\n' && text[i - 1] != '\n' ? 1 : 0; // An empty line is no change.
        }
        return Math.min(lines, MAX_CHANGES);
    }

    /** Counts the changes as they turn out to be, until they are saved or refused and the answer is made. */
    private void save(
            Exchange exchange,
            Bytes body,
            String account,
            Optional<WriterId> writer,
            Optional<Integer> number,
            long patienceMicros)
            throws IOException {
        boolean ignoreTable = exchange.parameter("ignore_table", Values::flag).orElse(false);
        Optional<NamedWrite> named = NamedWrite.of(site, exchange);
        List<ChangeInput> changes =
                ChangeLines.readAll(body, ignoreTable ? null : exchange.name(), MAX_CHANGES, named.isPresent());
        named.ifPresent(write -> write.check(changes));
        if (changes.isEmpty()) {
            throw Exchange.invalid(
                    "The body is empty. Send one change a line, like {\"key\": \"a\", \"value\": \"b\"}.");
        }
        Authenticator.Way way = wayOf(exchange, body);
        WriteScope scope = startScope(exchange, writer.isPresent() || named.isPresent());
        int count = changes.size();
        CompletableFuture<?> saved = named.isPresent()
                ? lookUp(exchange, patienceMicros)
                        .thenComposeAsync(
                                table -> named.get()
                                        .save(
                                                table,
                                                changes,
                                                part -> way.plain().save(scope, part)),
                                site.loop)
                : (writer.isPresent()
                                ? writeOnce(
                                        exchange,
                                        way.sender(),
                                        patienceMicros,
                                        scope,
                                        writer.get(),
                                        number.orElseThrow() + 1,
                                        changes)
                                : writePlainly(exchange, way.plain(), patienceMicros, scope, changes))
                        .thenApply(outcome -> answer(exchange.name(), count, outcome, writer));
        // Stored, the changes can be far larger than the body, which gives a header's name once for all its values.
        long bytes = changes.stream()
                .mapToLong(change -> 2L * change.bytes() + CHANGE_OVERHEAD_BYTES)
                .sum();
        site.budget.addWork(account, bytes);
        exchange.onEnd(() -> {
            var unused = saved.whenComplete((all, failure) -> site.budget.addWork(account, -bytes));
        });
        exchange.reply(HttpResponseStatus.OK, saved);
    }

    private static Written answer(String table, int count, BodyWrite.Outcome outcome, Optional<WriterId> writer) {
        String renewed =
                writer.map(id -> id.after(outcome.reached()).toString()).orElse(null);
        List<Saved> changes = outcome.changes();
        return changes == null
                ? new Written(count, true, null, renewed)
                : new Written(
                        count,
                        null,
                        changes.stream().map(one -> Receipt.of(table, one)).toList(),
                        renewed);
    }

    /** Ends the writing with the exchange, and holds back a refusal until nothing can be saved behind the client's next write. */
    private WriteScope startScope(Exchange exchange, boolean numbered) {
        WriteScope scope = new WriteScope(site.context);
        exchange.onClientMayHaveLeft(scope::withdraw);
        exchange.onRefusal(refusal -> {
            BraidException why = scope.withdraw(refusal);
            exchange.when(scope.lapsed(), lapsed -> exchange.fail(why.isRetryable() && !numbered ? inDoubt(why) : why));
        });
        return scope;
    }

    private CompletableFuture<BodyWrite.Outcome> writePlainly(
            Exchange exchange,
            PlainSessions sessions,
            long patienceMicros,
            WriteScope scope,
            List<ChangeInput> changes) {
        return lookUp(exchange, patienceMicros)
                .thenComposeAsync(
                        table -> new BodyWrite(
                                        site.context, table, changes, (part, index) -> sessions.save(scope, part))
                                .save(),
                        site.loop);
    }

    /** Finds the table, and limits the time of the whole request. */
    private CompletableFuture<Feed> lookUp(Exchange exchange, long patienceMicros) {
        exchange.after(patienceMicros, () -> {
            throw new BraidException(ErrorCode.TIMED_OUT, "The write was not acknowledged in time.");
        });
        Map<String, Long> known = exchange.bearer().tables();
        return exchange.client()
                .call(new Describe(exchange.name(), true, known.getOrDefault(exchange.name(), 0L)))
                .thenApplyAsync(
                        found -> {
                            requireTable(found.feed());
                            known.put(exchange.name(), found.feed().identity());
                            return found.feed();
                        },
                        site.loop);
    }

    private CompletableFuture<BodyWrite.Outcome> writeOnce(
            Exchange exchange,
            BatchSender sender,
            long patienceMicros,
            WriteScope scope,
            WriterId writer,
            int number,
            List<ChangeInput> changes) {
        return AdminRoutes.describeTable(exchange)
                .thenComposeAsync(
                        described -> {
                            if (described.feed().identity() != writer.table()) {
                                throw Exchange.invalid("The writer was made for another table. Make one for each.");
                            }
                            return histories
                                    .recoveriesKnownTo(writer, described, exchange.client())
                                    .thenComposeAsync(
                                            recoveries -> new BodyWrite(
                                                            site.context,
                                                            described.feed(),
                                                            changes,
                                                            numbered(
                                                                    exchange,
                                                                    scope,
                                                                    sender,
                                                                    patienceMicros,
                                                                    writer,
                                                                    number,
                                                                    recoveries))
                                                    .save(),
                                            site.loop);
                        },
                        site.loop);
    }

    private BodyWrite.Sender numbered(
            Exchange exchange,
            WriteScope scope,
            BatchSender sender,
            long patienceMicros,
            WriterId writer,
            int number,
            int recoveries) {
        long first = (long) number * BodyWrite.PARTS;
        IntFunction<Numbers> numbers =
                index -> new Numbers(writer.session(), writer.since(), first + index, first - 1, recoveries);
        long deadline = site.loop.nowMicros() + patienceMicros;
        return new BodyWrite.Sender() {
            @Override
            public CompletableFuture<?> admit(Set<Integer> shards, ShardMap map) {
                return site.loop.nowMicros() > deadline
                        ? Futures.refused(
                                ErrorCode.TIMED_OUT, "Some partitions are still on their way to another shard.")
                        : histories.requireEarlierWrites(writer, shards, map, exchange.client());
            }

            @Override
            public CompletableFuture<Boolean> mayPrecede(ShardRange shard, ShardMap map) {
                return earlier.mayInclude(writer, first, shard, map);
            }

            @Override
            public CompletableFuture<Void> check(Part part, int index) {
                return WriteRoutes.check(exchange, part.toCheck(numbers.apply(index)), patienceMicros)
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(ofOneShard(
                                failure,
                                number - 1,
                                "This attempt saved nothing, but changes of an earlier one may be saved.")))
                        .thenRunAsync(() -> {}, site.loop);
            }

            @Override
            public CompletableFuture<Ack> save(Part part, int index) {
                Numbers place = numbers.apply(index).following(writer.reached().get(part.shard()));
                return sender.save(scope, part, place, deadline - site.loop.nowMicros())
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                                ofOneShard(failure, number - 1, "Some of this request's changes may be saved.")));
            }
        };
    }

    /** Ends with the client's wait, and so lets go of the request's changes. The call may go on, and must not hold them. */
    private static CompletableFuture<Void> check(Exchange exchange, CheckNumber question, long patienceMicros) {
        CompletableFuture<Void> verdict = new CompletableFuture<>();
        exchange.onClientMayHaveLeft(verdict::completeExceptionally);
        exchange.after(
                patienceMicros,
                () -> verdict.completeExceptionally(new BraidException(
                        ErrorCode.TIMED_OUT,
                        "Shard " + question.empty().shard() + " has not answered in time.",
                        1000)));
        var unused = exchange.client().call(question).whenComplete((checked, failure) -> {
            if (failure != null) {
                verdict.completeExceptionally(failure);
            } else if (checked.refusal() != null) {
                verdict.completeExceptionally(checked.refusal().toException());
            } else {
                verdict.complete(null);
            }
        });
        return verdict;
    }

    /** Each shard judges a writer's number alone, and speaks of the numbers of its batches. */
    private static Throwable ofOneShard(Throwable failure, int number, String outcome) {
        if (!(Futures.cause(failure) instanceof BraidException why) || why.isRetryable()) {
            return failure;
        }
        String reason = why.code() == ErrorCode.CONFLICT
                ? "Number " + number + " was used for other changes, or came after a higher one."
                : why.getMessage();
        return new BraidException(why.code(), reason + " " + outcome);
    }

    private static Authenticator.Way wayOf(Exchange exchange, Bytes body) {
        return body.length() > MemoryBudget.SMALL_BYTES
                ? exchange.bearer().bulk()
                : exchange.bearer().small();
    }

    private static void requireTable(Feed feed) {
        if (!feed.isTable()) {
            throw Exchange.invalid("'%s' is a feed, which can only be read. Write to one of its tables: %s."
                    .formatted(
                            feed.name(),
                            String.join(
                                    ", ",
                                    feed.tables().stream().map(Table::name).toList())));
        }
    }

    private void createWriter(Exchange exchange) {
        long session = site.loop.random().nextLong();
        exchange.reply(
                HttpResponseStatus.CREATED,
                exchange.inTime(AdminRoutes.describeTable(exchange)
                        .thenCompose(described -> exchange.client()
                                .call(new Locate(
                                        described.feed().id(), List.of(WriterId.WITNESS, View.WHOLE_FEED), Edge.LATEST))
                                .thenApply(now -> new NewWriter(
                                        idOf(session, described, now).toString())))));
    }

    private static WriterId idOf(long session, Described described, Located now) {
        if (now.recoveries() != described.recoveries()) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "A recovery has just been recorded. Try again.", 100);
        }
        return new WriterId(
                described.feed().identity(),
                session,
                now.stamp(),
                now.recoveries(),
                described.checksum(),
                now.leaderEpochs().get(0),
                Map.of());
    }

    private static BraidException inDoubt(BraidException why) {
        return new BraidException(
                why.code(),
                why.getMessage() + " Some of its changes may be saved. With a writer and a number, a retry is safe.",
                1000);
    }
}
