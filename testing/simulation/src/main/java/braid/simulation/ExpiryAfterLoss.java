package braid.simulation;

import static braid.model.Invariants.check;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;

import braid.client.Admin;
import braid.link.Futures;
import braid.model.Feed;
import braid.model.Table;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a run with moves and a loss, once it is known what was lost. Shards are retired, first with nothing trimmed and then as
 * retention takes one table and then all. Readers and snapshots go on meanwhile, and every Kafka record must keep its offset.
 */
final class ExpiryAfterLoss {
    private static final Duration RETENTION = Duration.ofSeconds(3);
    private static final int ROUNDS_OF_A_STAY = 5;
    private static final long PATIENCE_MICROS = 30_000_000;

    private record Place(int partition, long offset) {}

    private final SimCluster cluster;
    private final World world;
    private final Feed feed;
    private final RangeMoves moves;
    private final Consumer<String> log;
    private final SimHost host;
    private final SimWriter writer;
    private final @Nullable SnapshotReaders copies;
    private final Map<Write, Place> places = new HashMap<>();
    private final Map<Place, Write> records = new HashMap<>();
    private final List<Place> known = new ArrayList<>();

    ExpiryAfterLoss(SimCluster cluster, Feed feed, RangeMoves moves, boolean hasSnapshots, Consumer<String> log) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.feed = feed;
        this.moves = moves;
        this.log = log;
        this.host = cluster.newHost("consumer");
        this.writer = new SimWriter(cluster);
        this.copies = hasSnapshots ? new SnapshotReaders(cluster, feed, new ArrayList<>()) : null;
    }

    /** Takes for how long ended shards stay. */
    void run(long stayMicros) {
        Admin admin = cluster.operator.admin();
        log.accept("retiring shards after the loss");
        consumeAll();
        Browser browser = new Browser(cluster);
        carryOn(stayMicros);

        cluster.expectRetention(RETENTION);
        cluster.history.allowTrimsByTable();
        Table first = cluster.pick(feed.tables());
        log.accept("trimming " + first.name());
        order(() ->
                admin.previewRetention(first.name(), RETENTION.toMillis(), null).thenCompose(admin::changeRetention));
        carryOn(stayMicros / 2);
        log.accept("trimming all tables");
        order(() -> admin.previewSettings(RETENTION, 0L, null).thenCompose(admin::changeSettings));
        carryOn(stayMicros);

        SimReader last = browser.settle();
        cluster.await("a reader to catch up", last::isCaughtUp, last::toString);
        if (copies != null) {
            copies.settle();
            cluster.await("the snapshots to be read", copies::isCaughtUp, copies::toString);
            copies.verify();
        }
        cluster.verify();
    }

    private void carryOn(long micros) {
        for (int round = 0; round < ROUNDS_OF_A_STAY; round++) {
            for (int i = 0; i < 10; i++) {
                writer.write(
                        cluster.pick(feed.tables().subList(0, 2)),
                        "wh" + cluster.random().nextInt(20) + "/late",
                        "value");
            }
            if (cluster.random().nextInt(ROUNDS_OF_A_STAY) == 0) {
                moves.moveSome();
            }
            if (copies != null) {
                copies.disturb();
            }
            world.runFor(micros / ROUNDS_OF_A_STAY);
            cluster.await("the writes to be answered", writer::isDone, writer::toString);
            if (!known.isEmpty()) {
                Place stored = cluster.pick(known);
                awaitAll(List.of(consume(stored.partition, stored.offset)));
            }
        }
        consumeAll();
    }

    private void consumeAll() {
        awaitAll(IntStream.range(0, feed.layouts().get(0).streams())
                .mapToObj(partition -> consume(partition, EARLIEST_TIMESTAMP))
                .toList());
    }

    private SimKafkaConsumer consume(int partition, long offset) {
        SimKafkaConsumer[] own = new SimKafkaConsumer[1];
        own[0] = new SimKafkaConsumer(
                cluster,
                host,
                feed,
                partition,
                offset,
                write -> onRecord(write, new Place(partition, own[0].offset() - 1)));
        return own[0];
    }

    private void onRecord(Write write, Place place) {
        Place before = places.putIfAbsent(write, place);
        check(
                before == null || before.equals(place),
                "A record has got another offset",
                write,
                String.valueOf(before),
                place);
        check(
                records.computeIfAbsent(place, first -> write) == write,
                "An offset has got another record",
                write,
                place);
        if (before == null) {
            known.add(place);
        }
    }

    private void awaitAll(List<SimKafkaConsumer> consumers) {
        for (SimKafkaConsumer consumer : consumers) {
            cluster.await(
                    "a Kafka consumer to catch up",
                    () -> consumer.isStopped()
                            || consumer.reading.isCaughtUp(cluster.feed(feed.id()), consumer.offset()),
                    consumer::toString);
            check(!consumer.isStopped() || cluster.plan.trims(), "An offset from after the loss was refused", consumer);
            consumer.stop();
        }
    }

    private void order(Supplier<CompletableFuture<?>> command) {
        world.await(Futures.retrying(
                cluster.operatorHost.loop(),
                PATIENCE_MICROS,
                () -> command.get().thenRun(() -> {})));
    }
}
