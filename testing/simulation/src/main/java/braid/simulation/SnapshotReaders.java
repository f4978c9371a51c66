package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.KeyFacts;
import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.model.View;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Has the tables of a run keep their latest values, and brings consumers that start from snapshots of any view, stall within them
 * and resume. Once the faults have ended, a new snapshot must have the whole of every table, whatever has been trimmed.
 */
public final class SnapshotReaders implements Readers {
    private final SimCluster cluster;
    private final Feed all;
    private final SimHost host;
    private final BraidClient client;
    private final List<SimSnapshotReader> readers = new ArrayList<>();
    private @Nullable SimSnapshotReader last;
    private boolean settled;

    SnapshotReaders(SimCluster cluster, Feed all, List<SimHost> clients) {
        this.cluster = cluster;
        this.all = all;
        this.host = cluster.newHost("copy");
        this.client = cluster.client(host);
        clients.add(host);
        for (Table table : all.tables()) {
            cluster.world.await(cluster.operator.admin().keepLatest(table.name()));
            if (KeyFacts.UNKNOWN.needsVouching(cluster.world.await(cluster.operator.describe(table.name())))) {
                cluster.world.await(cluster.operator.admin().declareComplete(table.name()));
            }
        }
    }

    @Override
    public void disturb() {
        if (settled) {
            return;
        }
        SimSnapshotReader reader = add(anyView());
        reader.read(anyLength());
        for (int i = cluster.random().nextInt(6); i > 0; i--) {
            host.loop()
                    .schedule(cluster.random().nextLong(1L << cluster.random().nextInt(16, 23)), () -> {
                        if (!settled) {
                            reader.read(anyLength());
                        }
                    });
        }
    }

    @Override
    public void settle() {
        settled = true;
    }

    @Override
    public boolean isCaughtUp() {
        if (last == null) {
            readers.forEach(SimSnapshotReader::finish);
        }
        // Retention may be shorter than it takes to read a snapshot, until it has nothing left to trim.
        if (last == null || last.failure() != null) {
            readers.forEach(this::checkFailure);
            last = add(View.of(all, View.WHOLE_FEED));
            last.finish();
        }
        return readers.stream().allMatch(reader -> reader.isFinished() || reader.failure() != null);
    }

    void verify() {
        readers.forEach(this::checkFailure);
        readers.forEach(SimSnapshotReader::verify);
        cluster.await("every replica to have its latest values", () -> areAllCopied(cluster), cluster::toString);
    }

    /** Returns whether every running replica has the files of latest values that it lists. */
    public static boolean areAllCopied(SimCluster cluster) {
        return cluster.members().stream()
                .filter(SimNode::isRunning)
                .map(node -> node.node().shards())
                .allMatch(shards -> shards.all().stream().noneMatch(shards::lacksFiles));
    }

    @Override
    public String toString() {
        return readers.stream().filter(reader -> !reader.isFinished()).toList().toString();
    }

    private void checkFailure(SimSnapshotReader reader) {
        BraidException failure = reader.failure();
        check(
                failure == null
                        || (failure.code() == ErrorCode.CURSOR_EXPIRED && cluster.plan.trims())
                        || (failure.code() == ErrorCode.CURSOR_UNSAFE
                                && cluster.history.loss() != null
                                && reader != last),
                "A snapshot failed without cause",
                reader);
    }

    private SimSnapshotReader add(View view) {
        SimSnapshotReader reader = new SimSnapshotReader(cluster, host, client, view);
        readers.add(reader);
        return reader;
    }

    private long anyLength() {
        return cluster.pick(List.of(0L, 1L, 2L, 5L, 20L, Long.MAX_VALUE));
    }

    private View anyView() {
        Feed feed = cluster.pick(cluster.feeds());
        RandomGenerator random = cluster.random();
        return View.of(
                feed,
                switch (random.nextInt(feed.isTable() ? 5 : 4)) {
                    case 0, 1 -> View.WHOLE_FEED;
                    // A restore may take back the streams that a resize has made.
                    case 2, 3 ->
                        random.nextInt(
                                cluster.history.loss() == null
                                        ? feed.homes().size()
                                        : feed.layouts().get(0).streams());
                    default ->
                        View.partition(random.nextInt(feed.tables().get(0).partitions()));
                });
    }
}
