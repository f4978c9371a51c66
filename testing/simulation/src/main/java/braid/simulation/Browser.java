package braid.simulation;

import braid.client.BraidClient;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.Stamps;
import braid.model.View;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A consumer that opens one reader after another: of any view, from anywhere, through any node, at any pace. */
final class Browser {
    final SimHost host;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final BraidClient client;
    private final List<SimReader> past = new ArrayList<>();
    private SimReader reader;
    private boolean settled;

    Browser(SimCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.host = cluster.newHost("browser");
        this.client = cluster.client(host);
        this.reader = fresh().open();
        later();
    }

    /** Stays with the present reader from now on, and returns it. */
    SimReader settle() {
        settled = true;
        reader.setStalled(false);
        return reader;
    }

    private void later() {
        host.loop().schedule(random.nextLong(1, random.nextBoolean() ? 300_000 : 2_500_000), () -> {
            if (!settled) {
                act();
                later();
            }
        });
    }

    private void act() {
        if (reader.isOpen() && random.nextInt(3) == 0) {
            reader.setStalled(random.nextBoolean());
            return;
        }
        reader.close();
        if (!reader.cursors.isEmpty()) {
            past.add(reader);
        }
        reader = Bookmark.sometimes(cluster)
                .map(bookmark -> after(bookmark.feed(), bookmark.cursor()))
                .orElseGet(() -> !past.isEmpty() && random.nextBoolean() ? resumed(cluster.pick(past)) : fresh());
        if (random.nextInt(3) == 0) {
            reader.via(cluster.pick(cluster.members()));
        }
        if (random.nextInt(4) == 0) {
            reader.untilNow();
        }
        if (random.nextBoolean()) {
            reader.options.bufferBytes(1 << random.nextInt(1, 14));
        }
        reader.open();
    }

    private SimReader resumed(SimReader earlier) {
        Cursor cursor = random.nextBoolean() ? earlier.lastCursor() : cluster.pick(earlier.cursors);
        SimReader next = after(earlier.feed, cursor);
        return earlier.followsLayouts() ? next : next.firstLayout();
    }

    private SimReader after(Feed feed, Cursor cursor) {
        SimReader next = new SimReader(cluster, host, client, feed, List.of(cursor.stream())).after(cursor);
        return cursor.firstLayout() ? next.firstLayout() : next;
    }

    private SimReader fresh() {
        Feed feed = cluster.pick(cluster.feeds());
        boolean firstLayout = random.nextInt(8) == 0;
        int streams =
                firstLayout ? feed.layouts().get(0).streams() : feed.homes().size();
        List<Integer> choice = switch (random.nextInt(6)) {
            case 0 -> List.of(View.WHOLE_FEED);
            case 1 ->
                List.of(
                        feed.isTable()
                                ? View.partition(
                                        random.nextInt(feed.tables().get(0).partitions()))
                                : 0);
            case 2 ->
                IntStream.range(0, 3)
                        .map(i -> random.nextInt(streams))
                        .distinct()
                        .boxed()
                        .toList();
            default -> List.of(random.nextInt(streams));
        };
        SimReader next = new SimReader(cluster, host, client, feed, choice);
        if (firstLayout) {
            next.firstLayout();
        }
        long now = host.loop().wallMicros() / 1000;
        return switch (random.nextInt(8)) {
            case 0, 1, 2 -> next;
            case 3, 4, 5 -> next.fromLatest();
            case 6 -> next.afterStamp(Stamps.ofMillis(now + random.nextLong(-3_000, 500)));
            default -> next.afterStamp(random.nextBoolean() ? Stamps.NONE : Stamps.ofMillis(now + 86_400_000));
        };
    }
}
