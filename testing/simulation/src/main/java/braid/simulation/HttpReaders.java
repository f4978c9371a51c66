package braid.simulation;

import braid.model.Cursor;
import braid.model.Feed;
import braid.model.View;
import braid.testing.SimHost;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A run's HTTP readers: two programs that follow one view after another, and perhaps a team. */
final class HttpReaders implements Readers {
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final List<SimHttp> programs = new ArrayList<>();
    private final List<SimHttpReader> present = new ArrayList<>();
    private final List<SimHttpReader> past = new ArrayList<>();
    private final List<SimHttpTeam> teams = new ArrayList<>();

    /** Keeps their machines in {@code clients}. Both programs begin with the same view, and so share its pages. */
    HttpReaders(SimCluster cluster, Feed feed, List<SimHost> clients) {
        this.cluster = cluster;
        this.random = cluster.random();
        int stream = random.nextInt(View.WHOLE_FEED, feed.streams());
        SimNode favourite = cluster.pick(cluster.members());
        for (int i = 0; i < 2; i++) {
            SimHttp http = new SimHttp(cluster, "http-reader").preferring(favourite);
            clients.add(http.host);
            programs.add(http);
            present.add(new SimHttpReader(cluster, http, feed, stream, "earliest", false));
        }
        if (random.nextBoolean()) {
            teams.add(new SimHttpTeam(cluster, feed, random.nextInt(4), clients));
        }
    }

    @Override
    public void disturb() {
        if (!teams.isEmpty() && random.nextInt(3) == 0) {
            teams.get(0).disturb();
            return;
        }
        int seat = random.nextInt(programs.size());
        SimHttpReader last = present.get(seat);
        last.close();
        if (!last.cursors.isEmpty()) {
            past.add(last);
        }
        SimHttp http = programs.get(seat);
        present.set(
                seat,
                Bookmark.sometimes(cluster)
                        .map(bookmark -> after(http, bookmark.feed(), bookmark.cursor()))
                        .orElseGet(() -> !past.isEmpty() && random.nextBoolean() ? resumed(http) : fresh(http)));
    }

    @Override
    public boolean isCaughtUp() {
        return present.stream().allMatch(SimHttpReader::isCaughtUp)
                && teams.stream().allMatch(SimHttpTeam::isCaughtUp);
    }

    @Override
    public String toString() {
        return present + " " + teams;
    }

    private SimHttpReader resumed(SimHttp http) {
        SimHttpReader earlier = cluster.pick(past);
        return after(http, earlier.feed, cluster.pick(earlier.cursors));
    }

    private SimHttpReader after(SimHttp http, Feed feed, Cursor cursor) {
        return new SimHttpReader(cluster, http, feed, cursor.stream(), cursor.toString(), random.nextInt(4) == 0);
    }

    private SimHttpReader fresh(SimHttp http) {
        Feed feed = cluster.pick(cluster.feeds());
        int stream = feed.isTable() && random.nextInt(4) == 0
                ? View.partition(random.nextInt(feed.tables().get(0).partitions()))
                : random.nextInt(View.WHOLE_FEED, feed.homes().size());
        Instant time = Instant.ofEpochMilli(http.host.loop().wallMicros() / 1000 + random.nextLong(-3_000, 500));
        String from = cluster.pick(List.of("earliest", "latest", time.toString()));
        return new SimHttpReader(cluster, http, feed, stream, from, random.nextInt(4) == 0);
    }
}
