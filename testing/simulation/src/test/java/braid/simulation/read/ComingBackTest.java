package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.View;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader of a whole feed that leaves after each page and comes back through any node, as one of HTTP pages does. */
class ComingBackTest extends Story {
    @BeforeEach
    void startWithManyShards() {
        start(new Plan(6, 24, Policy.DEFAULT, Tuning.DEFAULT), 240, 2);
    }

    @Test
    void theNextPageThroughAnyNodeAsksNoShardAgain() {
        Cursor cursor = leave(reader().fromLatest().open());
        for (SimNode frontend : cluster.nodes) {
            List<Write> missed = save(50, i -> "key" + i);
            pass(1);
            long reads = sum(node -> node.counter("partition_reads_total"));
            long merged = sum(node -> node.counter("merged_changes_total"));

            SimReader page = reader().via(frontend).after(cursor).open();
            cursor = leave(page);

            assertThat(page.changes).containsExactlyInAnyOrderElementsOf(missed);
            assertThat(sum(node -> node.counter("partition_reads_total"))).isEqualTo(reads);
            assertThat(sum(node -> node.counter("merged_changes_total"))).isEqualTo(merged);
        }
    }

    @Test
    void theNextPageAddsNothingToTheCatalogsLog() {
        Cursor cursor = leave(reader().fromLatest().open());
        Write missed = save("key");
        long entries = catalogEntries();

        for (SimNode frontend : cluster.nodes) {
            SimReader page = reader().via(frontend).after(cursor).open();
            leave(page);
            assertThat(page.changes).containsExactly(missed);
        }
        assertThat(catalogEntries()).isEqualTo(entries);
    }

    @Test
    void aCursorOfAFeedThatWasMadeAnewMeanwhileIsRefusedOnEveryNode() {
        Cursor cursor = leave(reader().fromLatest().open());
        world.await(cluster.operator.admin().dropFeed("changes"));
        cluster.createFeed("changes", List.of("orders"), List.of(), 2);
        moment();

        for (SimNode frontend : cluster.nodes) {
            ReadOptions options =
                    ReadOptions.feed("changes").from(Start.after(cursor)).via(frontend.address());
            assertRefused(ErrorCode.CURSOR_FOREIGN, () -> world.await(cluster.operator.openReader(options)));
        }
        assertThat(mergers()).isZero();
    }

    @Test
    void aMergerThatNobodyComesBackToIsClosed() {
        leave(reader().fromLatest().open());
        assertThat(mergers()).isEqualTo(1);

        pass(3);
        assertThat(mergers()).isZero();
        assertThat(sum(node -> node.counter("flows"))).isZero();
    }

    @Test
    void theMergerOfOneStreamIsClosedAtOnce() {
        leave(reader(0).fromLatest().open());

        assertThat(mergers()).isZero();
    }

    @Test
    void aNodeKeepsOnlyAFewMergersForReadersWhoHaveLeft() {
        List<Feed> feeds = IntStream.range(0, 20)
                .mapToObj(i -> cluster.createFeed("feed" + i, List.of("orders"), List.of(), 1))
                .toList();
        SimHost host = cluster.newHost("many");
        List<SimReader> readers = feeds.stream()
                .map(feed -> new SimReader(cluster, host, cluster.client(host), feed, List.of(View.WHOLE_FEED)))
                .map(reader -> reader.fromLatest().open())
                .toList();
        pass(1);
        assertThat(mergers()).isEqualTo(20);

        readers.forEach(SimReader::close);
        moment();
        assertThat(mergers()).isEqualTo(8);
    }

    private Cursor leave(SimReader reader) {
        moment();
        reader.close();
        moment();
        return reader.lastCursor();
    }

    private void moment() {
        world.runFor(Duration.ofMillis(200));
    }

    private long catalogEntries() {
        return leaderOf(Catalog.SHARD)
                .node()
                .shards()
                .replicas()
                .status(Catalog.SHARD)
                .lastIndex();
    }

    private long mergers() {
        return sum(node -> node.counter("mergers"));
    }
}
