package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.NodeMemory;
import braid.model.FairShare;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FairMemoryTest {
    private static final long MIB = 1 << 20;

    private long nanos;
    private final MemoryBudget budget = new MemoryBudget(new NodeMemory(400 * MIB), () -> nanos);
    private final List<String> evicted = new ArrayList<>();

    @Test
    void aTokenThatHoldsMostLosesItsConnectionsBeforeALargerAndOlderOneOfAnother() {
        hold("search", 10);
        nanos += 5_000_000_000L;
        for (int i = 0; i < 300; i++) {
            hold("crawler", 1);
        }

        assertThat(evicted).isNotEmpty().containsOnly("crawler");
        assertThat(budget.byToken()).containsEntry("search", 10 * MIB);
    }

    @Test
    void aConnectionThatHasLongHeldALittleIsNotTakenForStalledAtItsNextRequest() {
        MemoryBudget.Share idle = budget.newShare(ImmediateEventExecutor.INSTANCE, () -> evicted.add("idle"));
        idle.set(500);
        nanos += 20_000_000_000L;
        budget.newShare(ImmediateEventExecutor.INSTANCE, () -> evicted.add("stalled"))
                .set(99 * MIB);
        nanos += 100_000_000;
        idle.set(2 * MIB);

        assertThat(evicted).containsExactly("stalled");
    }

    @Test
    void eachGreedyAccountGetsFourFifthsOfWhatIsLeftButEveryoneTogetherGetsAll() {
        FairShare places = new FairShare(1000);
        assertThat(List.of("a", "b", "c", FairShare.EVERYONE))
                .map(account -> takeAll(places, account))
                .containsExactly(800L, 160L, 32L, 8L);

        places.add("a", -800);
        assertThat(places.holdings()).doesNotContainKey("a");
        assertThat(takeAll(places, "b")).isEqualTo(768);
    }

    private static long takeAll(FairShare places, String account) {
        boolean took = true;
        while (took) {
            took = places.tryTake(account);
        }
        return places.heldBy(account);
    }

    private void hold(String token, long mebibytes) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.attr(MemoryBudget.TOKEN).set(token);
        budget.newShare(ImmediateEventExecutor.INSTANCE, () -> evicted.add(token))
                .chargedTo(channel)
                .set(mebibytes * MIB);
    }
}
