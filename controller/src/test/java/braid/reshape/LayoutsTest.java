package braid.reshape;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Feed;
import braid.model.Layout;
import braid.model.ShardMap;
import braid.model.Table;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LayoutsTest {
    private static final Table ORDERS = new Table(1, "orders", 30_000, "", 96);
    private static final Table STOCK = new Table(2, "stock", 10_000, "/", 96);

    private Feed feed = Feed.create(9, 1, "changes", List.of(ORDERS, STOCK), List.of(), 32);

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 24, 31, 33, 48, 50, 96, 500})
    void resizeMovesLittleMoreThanItMustAndLeavesEvenStreamsOfFewRanges(int streams) {
        Transition transition = apply(Layouts.resize(feed, streams));

        double unavoidable = 40_000 * (1 - (double) Math.min(32, streams) / Math.max(32, streams));
        assertThat((double) transition.partitionsMoved()).isLessThan(1.1 * unavoidable);
        assertThat(transition.streams(List.of()).subList(0, streams))
                .allMatch(stream -> Math.abs(stream.partitionsAfter() * streams - 40_000) < 0.3 * 40_000);
        assertThat(feed.layout().starts()).hasSizeLessThanOrEqualTo(2 * (32 + streams));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void streamsDifferByAQuarterAtMostAfterAnySeriesOfResizes(long seed) {
        feed = Feed.create(1, 1, "orders", List.of(new Table(1, "orders", 1024, "", 12)), List.of(), 4);
        IntStream.concat(IntStream.of(5, 7, 12), new Random(seed).ints(20, 1, 49))
                .forEach(streams -> {
                    if (streams != feed.streams()) {
                        var sizes = apply(Layouts.resize(feed, streams)).streams(List.of()).subList(0, streams).stream()
                                .mapToLong(stream -> stream.partitionsAfter())
                                .summaryStatistics();
                        assertThat(4 * sizes.getMax()).as("%s", sizes).isLessThanOrEqualTo(5 * sizes.getMin());
                    }
                });
    }

    @Test
    void noStreamOfAPrefixFeedStaysEmptyBesideOneWithTwoPartitions() {
        List<String> prefixes =
                IntStream.range(0, 24).mapToObj(i -> "wh" + i + "/").toList();
        feed = Feed.create(9, 1, "warehouses", List.of(new Table(2, "stock", 10_000, "/", 12)), prefixes, 1);
        apply(Layouts.resize(feed, 6));
        apply(Layouts.resize(feed, 12));

        assertThat(apply(Layouts.resize(feed, 24)).streams(List.of()))
                .allMatch(stream -> stream.partitionsAfter() == 1);
    }

    @Test
    void moveTakesExactlyTheNamedPartitionsOfItsTableAlsoAcrossTheLastShard() {
        List<Span> spans = List.of(new Span(7, 7), new Span(29_000, 29_999));
        Layout before = feed.layout();
        apply(Layouts.move(feed, new Shape.Move("orders", spans, 5)));

        for (int partition = 0; partition < ORDERS.partitions(); partition++) {
            long slot = ORDERS.slotOf(partition);
            assertThat(feed.layout().streamOf(slot))
                    .isEqualTo(partition == 7 || partition >= 29_000 ? 5 : before.streamOf(slot));
        }
    }

    @Test
    void neighboursMovedOneByOneMakeOneRangeAndMovingThemBackLeavesNoTrace() {
        feed = Feed.create(1, 1, "orders", List.of(ORDERS), List.of(), 32);
        for (int partition = 100; partition < 150; partition++) {
            apply(Layouts.move(feed, new Shape.Move("", List.of(new Span(partition, partition)), 5)));
        }
        assertThat(feed.layout().starts()).hasSize(34);

        apply(Layouts.move(feed, new Shape.Move("", List.of(new Span(100, 149)), 0)));
        assertThat(feed.layout().starts()).isEqualTo(feed.layouts().get(0).starts());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 25, 50, 100})
    void shareIsAsNearAsCanBe(int percent) {
        Transition transition = apply(Layouts.share(feed, new Shape.Share(3, percent, 9)));

        long had = transition.streams(List.of()).get(3).partitionsBefore();
        assertThat(Math.abs(transition.partitionsMoved() - had * percent / 100.0))
                .isLessThan(2);
    }

    @Test
    void prefixFeedIsEvenedOutByThePartitionsThatItHas() {
        List<String> prefixes =
                IntStream.range(0, 12).mapToObj(i -> "wh" + i + "/").toList();
        feed = Feed.create(9, 1, "warehouses", List.of(STOCK), prefixes, 1);

        assertThat(apply(Layouts.resize(feed, 4)).streams(List.of()))
                .allMatch(stream -> stream.partitionsAfter() >= 2 && stream.partitionsAfter() <= 4);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void fencesAreExactlyTheExistingStreamsThatGetAHandOff(long seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 40; step++) {
            int streams = feed.streams();
            int first = random.nextInt(STOCK.partitions());
            Layout before = feed.layout();
            int existing = feed.homes().size();
            Layout after = switch (random.nextInt(3)) {
                case 0 -> Layouts.resize(feed, 1 + random.nextInt(60));
                case 1 ->
                    Layouts.share(
                            feed,
                            new Shape.Share(random.nextInt(streams), 1 + random.nextInt(100), random.nextInt(streams)));
                default ->
                    Layouts.move(
                            feed,
                            new Shape.Move(
                                    "stock",
                                    List.of(new Span(first, random.nextInt(first, STOCK.partitions()))),
                                    random.nextInt(streams)));
            };
            Transition transition = apply(after);

            assertThat(transition.fences(ShardMap.founding(feed.shards()).now()).values().stream()
                            .flatMap(List::stream))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, existing)
                            .filter(stream -> after.handOffFrom(before, stream) != null)
                            .boxed()
                            .toList());
            assertThat(after.starts()).startsWith(0).isSorted().doesNotHaveDuplicates();
            assertThat(Arrays.stream(after.owners()).max().orElseThrow()).isLessThan(after.streams());
        }
    }

    private Transition apply(Layout layout) {
        Transition transition = new Transition(feed, feed.layout(), layout);
        List<Layout> layouts =
                Stream.concat(feed.layouts().stream(), Stream.of(layout)).toList();
        feed = feed.withSettled(0, transition.homes()).withLayouts(layouts);
        return transition;
    }
}
