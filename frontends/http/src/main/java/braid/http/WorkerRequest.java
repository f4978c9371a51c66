package braid.http;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Reader;
import braid.client.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.HandOff;
import braid.model.Stamps;
import braid.protocol.GroupProtocol.Choice;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.JoinedAfter;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Purpose;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Synced;
import braid.protocol.GroupProtocol.Tenure;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One request of a group's member. The coordinator has all of the member's state, so each of its requests may go to
 * another node, and each is also its heartbeat.
 *
 * <p>A read starts at the checkpoints of all the worker's streams. So it also says that the worker is done with earlier
 * pages, and that is when streams go to other workers. A commit counts only under the epochs of its page.
 *
 * <p>A page does not wait to hear from every stream. The coordinator fails the request if one of them has a final error.
 */
final class WorkerRequest {
    /** A request that its client has given up may still be listening, and each of the two would wake the other. */
    private static final long LISTEN_AFTER_MICROS = 250_000;

    /** A loop's readers share one link, which breaks for all of them beyond 16,384 subscriptions. Others have one each. */
    private static final int MOST_STREAMS_ON_A_LOOP = 6_000;

    /** How long the group's checkpoints serve all of a page's streams that wait. Old ones can only make a stream wait longer. */
    private static final long REUSE_MICROS = 100_000;

    /** How long a last page may wait to learn that the group has all of its feed's streams. The catalog is given up after a second. */
    private static final long CONFIRM_MICROS = 3_000_000;

    /** An empty page that waits for the coordinator to catch up is held this long, or its worker would ask without a pause. */
    private static final long ASK_AGAIN_MICROS = 250_000;

    /** What a page has after its changes. */
    private record PageEnding(
            Commit commit,
            @JsonInclude(NON_NULL) @Nullable Boolean committed,
            boolean finished,
            @JsonInclude(NON_NULL) @Nullable String trimmedThrough,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> snapshotsComplete) {}

    record Joined(
            String worker, @JsonInclude(NON_NULL) @Nullable String trimmedThrough) {}

    private record Commit(String worker, List<Progress> streams) {}

    private record Committed(boolean committed, String worker) {}

    /** An epoch is text, since JavaScript would round it. */
    private record Progress(int stream, String epoch, String cursor) {}

    private final Site site;
    private final Exchange exchange;
    private final String group;
    private final WorkerId id;
    private final int recoveriesAtStart;

    /** Completes when the worker has gained a stream during its page, or must give one up. */
    private final CompletableFuture<Boolean> news = new CompletableFuture<>();

    /** Until then the group cannot have given the worker's streams away for its silence. */
    private long leaseEnd = Long.MIN_VALUE;

    private boolean hasParked;

    /** How the commit that came with this read has fared, if there was one. */
    private @Nullable Committed carried;

    WorkerRequest(Site site, Exchange exchange, String group, WorkerId id) {
        this.site = site;
        this.exchange = exchange;
        this.group = group;
        this.id = id;
        this.recoveriesAtStart = site.context.recoveries();
    }

    static CompletableFuture<Joined> join(
            Exchange exchange,
            long number,
            Described described,
            Optional<String> name,
            int sessionMillis,
            long minEpoch,
            @Nullable Located start) {
        String group = exchange.name();
        Member member = new Member(
                number,
                name.orElse("http-" + new WorkerId(number, JoinedAfter.UNKNOWN)),
                Choice.AUTOMATIC,
                sessionMillis);
        return exchange.groups()
                .change(
                        group,
                        ticket -> new Join(
                                group, described.feed().id(), Kind.CHECKPOINTS, member, start, ticket, minEpoch))
                .thenApply(joined -> {
                    joined.trimmedThrough().ifPresent(exchange::tellOfTrim);
                    return new JoinedAfter(described.recoveries(), described.checksum(), joined.logEnd());
                })
                .thenApply(joined -> new Joined(new WorkerId(number, joined).toString(), exchange.trimmedThrough()));
    }

    CompletableFuture<?> leave() {
        return sync(Purpose.LEAVE, List.of()).thenApply(left -> Map.of("left", true));
    }

