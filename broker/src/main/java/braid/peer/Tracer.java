package braid.peer;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Page;
import braid.model.Stamps;
import braid.model.TraceMark;
import braid.model.TraceMark.Point;
import braid.protocol.StatsProtocol.TakeTrace;
import braid.protocol.StatsProtocol.Trace;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/** Marks when sampled changes pass this node. It works only while somebody keeps taking the marks. */
public final class Tracer {
    private static final long LEASE_MICROS = 10_000_000;
    private static final int MAX_MARKS = 50_000;
    private static final int MAX_PAGE_MILLIS = 250;
    private static final long UNKNOWN = -1;

    private record Place(Point point, int key, long stamp) {}

    private final Loop loop;
    private Map<Place, Long> marks = new LinkedHashMap<>();

    /** When each unanswered batch came to this proxy. Only the answer has its stamp. */
    private Long2LongHashMap proxied = new Long2LongHashMap(UNKNOWN);

    private Runnable startWatchingPauses = () -> {};
    private int oneIn;
    private long takenAt;

    public Tracer(Loop loop) {
        this.loop = loop;
    }

    /** Says what leads to calls of {@link #onPaused}. It is run once, for the first trace. */
    public void watchPausesWith(Runnable start) {
        startWatchingPauses = start;
    }

    /** Hands over the marks so far, and goes on as asked. */
    public Trace take(TakeTrace request) {
        if (request.oneIn() < 0) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "A trace cannot sample one in " + request.oneIn() + ".");
        }
        List<TraceMark> taken = new ArrayList<>(marks.size());
        marks.forEach((place, micros) -> taken.add(new TraceMark(place.point, place.key, place.stamp, micros)));
        marks = new LinkedHashMap<>();
        oneIn = request.oneIn();
        takenAt = loop.nowMicros();
        startWatchingPauses.run();
        startWatchingPauses = () -> {};
        if (oneIn == 0) {
            stop();
        }
        return new Trace(takenAt, taken);
    }

    public boolean samples(long stamp) {
        return oneIn > 0 && TraceMark.isSampled(stamp, oneIn);
    }

    /** Returns the time for a later {@link #mark(Point, int, long, long)}. Without a trace, no clock is read. */
    public long now() {
        return oneIn > 0 ? loop.nowMicros() : UNKNOWN;
    }

    /** Notes that a shard's entry has just passed a point. */
    public void mark(Point point, int shard, long stamp) {
        if (samples(stamp)) {
            mark(point, shard, stamp, loop.nowMicros());
        }
    }

    /** Notes when a part of a shard's entry passed a point. The last part counts. */
    public void mark(Point point, int shard, long stamp, long micros) {
        if (samples(stamp) && micros != UNKNOWN && hasRoom(micros)) {
            marks.merge(new Place(point, shard, stamp), micros, Math::max);
        }
    }

    /** Notes that a stream's page has just passed a point. The first time counts. */
    public void mark(Point point, int stream, Page page) {
        if (oneIn == 0 || page.changes() == 0) {
            return;
        }
        long first = Stamps.toMillis(page.firstStamp());
        long last = Math.min(Stamps.toMillis(page.to().stamp()), first + MAX_PAGE_MILLIS);
        for (long millis = first; millis <= last; millis++) {
            long stamp = Math.max(page.firstStamp(), Stamps.ofMillis(millis));
            if (samples(stamp)) {
                Place place = new Place(point, stream, stamp);
                if (!marks.containsKey(place) && hasRoom(loop.nowMicros())) {
                    marks.put(place, loop.nowMicros());
                }
            }
        }
    }

    public void onProxied(List<Batch> batches) {
        long now = now();
        if (now != UNKNOWN && hasRoom(now)) {
            if (proxied.size() > MAX_MARKS) { // Their answers were lost.
                proxied.clear();
            }
            batches.forEach(batch -> proxied.put(batch.session() + batch.number(), now));
        }
    }

    public void onProxyAnswered(Ack ack) {
        if (oneIn > 0) {
            mark(Point.PROXIED, ack.shard(), ack.stamp(), proxied.remove(ack.session() + ack.number()));
        }
    }

    public void onPaused(int micros, long endedAt) {
        if (oneIn > 0 && hasRoom(endedAt)) {
            marks.put(new Place(Point.PAUSED, micros, endedAt), endedAt);
        }
    }

    private boolean hasRoom(long now) {
        if (now - takenAt > LEASE_MICROS) {
            stop();
        }
        return oneIn > 0 && marks.size() < MAX_MARKS;
    }

    private void stop() {
        oneIn = 0;
        marks = new LinkedHashMap<>();
        proxied = new Long2LongHashMap(UNKNOWN);
    }
}
