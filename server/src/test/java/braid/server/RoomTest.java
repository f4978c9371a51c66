package braid.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RoomTest {
    private final Room room = new Room(1_000);
    private final List<String> evicted = new ArrayList<>();

    @Test
    void aFullRoomEvictsTheShareThatHasGoneLongestUnchanged() {
        Room.Share live = holding("live", 300);
        holding("stalled", 300);
        holding("slow", 300);
        live.set(300);
        assertThat(evicted).isEmpty();

        holding("new", 300);
        assertThat(evicted).containsExactly("stalled");
    }

    @Test
    void aShareThatIsEmptyOrClosedTakesNoRoomAndIsNotEvicted() {
        holding("idle", 0);
        Room.Share done = holding("done", 900);
        done.close();
        done.set(900);
        holding("large", 900);
        holding("next", 100);
        assertThat(evicted).containsExactly("large");
    }

    @Test
    void aCrowdedRoomEvictsOnlyThoseThatHaveStalledLongEnough() {
        holding("early", 100);
        room.onSweep();
        holding("late", 600);
        room.onSweep();
        room.evict(2);
        assertThat(evicted).containsExactly("early");
        assertThat(room.isCrowded()).isTrue();
    }

    private Room.Share holding(String name, long bytes) {
        Room.Share share = room.newShare(() -> evicted.add(name));
        share.set(bytes);
        room.makeWay();
        return share;
    }
}
