package braid.model;

import static braid.model.Partitioner.ANY;
import static braid.model.Partitioner.AUTO;
import static braid.model.Partitioner.CRC32;
import static braid.model.Partitioner.MURMUR2;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyRuleTest {
    private final KeyRule oneKeyShort = KeyRule.of(AUTO)
            .after(
                    List.of(MURMUR2),
                    IntStream.range(1, KeyRule.FIRST_KEYS).boxed().toList());

    @Test
    void aKeyThatFitsNoCandidateEndsTheCheckOnlyAmongTheFirstKeys() {
        KeyRule firm = oneKeyShort.after(List.of(MURMUR2, CRC32), List.of(0));

        assertThat(oneKeyShort.after(List.of(CRC32), List.of(0)).inForce()).isEqualTo(ANY);
        assertThat(firm.inForce()).isEqualTo(MURMUR2);
        assertThat(firm.refuses(List.of(CRC32))).isTrue();
        assertThat(firm.after(List.of(CRC32), List.of(-1))).isEqualTo(firm);
    }

    @Test
    void aKeyCountsOnce() {
        assertThat(oneKeyShort.after(List.of(MURMUR2), List.of(1, 2, 3))).isEqualTo(oneKeyShort);
        assertThat(oneKeyShort.inForce()).isEqualTo(AUTO);
    }

    @Test
    void aDeclaredPartitionerHoldsFromTheFirstKey() {
        assertThat(KeyRule.of(CRC32).refuses(List.of(MURMUR2))).isTrue();
        assertThat(KeyRule.of(CRC32).takes(List.of(CRC32))).isTrue();
        assertThat(KeyRule.of(ANY).takes(List.of())).isTrue();
    }
}
