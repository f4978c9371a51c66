package braid.topic;

import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.ProducerBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Picks the requests of an intake's next round. They go in order of arrival. Small ones may also join a round that is full, if none
 * that they pass has any of their tables. So a flood delays only its own table, and loses no turn.
 */
final class RoundFiller {
    private static final int EXTRA_BYTES = KafkaProtocol.PRODUCE_BYTES / 16;

    interface Waiting {
        List<ProducerBatch> batches();

        long bytes();
    }

    private RoundFiller() {}

    /** Removes them from the queue. It goes no further than the first that is not ready. */
    static <W extends Waiting> List<W> take(Collection<W> queue, Predicate<W> isReady) {
        List<W> taken = new ArrayList<>();
        Set<Integer> passedTables = new HashSet<>();
        long room = KafkaProtocol.PRODUCE_BYTES;
        for (Iterator<W> requests = queue.iterator(); requests.hasNext(); ) {
            W next = requests.next();
            if (!isReady.test(next)) {
                break;
            } else if (next.bytes() <= room
                    && (passedTables.isEmpty()
                            || next.batches().stream().noneMatch(batch -> passedTables.contains(batch.table())))) {
                requests.remove();
                taken.add(next);
                room -= next.bytes();
            } else {
                room += passedTables.isEmpty() ? EXTRA_BYTES : 0;
                next.batches().forEach(batch -> passedTables.add(batch.table()));
            }
        }
        return taken;
    }
}
