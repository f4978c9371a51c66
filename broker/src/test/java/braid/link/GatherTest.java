package braid.link;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.testing.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatherTest {
    private static final long TICK = 20_000;

    private static final long SHORT_TICK = 6_000;
    private static final long SILENCE = SHORT_TICK / 20;

    private final World world = new World(1);
    private final Loop loop = world.host("node").loop();
    private final StringBuilder batch = new StringBuilder();
    private final List<String> batches = new ArrayList<>();
    private long tick = TICK;
    private long pace;
    private final Gather gather = new Gather(loop, () -> tick, () -> pace, () -> {
        batches.add(batch.toString());
        batch.setLength(0);
    });

    @Test
    void aLoneMessageGoesAtOnceAndSoDoesASecond() {
        hear("a", 10);
        hear("b", 10);
        assertThat(batches).containsExactly("a", "b");
    }

    @Test
    void aRoundGoesAsSoonAsItsRegularSourcesAreHeard() {
        makeRegular("abc");
        hear("a", 500);
        hear("b", 500);
        hear("c", 10);
        assertThat(batches).containsExactly("abc");
    }

    @Test
    void aStragglerHoldsUpTheOthersForAQuarterOfATickAndThenWaitsForNobody() {
        makeRegular("abc");
        hear("ab", TICK / 4 + 10);
        assertThat(batches).containsExactly("ab");
        hear("c", 10);
        assertThat(batches).containsExactly("ab", "c");
    }

    @Test
    void aSourceThatHasStoppedIsWaitedForOnceAtAShortTick() {
        tick = SHORT_TICK;
        makeRegular("abc");
        hear("ab", tick);
        hear("ab", SILENCE + 10);
        assertThat(batches).containsExactly("ab", "ab");
    }

    @Test
    void atALongTickOneThinRoundDoesNotCutUpTheNextAndAStoppedSourceIsForgotten() {
        makeRegular("abc");
        hear("a", TICK);
        batches.clear();
        hear("a", TICK / 10);
        hear("b", TICK / 10);
        hear("c", TICK - TICK / 5);
        assertThat(batches).containsExactly("abc");

        IntStream.range(0, 8).forEach(round -> hear("ab", TICK));
        batches.clear();
        hear("ab", 10);
        assertThat(batches).containsExactly("ab");
    }

    @Test
    void noRoundOfAShortTickWaitsForTheSourcesThatHappenToHaveNothing() {
        tick = SHORT_TICK;
        Random random = new Random(1);
        for (double chance : new double[] {0.99, 0.4}) {
            int prompt = 0;
            for (int round = -10; round < 200; round++) {
                batches.clear();
                StringBuilder sources = new StringBuilder();
                IntStream.range(0, 64)
                        .filter(source -> random.nextDouble() < chance)
                        .forEach(sources::appendCodePoint);
                sources.chars().forEach(source -> hear(Character.toString(source), 10));
                world.runFor(SILENCE);
                prompt += round >= 0 && batches.equals(List.of(sources.toString())) ? 1 : 0;
                world.runFor(tick - SILENCE - 10L * sources.length());
            }
            assertThat(prompt).isGreaterThanOrEqualTo(198);
        }
    }

    @Test
    void sourcesThatKeepNoRhythmShareAFewBatchesAndNoneIsLeftBehind() {
        for (char source = 0; source < 1_000; source++) {
            hear(String.valueOf(source), TICK / 100);
        }
        world.runFor(2 * TICK);
        assertThat(batches).hasSizeLessThan(30);
        assertThat(String.join("", batches)).hasSize(1_000);
    }

    @Test
    void aFullNodeLetsWholeRoundsGoAtItsPaceAndEachAsSoonAsItIsComplete() {
        makeRegular("abc");
        pace = tick * 5 / 2;
        int prompt = 0;
        for (int round = 0; round < 100; round++) {
            int before = batches.size();
            hear("ab", 500);
            hear("c", 10);
            prompt += batches.size() - before;
            world.runFor(tick - 510);
        }
        assertThat(prompt).isEqualTo(batches.size()).isBetween(40, 41);
        assertThat(batches).allMatch(each -> each.matches("(abc){1,3}"));
    }

    @Test
    void atAFullNodeAStragglerWaitsForTheNextTurnAndNothingIsLeftIfNoRoundFollows() {
        makeRegular("abc");
        pace = 2 * tick;
        hear("ab", tick / 3);
        hear("c", tick - tick / 3);
        assertThat(batches).containsExactly("ab");
        hear("abc", tick);
        hear("abc", tick);
        assertThat(batches).containsExactly("ab", "cabc");
        world.runFor(2 * tick);
        assertThat(batches).containsExactly("ab", "cabc", "abc");
    }

    private void makeRegular(String sources) {
        hear(sources, tick);
        hear(sources, tick);
        batches.clear();
    }

    private void hear(String sources, long thenMicros) {
        loop.execute(() -> sources.chars().forEach(source -> {
            batch.append((char) source);
            gather.heard(source);
        }));
        world.runFor(thenMicros);
    }
}
