package braid.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErasedKeys.Noted;
import braid.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ErasedKeysListTest {
    private static final int TABLES = 3;
    private static final int KEYS = 40;

    /** One replica adds them as it applies the log, and another reads them all from a checkpoint. */
    @Test
    void erasuresThatAreAddedOneByOneCoverWhatTheyDoWhenReadAtOnce() {
        Random random = new Random(1);
        Map<List<Integer>, Noted> lastOfKey = new HashMap<>();
        ErasedKeys added = ErasedKeys.NONE;
        for (long stamp = 10; stamp <= 2_000; stamp += 10) {
            int table = random.nextInt(TABLES);
            int key = random.nextInt(KEYS);
            int partition = table == 0 ? ErasedKey.ANY_PARTITION : key % 16;
            Noted noted = new Noted(new ErasedKey(table, partition, KeyDigest.of(keyOf(key)), stamp - 5), stamp);
            lastOfKey.put(List.of(table, key), noted);
            added = added.with(noted);

            assertThat(added)
                    .usingRecursiveComparison()
                    .isEqualTo(new ErasedKeys(List.copyOf(lastOfKey.values()), stamp));
        }
        for (int table = 0; table < TABLES; table++) {
            for (int key = 0; key < KEYS; key++) {
                Noted noted = lastOfKey.get(List.of(table, key));
                long through = noted == null ? 1 : noted.key().through();
                long partition = PartitionIds.of(table, key % 16);
                assertThat(added.covers(partition, through, keyOf(key))).isEqualTo(noted != null);
                assertThat(added.covers(partition, through + 1, keyOf(key))).isFalse();
            }
        }
    }

    private static Bytes keyOf(int number) {
        return Bytes.utf8("key" + number);
    }
}