    CompletableFuture<?> commit(Body body) {
        return sync(Purpose.COMMIT, reportsIn(body)).thenApply(synced -> {
            if (!synced.committed()) {
                throw new BraidException(
                        ErrorCode.FENCED, "The worker has lost a stream of this page, whose checkpoint did not move.");
            }
            return new Committed(true, id.after(synced.logEnd()).toString());
        });
    }

    void read(Query query) {
        read(query, sync(Purpose.READ, List.of()));
    }

    /**
     * Commits a page and reads the next, with one write to the group. A stream that the worker has lost does not fail the request,
     * since the first try of a repeated one may have let that stream go.
     */
    void commitAndRead(Body commit, Query query) {
        read(query, sync(Purpose.READ, reportsIn(commit)).thenApply(synced -> {
            carried =
                    new Committed(synced.committed(), id.after(synced.logEnd()).toString());
            return synced;
        }));
    }

    private static List<Report> reportsIn(Body commit) {
        return commit.objects("streams", "stream", "epoch", "cursor").stream()
                .map(each -> report(
                        each.number("stream"),
                        parseEpoch(each.text("epoch")),
                        Tenure.HELD,
                        Cursor.parse(each.text("cursor"))))
                .toList();
    }

    private void read(Query query, CompletableFuture<Synced> asked) {
        exchange.when(asked, synced -> {
            synced.trimmedThrough().ifPresent(exchange::tellOfTrim);
            List<Report> revoked = reports(synced, Grant::revoked, Tenure.RELEASED);
            if (exchange.hasEnded()) {
                return; // The client may be at work on the answer to a later request.
            } else if (!revoked.isEmpty() && !exchange.isHead()) {
                read(query, sync(Purpose.READ, revoked));
            } else if (synced.grants().isEmpty()) {
                awaitStreams(query, synced);
            } else {
                open(query, synced);
            }
        });
    }

    private void open(Query query, Synced synced) {
        List<Cursor> checkpoints = synced.grants().stream().map(Grant::start).toList();
        if (site.streamsOfWorkers + checkpoints.size() > MOST_STREAMS_ON_A_LOOP) {
            throw new BraidException(
                    ErrorCode.OVERLOADED,
                    "This node's workers are reading too many streams. Try later, or another node.",
                    1000);
        }
        site.streamsOfWorkers += checkpoints.size();
        exchange.onEnd(() -> site.streamsOfWorkers -= checkpoints.size());
        listen(synced, () -> news.complete(true));
        // A reader until now does not open with a silent stream. The page waits for that only once the others have
        // nothing.
        Set<Integer> leftOut = query.untilNow() ? Set.copyOf(synced.silent()) : Set.of();
        List<Cursor> answering = checkpoints.stream()
                .filter(at -> !leftOut.contains(at.stream()))
                .toList();
        readFrom(answering.isEmpty() ? checkpoints : answering, query, synced);
    }

    private void readFrom(List<Cursor> streams, Query query, Synced synced) {
        Holding holding = new Holding(query, synced);
        exchange.when(readerAt(streams, query, synced), reader -> {
            reader.reader().leaveOut(synced.skips());
            ResponsePump readout = new ResponsePump(site, exchange, query, reader, holding);
            readout.start();
            exchange.when(news, heard -> readout.end(false));
        });
    }

    private CompletableFuture<OpenReader> readerAt(List<Cursor> streams, Query query, Synced synced) {
        OpenReader kept = query.untilNow() ? null : site.keptReaders.resume(keyOf(query), streams, synced);
        site.keptReaders.shrinkTo(MOST_STREAMS_ON_A_LOOP - site.streamsOfWorkers);
        return kept != null
                ? CompletableFuture.completedFuture(kept)
                : exchange.client()
                        .openReader(query.readOptions(Start.after(streams), site))
                        .thenApply(OpenReader::of);
    }

    private KeptReaders.Key keyOf(Query query) {
        return new KeptReaders.Key(exchange.client(), group, query.feed(), id.member());
    }

    private void awaitStreams(Query query, Synced synced) {
        Exchange.Next<Boolean> end =
                finished -> new Holding(query, synced).end(Answer.in(query, exchange), List.of(), finished);
        boolean finished = query.untilNow() && !synced.moreToCome();
        exchange.after(finished ? 0 : query.patienceMicros(), () -> end.take(finished));
        listen(synced, () -> end.take(false));
    }

