package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Feed;
import braid.model.Table;
import braid.protocol.MonitorProtocol.Finding;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopicDoctorTest {
    private static final int SHARDS = 12;

    @Test
    void newTablesMatchWhateverTheirSizes() {
        Feed large = created(1, "large", 30_000, 4);
        Feed view = Feed.create(70_000, 1, "view", large.tables(), List.of(), 6);
        assertThat(TopicDoctor.examine(List.of(
                        large,
                        created(2, "tiny", 4, 4),
                        created(3, "odd", 100, 7),
                        created(4, "small", 9, 7),
                        created(5, "six", 100, 6),
                        view)))
                .isEmpty();
    }

    @Test
    void storedTablesAreNamedIfAnotherTopicOfTheirSizeDiffers() {
        List<Feed> feeds = List.of(
                stored(1, "orders", 4),
                stored(2, "stock", 4),
                stored(3, "alone", 5),
                stored(4, "single", 1),
                stored(5, "single2", 1),
                stored(6, "twin", 6),
                stored(6 + SHARDS, "twin2", 6),
                stored(7, "earlier", 8),
                created(20, "later", 4096, 8));
        assertThat(TopicDoctor.examine(feeds))
                .map(Finding::subject)
                .containsExactly("topics orders, stock", "topic earlier");
    }

    @Test
    void tableWithFewerPartitionsThanStreamsIsNamed() {
        assertThat(TopicDoctor.examine(List.of(created(1, "wide", 4096, 4), created(2, "narrow", 2, 4))))
                .map(Finding::subject)
                .containsExactly("topic narrow");
    }

    @Test
    void feedOfWholeShardsIsNamedBesideATableWhoseStreamsCutShards() {
        Feed view =
                Feed.create(70_000, 1, "view", created(1, "large", 30_000, 4).tables(), List.of(), 7);
        assertThat(TopicDoctor.examine(List.of(created(3, "odd", 100, 7), view)))
                .map(Finding::subject)
                .containsExactly("topic view");
    }

    @Test
    void pinnedTablesAreNamedOnlyBesideAHashedOne() {
        Feed one = feedOf(Table.createPinned(1, "one", 4, SHARDS), 4);
        Feed other = feedOf(Table.createPinned(2, "other", 4, SHARDS), 4);
        assertThat(TopicDoctor.examine(List.of(one, other))).isEmpty();
        assertThat(TopicDoctor.examine(List.of(one, other, created(3, "hashed", 100, 4))))
                .map(Finding::subject)
                .containsExactly("topics one, other");
    }

    @Test
    void tablesThatArePartitionedByPrefixAreNamedOnlyBesideAHashedOne() {
        Feed one = feedOf(Table.create(1, "one", 100, "/", SHARDS, 4), 4);
        Feed other = feedOf(Table.create(2, "other", 4096, "/", SHARDS, 4), 4);
        assertThat(TopicDoctor.examine(List.of(one, other))).isEmpty();
        assertThat(TopicDoctor.examine(List.of(one, other, created(3, "hashed", 100, 4))))
                .map(Finding::subject)
                .containsExactly("topics one, other");
    }

    private static Feed created(int id, String name, int partitions, int streams) {
        return feedOf(Table.create(id, name, partitions, "", SHARDS, streams), streams);
    }

    private static Feed stored(int id, String name, int streams) {
        return feedOf(new Table(id, name, 4096, "", SHARDS), streams);
    }

    private static Feed feedOf(Table table, int streams) {
        return Feed.create(table.id(), 1, table.name(), List.of(table), List.of(), streams);
    }
}
