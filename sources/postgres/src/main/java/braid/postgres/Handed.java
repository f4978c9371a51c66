package braid.postgres;

import java.util.Collections;
import java.util.List;

/** How far the sink has been given changes. It outlives connections, so a reconnect hands nothing over twice. */
final class Handed {
    private final Position byEarlierCaptures;
    private Position last = Position.BEFORE_ALL;

    Handed(ChangeSink sink) {
        byEarlierCaptures = sink.highestPosition();
    }

    /** Earlier captures do not count, since the sink may have only some of their last changes. */
    boolean isNew(Position position) {
        return position.compareTo(last) > 0;
    }

    void add(Position position) {
        last = position;
    }

    Position highest() {
        return Collections.max(List.of(byEarlierCaptures, last));
    }
}
