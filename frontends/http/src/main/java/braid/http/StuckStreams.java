package braid.http;

import braid.client.Batch;
import braid.client.Reader;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Stamps;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Tells a worker's slow streams from those that hang, without making its pages wait to find out. Once a page has waited for some streams
 * in vain, a probe goes on waiting for one of them, and this loop's pages do not. If it answers, the next page waits twice as long as that took.
 */
final class StuckStreams {
    private static final long USUAL_PATIENCE_MICROS = 400_000;
    private static final long PROBE_MICROS = 15_000_000;

    /** Each takes one of the subscriptions of the loop's link. */
    private static final int MOST_PROBES = 256;

    private static final int MOST_SLOW_WORKERS = 10_000;

    private record Probe(BitSet streams, CompletableFuture<Reader> reader, Loop.Timer timer, long since) {}

    private final Loop loop;
    private final Map<Long, Probe> probes = new LinkedHashMap<>();
    private final Map<Long, Long> patiences = new LinkedHashMap<>();
    private long probesBegun;

    StuckStreams(Loop loop) {
        this.loop = loop;
    }

    /** Returns a copy of the streams that a worker's page should not wait for. */
    BitSet of(long worker) {
        Probe probe = probes.get(worker);
        return probe == null ? new BitSet() : (BitSet) probe.streams.clone();
    }

    /** Returns how long the page that begins now should wait for an answer from the other streams. */
    long takePatienceMicros(long worker) {
        Long learned = patiences.remove(worker);
        return learned == null ? USUAL_PATIENCE_MICROS : learned;
    }

    /** Hears that streams did not move toward a stamp. With {@link Stamps#NONE}, any answer would have done. */
    void add(long worker, List<Cursor> streams, long stamp, Function<Cursor, CompletableFuture<Reader>> open) {
        Probe known = probes.get(worker);
        if (known != null) {
            streams.forEach(at -> known.streams.set(at.stream()));
            return;
        }
        Cursor sample = streams.get(Math.floorMod(probesBegun++, streams.size()));
        Probe probe = new Probe(
                new BitSet(), open.apply(sample), loop.schedule(PROBE_MICROS, () -> end(worker)), loop.nowMicros());
        streams.forEach(at -> probe.streams.set(at.stream()));
        probes.put(worker, probe);
        if (probes.size() > MOST_PROBES) {
            end(probes.keySet().iterator().next());
        }
        var unused = probe.reader.thenAccept(reader -> {
            reader.askForProgress(sample.stream(), stamp);
            reader.onReady(() -> {
                if (probe.equals(probes.get(worker)) && hasAnswered(reader, sample, stamp)) {
                    end(worker);
                    patiences.put(worker, 2 * (USUAL_PATIENCE_MICROS + loop.nowMicros() - probe.since));
                    if (patiences.size() > MOST_SLOW_WORKERS) {
                        patiences.remove(patiences.keySet().iterator().next());
                    }
                }
            });
        });
    }

    private static boolean hasAnswered(Reader reader, Cursor start, long stamp) {
        try {
            for (Batch batch; (batch = reader.poll()) != null; ) {
                if (stamp == Stamps.NONE || batch.handOff() != null || start.compareTo(batch.cursor()) < 0) {
                    return true;
                }
            }
            return false;
        } catch (BraidException refusal) {
            return true; // The next page should meet it.
        }
    }

    private void end(long worker) {
        Probe probe = probes.remove(worker);
        if (probe != null) {
            probe.timer.cancel();
            var unused = probe.reader.thenAccept(Reader::close);
        }
    }
}
