package braid.upkeep;

import braid.history.Copies;
import braid.history.History;
import braid.history.Outline;
import braid.host.Loop;
import braid.link.Futures;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads through a node's history, one part a round, so that damage to a file that nobody reads is found while the other
 * replicas still have it. The reading itself reports any damage for {@link Repair}.
 */
final class Scrub {
    private static final long FIRST_PASS_MICROS = 30_000_000;
    private static final long REST_MICROS = 600_000_000;

    /** The next part to read of the file that follows a stamp, and when. */
    private record Place(long stamp, int part, long dueMicros) {}

    private final Loop loop;
    private final Shards shards;
    private final Map<Integer, Place> places = new TreeMap<>();
    private boolean reading;

    Scrub(Loop loop, Shards shards) {
        this.loop = loop;
        this.shards = shards;
    }

    /** Takes one step in the shard that has waited longest for one. */
    void round() {
        places.keySet().removeIf(id -> shards.get(id) == null);
        Shard chosen = null;
        Place place = new Place(0, 0, loop.nowMicros());
        for (Shard shard : shards.all()) {
            Place next = places.computeIfAbsent(shard.id(), id -> startIn(FIRST_PASS_MICROS));
            if (next.dueMicros < place.dueMicros) {
                chosen = shard;
                place = next;
            }
        }
        if (chosen != null && !reading) {
            reading = true;
            int id = chosen.id();
            History history = chosen.logs().history();
            Place past = new Place(history.nextStartAfter(place.stamp), 0, loop.nowMicros());
            Futures.whenDone(loop, step(history, place), next -> onStep(id, next), damaged -> onStep(id, past));
        }
    }

    private CompletableFuture<Place> step(History history, Place place) {
        long stamp = Math.max(place.stamp, history.trimmedThrough());
        if (stamp >= history.durable().through()) {
            return CompletableFuture.completedFuture(startIn(REST_MICROS));
        }
        int part = stamp == place.stamp ? place.part : 0;
        Copies copies = history.copies();
        return copies.outline(stamp)
                .thenCompose(
                        outline -> copies.read(outline.start(), part).thenApply(sound -> after(outline, stamp, part)));
    }

    private Place after(Outline outline, long stamp, int part) {
        if (part + 1 < outline.parts()) {
            return new Place(stamp, part + 1, loop.nowMicros());
        }
        return outline.ended() ? new Place(outline.through(), 0, loop.nowMicros()) : startIn(REST_MICROS);
    }

    private void onStep(int shard, Place next) {
        reading = false;
        places.put(shard, next);
    }

    private Place startIn(long micros) {
        return new Place(0, 0, loop.nowMicros() + micros);
    }
}
