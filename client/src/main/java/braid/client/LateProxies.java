package braid.client;

import braid.host.Loop;
import braid.link.Link;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes a writer round a proxy that is suddenly late, long before its link is doubted. A wrong guess is cheap: the batches that were
 * under way go twice, are saved once, and either answer counts.
 *
 * <p>A proxy is late when none of what went through it at some moment, or since, is answered for any shard. So a slow leader moves nobody.
 */
final class LateProxies {
    /** The slowest recent answer halves in this time. */
    private static final double HALF_LIFE_MICROS = 2_000_000;

    /** Beyond this, the link's own doubt comes first. */
    private static final double LONGEST_MICROS = 400_000;

    private static final long SLACK_MICROS = 10_000;

    private final Loop loop;

    /** By link, when the newest batch was sent that has been answered. */
    private final Map<Link, Long> answeredThrough = new HashMap<>();

    private double slowestMicros = LONGEST_MICROS;
    private long fadedAt;
    private @Nullable Link suspect;
    private long suspectedAt;

    LateProxies(Loop loop) {
        this.loop = loop;
        this.fadedAt = loop.nowMicros();
    }

    void onAnswered(Link through, long sentAt) {
        if (sentAt > answeredThrough(through)) {
            answeredThrough.put(through, sentAt);
            long now = loop.nowMicros();
            slowestMicros *= Math.pow(0.5, Math.max(0, now - fadedAt) / HALF_LIFE_MICROS);
            fadedAt = now;
            observe(now - sentAt);
        }
    }

    void onLost(Link link) {
        answeredThrough.remove(link);
    }

    /**
     * Dials the next proxy at the first sign, and goes there at a later look. By then a writer that had itself stalled has read its answers,
     * and a proxy that has stalled with all the others has not been overtaken.
     */
    void look(List<ProducerSession> busy, Collection<ProducerSession> all) {
        long now = loop.nowMicros();
        long patience = (long) slowestMicros + SLACK_MICROS;
        for (ProducerSession session : busy) {
            Link way = session.way();
            if (way != null && session.waitsForSmallBatch(answeredThrough(way), now - patience)) {
                suspectedAt = way == suspect ? suspectedAt : now;
                suspect = way;
                if (session.route.probeNext() && now - suspectedAt >= patience / 2) {
                    observe(2 * patience); // If the next one is late too, neither is to blame.
                    all.forEach(each -> each.divertFrom(way));
                    suspect = null;
                }
                return;
            }
        }
        suspect = null;
    }

    private long answeredThrough(Link link) {
        return answeredThrough.getOrDefault(link, Long.MIN_VALUE);
    }

    private void observe(long micros) {
        slowestMicros = Math.max(slowestMicros, Math.min(LONGEST_MICROS, (double) micros));
    }
}
