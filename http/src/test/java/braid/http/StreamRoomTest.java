package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StreamRoomTest {
    /** Takes three streams with batches of 100 bytes. */
    private final StreamRoom room = new StreamRoom(1_200);

    private final List<String> ended = new ArrayList<>();

    @Test
    void theStreamThatHasGoneLongestWithoutSendingMakesRoom() {
        StreamRoom.Share live = sending("live", 100);
        sending("stalled", 100);
        sending("slow", 100);
        live.onSending(1);
        assertThat(ended).isEmpty();

        sending("new", 100);
        assertThat(ended).containsExactly("stalled");
    }

    @Test
    void aStreamThatHasEndedOrHasReadNothingTakesNoRoom() {
        sending("idle", 0);
        sending("done", 300).giveBack();
        sending("large", 300);
        sending("next", 1);
        assertThat(ended).containsExactly("large");
    }

    @Test
    void aBatchLargerThanTheRoomIsStillSent() {
        sending("other", 1);
        sending("huge", 1_000).onSending(1_000);
        assertThat(ended).containsExactly("other");
    }

    private StreamRoom.Share sending(String name, int batchBytes) {
        StreamRoom.Share share = room.newShare(() -> ended.add(name));
        share.onSending(batchBytes);
        return share;
    }
}
