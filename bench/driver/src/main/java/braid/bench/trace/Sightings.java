package braid.bench.trace;

import braid.model.TraceMark;
import java.util.List;
import java.util.Map;

/**
 * What one generator has traced. All times are by the run's clock.
 *
 * @param marks by the name of the process, which may be the generator itself
 * @param clockErrorMicros the most by which the time of a mark can be wrong
 */
public record Sightings(
        String generator, Map<String, List<TraceMark>> marks, List<Delivered> deliveries, long clockErrorMicros) {
    /** One change that one worker got. */
    public record Delivered(int shard, int stream, long stamp, long due, long at) {
        long waited() {
            return at - due;
        }
    }
}
