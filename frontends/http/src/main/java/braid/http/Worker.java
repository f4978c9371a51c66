package braid.http;

import braid.client.Start;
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
import braid.protocol.ReadProtocol.Described;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One request of a group's member. The coordinator has all of the member's state, so each of its requests may go to
 * another node, and each is also its heartbeat.
 *
 * <p>A read starts at the checkpoints of all the worker's streams. So it also says that the worker is done with earlier
 * pages, and that is when streams go to other workers. A commit counts only under the epochs of its page.
 */
final class Worker {
    /** A request that its client has given up may still be listening, and each of the two would wake the other. */
    private static final long LISTEN_AFTER_MICROS = 250_000;

    /** A loop's readers share one link, which breaks for all of them beyond 16,384 subscriptions. Others have one each. */
    private static final int MOST_STREAMS_ON_A_LOOP = 6_000;

    /** How long the group's checkpoints serve all of a page's streams that wait. Old ones can only make a stream wait longer. */
    private static final long REUSE_MICROS = 100_000;

    /** What a page has after its changes. */
    private record PageEnding(Commit commit, boolean finished) {}

    private record Commit(String worker, List<Progress> streams) {}

    /** An epoch is text, since JavaScript would round it. */
    private record Progress(int stream, String epoch, String cursor) {}

    private final Exchange exchange;
    private final String group;
    private final WorkerId id;

    Worker(Exchange exchange, String group, WorkerId id) {
        this.exchange = exchange;
        this.group = group;
        this.id = id;
    }

    static CompletableFuture<Map<String, String>> join(
            Exchange exchange, long number, Described described, Optional<String> name, int sessionMillis) {
        String group = exchange.name();
        Member member = new Member(
                number,
                name.orElse("http-" + new WorkerId(number, JoinedAfter.UNKNOWN)),
                Choice.AUTOMATIC,
                sessionMillis);
        return exchange.groups()
                .change(group, ticket -> new Join(group, described.feed().id(), Kind.CHECKPOINTS, member, null, ticket))
                .thenApply(joined -> new JoinedAfter(described.recoveries(), described.checksum(), joined.logEnd()))
                .thenApply(joined -> Map.of("worker", new WorkerId(number, joined).toString()));
    }

    CompletableFuture<?> leave() {
        return sync(Purpose.LEAVE, List.of()).thenApply(left -> Map.of("left", true));
    }

    CompletableFuture<?> commit(Body body) {
        List<Report> reports = body.objects("streams", "stream", "epoch", "cursor").stream()
                .map(each -> report(
                        each.number("stream"),
                        parseEpoch(each.text("epoch")),
                        Tenure.HELD,
                        Cursor.parse(each.text("cursor"))))
                .toList();
        return sync(Purpose.COMMIT, reports).thenApply(synced -> {
            if (!synced.committed()) {
                throw new BraidException(
                        ErrorCode.FENCED, "The worker has lost a stream of this page, whose checkpoint did not move.");
            }
            return Map.of("committed", true);
        });
    }

    void read(Site site, Query query) {
        read(site, query, List.of());
    }

    private void read(Site site, Query query, List<Report> released) {
        exchange.when(sync(Purpose.COMMIT, released), synced -> {
            List<Report> revoked = reports(synced, Grant::revoked, Tenure.RELEASED);
            if (exchange.hasEnded()) {
                return; // The client may be at work on the answer to a later request.
            } else if (!revoked.isEmpty() && !exchange.isHead()) {
                read(site, query, revoked);
            } else if (synced.grants().isEmpty()) {
                awaitStreams(site, query, synced);
            } else {
                open(site, query, synced);
            }
        });
    }

    private void open(Site site, Query query, Synced synced) {
        List<Cursor> checkpoints = synced.grants().stream().map(Grant::start).toList();
        if (site.streamsOfWorkers + checkpoints.size() > MOST_STREAMS_ON_A_LOOP) {
            throw new BraidException(
                    ErrorCode.OVERLOADED,
                    "This node's workers are reading too many streams. Try later, or another node.",
                    1000);
        }
        site.streamsOfWorkers += checkpoints.size();
        exchange.onEnd(() -> site.streamsOfWorkers -= checkpoints.size());
        Holding holding = new Holding(site, query, synced);
        var chosen = site.backlogs.take(id.member())
                ? new Hindmost(site, exchange, query, holding, checkpoints).choose()
                : CompletableFuture.completedFuture(checkpoints);
        var opened = chosen.thenCompose(streams -> {
            if (streams.size() < checkpoints.size()) {
                site.backlogs.note(id.member());
            }
            return exchange.client().openReader(query.readOptions(Start.after(streams), site));
        });
        exchange.when(opened, reader -> {
            Readout readout = new Readout(site, exchange, query, reader, holding);
            readout.start();
            listen(synced, () -> readout.end(false));
        });
    }

    private void awaitStreams(Site site, Query query, Synced synced) {
        Exchange.Next<Boolean> end =
                finished -> new Holding(site, query, synced).end(Answer.in(query, exchange), List.of(), finished);
        boolean finished = query.untilNow() && !synced.moreToCome();
        exchange.after(finished ? 0 : query.patienceMicros(), () -> end.take(finished));
        listen(synced, () -> end.take(false));
    }

    /** Keeps the worker in its group while its page waits, and says when it has gained a stream or must give one up. */
    private void listen(Synced known, Exchange.Step onNews) {
        List<Report> held = reports(known, grant -> true, Tenure.HELD);
        exchange.after(
                LISTEN_AFTER_MICROS,
                () -> exchange.when(sync(Purpose.LISTEN, held), now -> {
                    if (epochs(now).equals(epochs(known))
                            && now.grants().stream().noneMatch(Grant::revoked)) {
                        listen(known, onNews);
                    } else {
                        onNews.run();
                    }
                }));
    }

    /** It names no revision, since a worker asks before each page. */
    private CompletableFuture<Synced> sync(Purpose purpose, List<Report> reports) {
        return exchange.client().call(new Sync(group, id.member(), purpose, 0, 0, reports, id.joined()));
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

    private static long parseEpoch(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw Exchange.invalid("Not an epoch. Send a page's \"commit\" as it is.");
        }
    }

    /** The streams that the worker had when its read began. */
    private final class Holding implements Readout.Group {
        private final Site site;
        private final Query query;
        private final Synced synced;
        private @Nullable CompletableFuture<List<Cursor>> checkpoints;
        private long askedAt;

        Holding(Site site, Query query, Synced synced) {
            this.site = site;
            this.query = query;
            this.synced = synced;
        }

        @Override
        public CompletableFuture<List<Integer>> waitingFor(HandOff handOff) {
            if (checkpoints == null || (checkpoints.isDone() && site.loop.nowMicros() - askedAt > REUSE_MICROS)) {
                checkpoints = exchange.client().groups().checkpoints(group, query.feed(), null);
                askedAt = site.loop.nowMicros();
            }
            return ReadRoutes.waitingFor(checkpoints, handOff);
        }

        @Override
        public void onFull() {
            site.backlogs.note(id.member());
        }

        @Override
        public void end(Answer answer, Collection<Place> places, boolean finished) throws IOException {
            Map<Integer, Long> epochs = epochs(synced);
            List<Progress> streams = places.stream()
                    .map(Place::cursor)
                    .map(at -> new Progress(at.stream(), String.valueOf(epochs.get(at.stream())), at.toString()))
                    .toList();
            ((Answer.Page) answer)
                    .endWith(new PageEnding(
                            new Commit(id.toString(), streams),
                            finished && places.size() == epochs.size() && !synced.moreToCome()));
        }
    }
}