    /** Keeps the worker in its group while its page waits, and says when it has gained a stream or must give one up. */
    private void listen(Synced known, Exchange.Step onNews) {
        List<Report> held = reports(known, grant -> true, Tenure.HELD);
        exchange.after(
                LISTEN_AFTER_MICROS,
                () -> exchange.when(park(held), now -> {
                    if (epochs(now).equals(epochs(known))
                            && now.grants().stream().noneMatch(Grant::revoked)) {
                        listen(known, onNews);
                    } else {
                        onNews.run();
                    }
                }));
    }

    private CompletableFuture<Synced> park(List<Report> held) {
        hasParked = true;
        return sync(Purpose.LISTEN, held);
    }

    /** It names no revision, since a worker asks before each page. */
    private CompletableFuture<Synced> sync(Purpose purpose, List<Report> reports) {
        return sync(purpose, 0, reports);
    }

    private CompletableFuture<Synced> sync(Purpose purpose, int streams, List<Report> reports) {
        BraidClient client = exchange.client();
        int recoveries = purpose == Purpose.LEAVE ? 0 : recoveriesAtStart; // Few programs look at the answer to that.
        long sentAt = site.loop.nowMicros();
        return client.call(new Sync(group, id.member(), purpose, 0, streams, reports, id.joined(), recoveries))
                .exceptionallyCompose(this::refuse)
                .thenApply(synced -> {
                    leaseEnd = Math.max(leaseEnd, sentAt + synced.sessionMillis() * 1000L);
                    return synced;
                });
    }

