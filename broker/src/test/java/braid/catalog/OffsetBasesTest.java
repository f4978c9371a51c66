package braid.catalog;

import static braid.protocol.KafkaProtocol.JUMP_LIMIT;
import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static braid.protocol.KafkaProtocol.SHIFT_STEP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog.Recovery;
import braid.model.BraidException;
import braid.protocol.Numbering;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OffsetBasesTest {
    private static final long ERA = 1_000_000_000_000_000L;
    private static final List<Integer> SHARDS = IntStream.range(0, 12).boxed().toList();

    @Test
    void erasOfEarlierReleasesKeepTheirOffsets() {
        List<Recovery> all =
                List.of(recovery(0, 0), recovery(1, 7 * SHIFT_STEP), recovery(2, 0), recovery(3, -LEAST_JUMP));

        OffsetBases bases = OffsetBases.of(2, 0, 0, all, SHARDS);

        assertThat(bases.first()).isEqualTo(2 * ERA);
        assertThat(bases.bases())
                .containsExactly(
                        3 * ERA,
                        4 * ERA + 7 * SHIFT_STEP,
                        5 * ERA + 7 * SHIFT_STEP,
                        5 * ERA + 7 * SHIFT_STEP + LEAST_JUMP);
    }

    @Test
    void oneCommandMakesOneJumpHoweverManyShardsItRecovers() {
        List<Recovery> all =
                SHARDS.stream().map(shard -> recovery(shard, -LEAST_JUMP)).toList();

        assertThat(OffsetBases.of(0, 0, 0, all, SHARDS).last()).isEqualTo(LEAST_JUMP);
    }

    @Test
    void eachRestoreByAnEarlierReleaseMovesTheBeginningOfNewFeeds() {
        Schema.UsedEras unused = new Schema.UsedEras(0, 0);
        Recovery longAgo = recovery(0, 7 * SHIFT_STEP);
        long lost = OffsetBases.firstOffsetOf(unused, List.of(longAgo));
        long once = OffsetBases.firstOffsetOf(unused, List.of(longAgo, recovery(0, 8 * SHIFT_STEP)));
        long again = OffsetBases.firstOffsetOf(unused, List.of(longAgo, recovery(0, 9 * SHIFT_STEP)));

        assertThat(List.of(once, again))
                .doesNotHaveDuplicates()
                .allMatch(first -> first >= lost + LEAST_JUMP && first % SHIFT_STEP == 0);
    }

    @Test
    void newFeedHasRoomForFiftyJumpsWhateverCameBefore() {
        List<Recovery> all = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            all.add(recovery(0, i < 20 ? 0 : i * SHIFT_STEP - JUMP_LIMIT));
            long first = OffsetBases.firstOffsetOf(new Schema.UsedEras(8_000, OffsetBases.MAX_DROPS), all);

            assertThat(OffsetBases.of(0, first, OffsetBases.lastJumpOf(all), all, SHARDS)
                            .last())
                    .isEqualTo(first)
                    .isLessThan((1L << 53) - 50 * JUMP_LIMIT);
        }
    }

    /** A stream grows longer than any jump, and each command takes back some of it, to another point in each shard. */
    @Test
    void keptOffsetsKeepTheirPositionsAndLostOnesAreRefused() {
        Random random = new Random(1);
        for (int run = 0; run < 200; run++) {
            List<Long> eras = new ArrayList<>();
            List<Long> bases = new ArrayList<>();
            long base = random.nextInt(3) * LEAST_JUMP;
            Numbering numbering = new Numbering(0, base, eras, bases);
            TreeMap<Long, Long> given = new TreeMap<>();
            List<Long> lost = new ArrayList<>();
            long end = random.nextBoolean() ? 0 : 2 * JUMP_LIMIT;
            for (int command = 0; command < 5; command++) {
                for (int i = random.nextInt(8); i > 0; i--) {
                    end++;
                    given.put(end, numbering.offsetAt(end));
                }
                base += random.nextLong(LEAST_JUMP, JUMP_LIMIT);
                long before = end;
                for (int shard = random.nextInt(3); shard >= 0; shard--) {
                    long kept = Math.max(0, before - random.nextInt(6));
                    eras.add(kept);
                    bases.add(base);
                    end = Math.min(end, kept);
                }
                lost.addAll(given.tailMap(end, false).values());
                given.tailMap(end, false).clear();

                given.forEach((position, offset) ->
                        assertThat(numbering.positionOf(offset)).isEqualTo(position));
                lost.forEach(offset ->
                        assertThatThrownBy(() -> numbering.positionOf(offset)).isInstanceOf(BraidException.class));
            }
        }
    }

    private static Recovery recovery(int shard, long shift) {
        return Recovery.ofAll(
                SHARDS.stream().map(each -> each == shard ? 1 : Recovery.SPARED).toList(), List.of(), List.of(), shift);
    }
}
