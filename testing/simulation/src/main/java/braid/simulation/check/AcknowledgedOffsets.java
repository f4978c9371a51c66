package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import java.util.HashMap;
import java.util.Map;

/**
 * Checks the offsets that Kafka producers were given for their records in pinned tables. Each record must be read at its
 * offset, unless it was saved after the point to which a loss went back.
 */
public final class AcknowledgedOffsets {
    private final Map<Write, Long> read = new HashMap<>();

    public static void onAcknowledged(Write write, long offset) {
        require(offset >= 0, "An acknowledgement names no offset", write);
        write.acknowledgedOffset = offset;
    }

    /** For a consumer that began after every loss. */
    public void onRead(Write write, long offset) {
        require(read.put(write, offset) == null, "A record was read twice", write);
    }

    public void verify(ClientHistory history) {
        Loss loss = history.loss();
        for (Write write : history.writes()) {
            long offset = write.acknowledgedOffset;
            if (offset >= 0 && loss == null && write.position != null) {
                require(
                        offset == write.position.sequence() - 1,
                        "An acknowledged offset is not the record's place",
                        write,
                        offset);
            }
            if (offset >= 0 && (loss == null || !(loss.mayTake(write) || loss.mayRenumber(write)))) {
                long found = read.getOrDefault(write, offset);
                require(found == offset, "A record is not read at its acknowledged offset", write, offset, found);
            }
        }
    }
}
