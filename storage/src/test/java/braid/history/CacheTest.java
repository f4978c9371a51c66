package braid.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CacheTest {
    @Test
    void largeKeysAreDroppedThoughTheirValuesFit() {
        Cache<Integer, String> cache = new Cache<>(() -> 1_000);

        for (int key = 0; key < 5; key++) {
            cache.put(key, 400, "value", 1);
        }

        assertThat(cache.get(2)).isNull();
        assertThat(cache.get(3)).isEqualTo("value");
        assertThat(cache.get(4)).isEqualTo("value");
    }
}
