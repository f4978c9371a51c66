package braid.client;

import static braid.client.Refusals.assertRefused;
import static braid.client.ScriptedCluster.CHANGES;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.HandOff;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.protocol.ReadProtocol.Await;
import braid.protocol.ReadProtocol.Credit;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.ReadProtocol.Ended;
import braid.protocol.ReadProtocol.FindRelays;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import braid.protocol.ReadProtocol.Relay;
import braid.protocol.ReadProtocol.Relays;
import braid.protocol.ReadProtocol.Subscribe;
import braid.protocol.ReadProtocol.Unsubscribe;
import braid.testing.World;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReaderTest {
    private static final long LATEST = 50;

    /** A subscription as its node sees it. */
    private static final class OutgoingSubscription {
        final String node;
        final Link link;
        final Subscribe request;
        Position position;
        int credit;
        int creditMessages;

        OutgoingSubscription(String node, Link link, Subscribe request) {
            this.node = node;
            this.link = link;
            this.request = request;
            this.position = request.after();
            this.credit = request.creditBytes();
        }

        void send(Page page) {
            position = page.to();
            credit -= page.weight();
            link.send(new Deliver(request.id(), page, Dates.NONE.shifts()));
        }

        void end(ErrorCode code) {
            link.send(new Ended(request.id(), Failure.of(new BraidException(code, "Ended by " + node + "."))));
        }
    }

    private final List<OutgoingSubscription> outgoingSubscriptions = new ArrayList<>();
    private final ScriptedCluster cluster = new ScriptedCluster(this::script);
    private final World world = cluster.world;
    private final BraidClient client = cluster.client().build();
    private long earliest;

    @Test
    void aTrimJustAfterTheEarliestPointWasFoundMovesTheStartOfAllStreams() {
        CompletableFuture<Reader> opening =
                client.openReader(ReadOptions.feed("changes").streams(0, 1));
        world.runUntil(() -> outgoingSubscriptions.size() == 2);
        earliest = 7;
        outgoingSubscriptions.get(0).send(page(Position.START, 3, "before the trim"));
        outgoingSubscriptions.get(1).end(ErrorCode.CURSOR_EXPIRED);
        world.runUntil(() -> outgoingSubscriptions.size() == 4);
        outgoingSubscriptions.get(2).send(page(Position.passed(7), 8, "a"));
        outgoingSubscriptions.get(3).send(page(Position.passed(7), 8, "b"));

        Reader reader = world.await(opening);
        assertThat(reader.start()).extracting(Cursor::position).containsExactly(Position.passed(7), Position.passed(7));
        assertThat(next(reader)).extracting(Change::keyText).containsExactly("a");
        assertThat(next(reader)).extracting(Change::keyText).containsExactly("b");
    }

    @Test
    void anExpiredCursorBesideAStreamThatStartsAtEarliestIsStillAnError() {
        Start start = Start.after(new Cursor(CHANGES.identity(), 0, Position.START, 0));
        CompletableFuture<Reader> opening =
                client.openReader(ReadOptions.feed("changes").streams(0, 1).from(start.orElse(Start.earliest())));
        for (int attempt = 0; attempt < 2; attempt++) {
            world.runUntil(() -> outgoingSubscriptions.size() == 2);
            outgoingSubscriptions.get(0).end(ErrorCode.CURSOR_EXPIRED);
            outgoingSubscriptions.clear();
        }

        assertRefused(ErrorCode.CURSOR_EXPIRED, "Ended by", () -> next(world.await(opening)));
    }

    @Test
    void aReaderOfTheWholeFeedRefusesTheCursorOfOneStream() {
        Start start = Start.after(new Cursor(CHANGES.identity(), 1, Position.START, 0));

        assertRefused(
                ErrorCode.CURSOR_FOREIGN,
                "stream 1",
                () -> open(ReadOptions.feed("changes").wholeFeed().from(start)));
    }

    @Test
    void everyChangeHasACursorThatResumesInsideItsPage() {
        Page page = page(Position.START, 1, "a", "b", "c");
        Reader first = open(ReadOptions.feed("changes"));
        last().send(page);
        List<Change> changes = next(first).changes();
        assertThat(changes).extracting(Change::keyText).containsExactly("a", "b", "c");

        Reader second =
                open(ReadOptions.feed("changes").from(Start.after(changes.get(0).cursor())));
        last().send(page);
        assertThat(next(second)).extracting(Change::keyText).containsExactly("b", "c");
    }

    @Test
    void anEmptyBatchSaysHowFarTheStreamIsComplete() {
        Reader reader = open(ReadOptions.feed("changes").streams(1));
        last().send(page(Position.START, 9));
        Batch batch = next(reader);

        assertThat(batch.isEmpty()).isTrue();
        assertThat(batch.completeStamp()).isEqualTo(9);
        assertThat(batch.cursor()).isEqualTo(new Cursor(CHANGES.identity(), 1, Position.endOf(9), 0));
    }

    @Test
    void scanningAllocatesNothingForEachChange() {
        Reader reader = open(ReadOptions.feed("changes"));
        last().send(page(
                Position.START,
                1,
                IntStream.range(0, 20_000).mapToObj(i -> "key" + i).toArray(String[]::new)));
        Batch batch = next(reader);
        batch.scan();
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        long sum = 0;
        for (Scan scan = batch.scan(); scan.next(); ) {
            sum += scan.sequence() + scan.table().id() + scan.bytes().keyLength();
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20_000);
        assertThat(sum).isGreaterThan(20_000L * 10_000);
    }

    @Test
    void allStreamsMoveToAnotherNodeAtOnceWhenTheirsIsKilledAndComeBackLater() {
        Reader reader = open(ReadOptions.feed("changes").streams(0, 1));
        assertThat(outgoingSubscriptions).extracting(outgoing -> outgoing.node).containsExactly("b", "b");
        last().send(page(Position.START, 1, "a"));
        Position reached = next(reader).cursor().position();

        world.host("b").kill();
        world.runFor(Duration.ofMillis(10));
        assertThat(outgoingSubscriptions).extracting(outgoing -> outgoing.node).containsExactly("b", "b", "c", "c");
        assertThat(last().request.after()).isEqualTo(reached);

        cluster.restart("b");
        world.runFor(Duration.ofSeconds(15));
        assertThat(outgoingSubscriptions)
                .extracting(outgoing -> outgoing.node)
                .containsExactly("b", "b", "c", "c", "b", "b");
    }

    @Test
    void aPausedNodeIsLeftWithinASecond() {
        open(ReadOptions.feed("changes"));
        world.host("b").pause();
        world.runFor(Duration.ofSeconds(1));

        assertThat(last().node).isEqualTo("c");
    }

    @Test
    void aPausedSecondChoiceCostsLittle() {
        BraidClient ofOneNode = cluster.client().servers("b:1").build();
        world.await(ofOneNode.openReader(ReadOptions.feed("changes")));
        world.runFor(Duration.ofMillis(50));
        world.host("c").pause();
        last().end(ErrorCode.UNAVAILABLE);
        world.runFor(Duration.ofMillis(400));

        assertThat(last().node).isEqualTo("a");
    }

    @Test
    void nodesThatAllRefuseAreNotStormed() {
        open(ReadOptions.feed("changes"));
        for (int i = 0; i < 5000; i++) {
            last().end(ErrorCode.UNAVAILABLE);
            world.runFor(1000);
        }
        assertThat(outgoingSubscriptions).hasSizeBetween(20, 60);
    }

    @Test
    void aPinnedReaderStaysOnItsNodes() {
        open(ReadOptions.feed("changes").via("a:1"));
        last().end(ErrorCode.UNAVAILABLE);
        world.runFor(Duration.ofSeconds(1));

        assertThat(outgoingSubscriptions).extracting(outgoing -> outgoing.node).containsExactly("a", "a");
    }

    @Test
    void aFinalRefusalComesAfterWhatWasDelivered() {
        Reader reader = open(ReadOptions.feed("changes"));
        last().send(page(Position.START, 1, "a"));
        last().end(ErrorCode.CURSOR_EXPIRED);
        world.runFor(Duration.ofSeconds(1));

        assertThat(reader.poll()).hasSize(1);
        assertRefused(ErrorCode.CURSOR_EXPIRED, "Ended by b", reader::poll);
        assertThat(outgoingSubscriptions).hasSize(1);
    }

    @Test
    void anotherClusterAtSomeOfTheAddressesIsPassedOver() {
        Reader reader = open(ReadOptions.feed("changes"));
        world.network().isolate("c");
        cluster.id++;
        List.of("a", "b").forEach(cluster::restart);
        world.runFor(Duration.ofSeconds(10));
        assertThat(reader.poll()).as("while the third may be only cut off").isNull();

        world.runFor(Duration.ofMinutes(1));
        assertRefused(ErrorCode.WRONG_CLUSTER, "made anew", reader::poll);
    }

    @Test
    void aClusterMadeAnewStopsTheReader() {
        Reader reader = open(ReadOptions.feed("changes"));
        cluster.id++;
        List.of("a", "b", "c").forEach(cluster::restart);
        world.runFor(Duration.ofSeconds(3));

        assertRefused(ErrorCode.WRONG_CLUSTER, "made anew", reader::poll);
    }

    @Test
    void aGapBetweenPagesIsNeverDelivered() {
        Reader reader = open(ReadOptions.feed("changes"));
        last().send(page(Position.endOf(5), 6, "after the gap"));
        world.runFor(Duration.ofMillis(50));

        assertRefused(ErrorCode.INTERNAL, "skipped", reader::poll);
    }

    @Test
    void creditIsBoundedAndReturnsInLargeStepsAsPagesAreTaken() {
        Reader reader = open(ReadOptions.feed("changes").streams(0, 1).bufferBytes(100_000));
        assertThat(outgoingSubscriptions.get(0).credit + outgoingSubscriptions.get(1).credit)
                .isEqualTo(100_000);
        int pages = 0;
        for (OutgoingSubscription outgoing = last(); outgoing.credit > 0; pages++) {
            outgoing.send(page(outgoing.position, pages + 1, "key"));
        }
        world.runFor(Duration.ofSeconds(1));
        assertThat(last().creditMessages).isZero();

        for (int i = 0; i < pages; i++) {
            next(reader);
            world.runFor(2000);
        }
        assertThat(last().creditMessages).isBetween(1, 2);
        assertThat(last().credit).isBetween(24_000, 50_000);
    }

    @Test
    void aQuietStreamWaitsForOnePageOfABacklogAndABusyOneGetsHalfOfTheBytes() {
        Reader reader = open(ReadOptions.feed("changes").streams(0, 1));
        OutgoingSubscription hot = outgoingSubscriptions.get(0);
        OutgoingSubscription quiet = outgoingSubscriptions.get(1);
        String key = "k".repeat(1_000);
        for (int stamp = 1; stamp <= 200; stamp++) {
            if (stamp <= 10) {
                hot.send(page(hot.position, stamp, Collections.nCopies(50, key).toArray(String[]::new)));
            }
            quiet.send(page(quiet.position, stamp, key));
        }
        world.runFor(Duration.ofSeconds(1));

        int[] changes = new int[2];
        while (changes[1] < 200) {
            Batch batch = next(reader);
            changes[batch.stream()] += batch.changes().size();
            assertThat(changes[0] - changes[1]).isBetween(-5, 55);
        }
    }

    @Test
    void aHandOffHoldsOnlyItsStreamUntilItIsPassed() {
        Reader reader = open(ReadOptions.feed("changes").streams(0, 1));
        HandOff handOff = sendHandOff(reader);
        last().send(page(Position.passed(7), 8, "later"));
        Batch arrival = next(reader);
        assertThat(arrival.handOff()).isEqualTo(handOff);
        assertThat(arrival.cursor().position()).isEqualTo(Position.endOf(7));

        outgoingSubscriptions.get(0).send(page(Position.START, 9, "other"));
        assertThat(next(reader).stream()).isZero();
        assertThat(reader.poll()).isNull();

        reader.pass(1);
        assertThat(next(reader).cursor().position()).isEqualTo(Position.passed(7));
        assertThat(next(reader)).extracting(Change::keyText).containsExactly("later");
        assertRefused(ErrorCode.INVALID_ARGUMENT, "not at a hand-off", () -> reader.pass(1));
    }

    @Test
    void ignoringAHandOffIsAnErrorRatherThanASilentStall() {
        Reader reader = open(ReadOptions.feed("changes").streams(1));
        sendHandOff(reader);
        next(reader);

        assertRefused(ErrorCode.CONFLICT, "hand-off", reader::poll);
    }

    @Test
    void untilNowFinishesWhenEveryStreamIsCompleteAndTaken() {
        Reader reader = open(ReadOptions.feed("changes").streams(0, 1).untilNow());
        outgoingSubscriptions.get(0).send(page(Position.START, LATEST, "a"));
        outgoingSubscriptions.get(1).send(page(Position.START, LATEST - 1, "b"));
        next(reader);
        next(reader);
        assertThat(reader.isFinished()).isFalse();

        outgoingSubscriptions.get(1).send(page(Position.endOf(LATEST - 1), LATEST, "c"));
        world.runFor(Duration.ofMillis(50));
        assertThat(reader.isFinished()).isFalse();
        next(reader);
        assertThat(reader.isFinished()).isTrue();
    }

    @Test
    void optionsThatDoNotFitTheFeedAreRefused() {
        Cursor ofStream0 = new Cursor(CHANGES.identity(), 0, Position.START, 0);
        Start resume = Start.after(ofStream0);

        assertRefused(
                ErrorCode.CURSOR_FOREIGN,
                "another feed",
                () -> open(ReadOptions.feed("orders").from(resume)));
        Start inAbsentStream = Start.after(new Cursor(CHANGES.identity(), 7, Position.START, 0));
        assertRefused(
                ErrorCode.CURSOR_FOREIGN,
                "another feed",
                () -> open(ReadOptions.feed("orders").from(inAbsentStream)));
        assertRefused(
                ErrorCode.CURSOR_FOREIGN,
                "stream 0",
                () -> open(ReadOptions.feed("changes").streams(1).from(resume)));
        assertRefused(
                ErrorCode.INVALID_ARGUMENT,
                "no cursor",
                () -> open(ReadOptions.feed("changes").streams(0, 1).from(resume)));
        assertRefused(
                ErrorCode.NOT_FOUND,
                "0 to 1",
                () -> open(ReadOptions.feed("changes").streams(2)));
        assertRefused(
                ErrorCode.NOT_FOUND,
                "0 to 63",
                () -> open(ReadOptions.feed("orders").partition(64)));
        assertRefused(
                ErrorCode.NOT_FOUND,
                "from its table",
                () -> open(ReadOptions.feed("changes").partition(0)));
        assertThat(outgoingSubscriptions).isEmpty();
    }

    private void script(String node, Dispatcher dispatcher) {
        dispatcher.serve(
                FindRelays.class,
                (link, find) ->
                        completedFuture(new Relays(List.of(new Relay(find.streams(), List.of("b:1", "c:1", "a:1"))))));
        dispatcher.serve(
                Locate.class,
                (link, locate) -> locate.streams().stream()
                                .anyMatch(stream -> stream
                                        >= (locate.feed() == ScriptedCluster.ORDERS.id()
                                                        ? ScriptedCluster.ORDERS
                                                        : ScriptedCluster.CHANGES)
                                                .streams())
                        ? Futures.refused(ErrorCode.NOT_FOUND, "The feed has no such stream.")
                        : completedFuture(new Located(
                                switch (locate.edge()) {
                                    case EARLIEST -> earliest;
                                    case LATEST, SNAPSHOT, TIME, AGE -> LATEST;
                                },
                                0)));
        dispatcher.on(
                Subscribe.class,
                (link, subscribe) -> outgoingSubscriptions.add(new OutgoingSubscription(node, link, subscribe)));
        dispatcher.on(
                Credit.class,
                (link, credit) -> outgoingSubscriptions.stream()
                        .filter(outgoing -> outgoing.request.id() == credit.id())
                        .forEach(outgoing -> {
                            outgoing.credit += credit.bytes();
                            outgoing.creditMessages++;
                        }));
        dispatcher.on(Await.class, (link, await) -> assertThat(await.stamp()).isEqualTo(LATEST));
        dispatcher.on(Unsubscribe.class, (link, unsubscribe) -> {});
    }

    private Reader open(ReadOptions options) {
        Reader reader = world.await(client.openReader(options));
        world.runFor(Duration.ofMillis(50));
        return reader;
    }

    private Batch next(Reader reader) {
        Batch[] batch = {null};
        world.runUntil(() -> batch[0] != null || (batch[0] = reader.poll()) != null);
        return batch[0];
    }

    private OutgoingSubscription last() {
        return outgoingSubscriptions.get(outgoingSubscriptions.size() - 1);
    }

    private HandOff sendHandOff(Reader reader) {
        last().send(page(Position.START, 7));
        next(reader);
        HandOff handOff = new HandOff(1, 7, List.of(0), 2, false);
        last().send(Page.of(handOff, Lineage.NONE));
        return handOff;
    }

    private static Page page(Position from, long stamp, String... keys) {
        ByteWriter changes = new ByteWriter();
        for (String key : keys) {
            ChangeFormat.write(changes, Bytes.utf8(key), Bytes.EMPTY, List.of());
        }
        Run run = new Run(stamp, PartitionIds.of(ScriptedCluster.TABLE.id(), 3), 1, keys.length, changes.view());
        return Page.of(
                from, Position.endOf(stamp), Lineage.NONE, keys.length == 0 ? List.of() : Piece.of(List.of(run)));
    }
}
