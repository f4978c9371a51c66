package braid.audit.drive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyOrderChecksumTest {
    private final long sound = digest("a1", "a2", "b3");

    @Test
    void theOrderAcrossKeysIsFree() {
        assertThat(digest("b3", "a1", "a2")).isEqualTo(sound);
    }

    @Test
    void anythingElseShows() {
        assertThat(digest("a2", "a1", "b3")).as("reordered").isNotEqualTo(sound);
        assertThat(digest("a1", "a1", "b3")).as("one lost and one repeated").isNotEqualTo(sound);
        assertThat(digest("b1", "b2", "a3")).as("under other keys").isNotEqualTo(sound);
    }

    private static long digest(String... changes) {
        KeyOrderChecksum tally = new KeyOrderChecksum();
        for (String change : changes) {
            tally.add(change.substring(0, 1), change.substring(1));
        }
        return tally.digest();
    }
}
