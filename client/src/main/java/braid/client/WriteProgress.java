package braid.client;

import braid.host.Loop;
import braid.link.Link;
import java.util.HashMap;
import java.util.Map;

/**
 * Through which links a writer's batches have just been saved. When one shard stalls, this tells a lost leader from a
 * lost proxy. Sessions that took the one for the other would scatter, and each link in use costs its node a message a
 * tick.
 */
final class WriteProgress {
    private static final long LATELY_MICROS = 400_000;

    private final Loop loop;
    private final Map<Link, Long> savedAt = new HashMap<>();

    WriteProgress(Loop loop) {
        this.loop = loop;
    }

    void onSaved(Link through) {
        savedAt.put(through, loop.nowMicros());
    }

    void onLost(Link link) {
        savedAt.remove(link);
    }

    boolean isMadeThrough(Link link) {
        Long at = savedAt.get(link);
        return at != null && loop.nowMicros() - at < LATELY_MICROS;
    }
}