    /** The sender of a request from before a recovery may have crashed since. Only by asking again does it count as told of the loss. */
    private CompletableFuture<Synced> refuse(Throwable failure) {
        return Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE) && site.context.recoveries() != recoveriesAtStart
                ? Futures.refused(
                        ErrorCode.UNAVAILABLE,
                        "A restore or a forced recovery has overtaken this request. Send it again.")
                : CompletableFuture.failedFuture(failure);
    }

    /** Gives a number of streams that covers every write acknowledged before the call, or fails if this node cannot be sure of one. */
    private CompletableFuture<Integer> streamsOf(String feed) {
        BraidClient client = exchange.client();
        // Without the catalog's word, the shards must vouch: they refuse to locate a feed's end by an outdated layout.
        return client.call(new Describe(feed))
                .thenCompose(known -> known.atRest()
                        ? CompletableFuture.completedFuture(known)
                        : client.call(new Locate(
                                        known.feed().id(),
                                        IntStream.range(0, known.feed().homes().size())
                                                .boxed()
                                                .toList(),
                                        Edge.LATEST))
                                .thenCompose(located -> client.call(
                                        new Describe(feed, false, known.feed().identity()))))
                .thenApply(current -> current.feed().homes().size());
    }

    private static Map<Integer, Long> epochs(Synced synced) {
        return synced.grants().stream().collect(Collectors.toMap(Grant::stream, Grant::epoch));
    }

    private static List<Report> reports(Synced synced, Predicate<Grant> which, Tenure tenure) {
        return synced.grants().stream()
                .filter(which)
                .map(grant -> report(grant.stream(), grant.epoch(), tenure, grant.start()))
                .toList();
    }

    private static Report report(int stream, long epoch, Tenure tenure, Cursor done) {
        return new Report(stream, epoch, tenure, done, null, Stamps.NONE);
    }

    static long parseEpoch(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw Exchange.invalid("Not an epoch. Send it as a page's \"commit\" has it: a number in a string.");
        }
    }

    /** The streams that the worker had when its read began. */
    private final class Holding implements ResponsePump.Group {
        private final Query query;
        private final Synced synced;
        private @Nullable CompletableFuture<List<Cursor>> checkpoints;
        private long askedAt;
        private boolean coordinatorIsBehind;

        Holding(Query query, Synced synced) {
            this.query = query;
            this.synced = synced;
        }

        @Override
        public CompletableFuture<List<Integer>> waitingFor(HandOff handOff) {
            if (checkpoints == null || (checkpoints.isDone() && site.loop.nowMicros() - askedAt > REUSE_MICROS)) {
                checkpoints = exchange.client().groups().forWorkers().checkpoints(group, query.feed(), null);
                askedAt = site.loop.nowMicros();
            }
            return ReadRoutes.waitingFor(checkpoints, handOff);
        }

        /** After a recovery, the coordinator must have checked all streams before the worker gets a newer change of any. */
        @Override
        public boolean mayTake(Batch batch) {
            coordinatorIsBehind = batch.page().lineage().recoveries() > synced.recoveries();
            return !coordinatorIsBehind && site.loop.nowMicros() < leaseEnd;
        }

        @Override
        public List<Integer> silentStreams() {
            return synced.silent();
        }

        @Override
        public boolean keep(Reader reader, Collection<ReadPosition> places) {
            if (!query.untilNow()) {
                site.keptReaders.keep(keyOf(query), reader, places, synced);
            }
            return !query.untilNow();
        }

        @Override
        public OldestFirst orderOf(OpenReader reader, Collection<ReadPosition> places) {
            BitSet stuck = site.stuckStreams.of(id.member());
            synced.silent().forEach(stuck::set);
            var patience = new OldestFirst.Patience(
                    site.stuckStreams.takePatienceMicros(id.member()),
                    stuck,
                    (streams, stamp) -> site.stuckStreams.add(id.member(), streams, stamp, this::openProbe));
            return new OldestFirst(site.loop, exchange, patience, reader, places, query.limit());
        }

        private CompletableFuture<Reader> openProbe(Cursor after) {
            return exchange.client().openReader(query.readOptions(Start.after(List.of(after)), site));
        }

        @Override
        public void end(Answer answer, Collection<ReadPosition> places, boolean finished) throws IOException {
            if (finished
                    && answer.changes() == 0
                    && places.size() < synced.grants().size()) {
                readFrom(synced.grants().stream().map(Grant::start).toList(), query, synced);
            } else if (finished && places.size() == synced.grants().size() && !synced.moreToCome()) {
                exchange.when(Futures.within(site.loop, CONFIRM_MICROS, groupHasAllStreams(), false), hasAll -> {
                    coordinatorIsBehind = !hasAll;
                    sendSoon(answer, places, hasAll);
                });
            } else {
                sendSoon(answer, places, false);
            }
        }

        /** A coordinator that is cut from the catalog lacks the streams of a later resize. It is told to look for them. */
        private CompletableFuture<Boolean> groupHasAllStreams() {
            return streamsOf(query.feed())
                    .thenCompose(streams -> streams <= synced.streams()
                            ? CompletableFuture.completedFuture(true)
                            : sync(Purpose.COMMIT, streams, List.of()).thenApply(told -> false));
        }

        private void sendSoon(Answer answer, Collection<ReadPosition> places, boolean finished) throws IOException {
            if (coordinatorIsBehind && answer.changes() == 0) {
                exchange.after(ASK_AGAIN_MICROS, () -> send(answer, places, finished));
            } else {
                send(answer, places, finished);
            }
        }

        private void send(Answer answer, Collection<ReadPosition> places, boolean finished) throws IOException {
            if (exchange.hasEnded()) {
                return;
            }
            if (hasParked) {
                // The coordinator counts silence from the start of the last request, and the worker counts on a whole
                // session.
                var unused = sync(Purpose.LISTEN, List.of());
            }
            Map<Integer, Long> epochs = epochs(synced);
            List<Progress> streams = places.stream()
                    .map(ReadPosition::cursor)
                    .map(at -> new Progress(at.stream(), String.valueOf(epochs.get(at.stream())), at.toString()))
                    .toList();
            List<Integer> atMarks = places.stream()
                    .filter(ReadPosition::endsSnapshot)
                    .map(place -> place.cursor().stream())
                    .toList();
            ((Answer.Page) answer)
                    .endWith(new PageEnding(
                            new Commit(carried == null ? id.toString() : carried.worker, streams),
                            carried == null ? null : carried.committed,
                            finished,
                            exchange.trimmedThrough(),
                            atMarks));
        }
    }
}
