package braid.client;

import braid.host.Loop;
import braid.link.Link;
import braid.link.LinkProtocol.ReadBeat;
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

    private static final class Race {
        final Link late;
        final long began;
        boolean isOvertaken;

        Race(Link late, long began) {
            this.late = late;
            this.began = began;
        }
    }

    private final Loop loop;

    /** By link, when the newest batch was sent that has been answered. */
    private final Map<Link, Long> answeredThrough = new HashMap<>();

    private double slowestMicros = LONGEST_MICROS;
    private long fadedAt;
    private @Nullable Race race;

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
     * Asks the next proxy at the first sign, and goes there if that answers promptly and the first is still late a little later. Returns
     * whether it went.
     */
    boolean look(List<ProducerSession> busy) {
        long now = loop.nowMicros();
        long patience = (long) slowestMicros + SLACK_MICROS;
        for (int i = 0; i < busy.size() && patience < LONGEST_MICROS; i++) {
            ProducerSession session = busy.get(i);
            Link link = session.link();
            Way way = session.way();
            if (link != null
                    && session.waitsForSmallBatch(answeredThrough(link), now - patience)
                    && way.leadsTo(link)
                    && way.isCalm()) {
                if (race == null || race.late != link) {
                    race = startRace(link, way.nextLink(), patience);
                } else if (race.isOvertaken && now - race.began >= patience / 2) {
                    observe(2 * patience); // If the next one is late too, neither is to blame.
                    way.leave(link);
                    race = null;
                    return true;
                }
                return false;
            }
        }
        race = null;
        return false;
    }

    /** A slow answer shows that the next proxy has stalled too, or this writer. */
    private Race startRace(Link late, @Nullable Link next, long patience) {
        Race started = new Race(late, loop.nowMicros());
        if (next != null) {
            var unused = next.call(new ReadBeat()).thenRun(() -> {
                long micros = loop.nowMicros() - started.began;
                started.isOvertaken = micros <= patience;
                observe(micros);
            });
        }
        return started;
    }

    private long answeredThrough(Link link) {
        return answeredThrough.getOrDefault(link, Long.MIN_VALUE);
    }

    private void observe(long micros) {
        slowestMicros = Math.max(slowestMicros, Math.min(LONGEST_MICROS, (double) micros));
    }
}
