package braid.shard;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.testing.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyPaceTest {
    private static final int PIECE_BYTES = 1_000_000;
    private static final long RETENTION_SECONDS = 40;

    @ParameterizedTest
    @ValueSource(longs = {62_000_000, 100_000_000, 500_000_000})
    void aCopyReachesTheEndOfAGrowingHistoryWithinTheRetention(long writeRate) {
        World world = new World(1);
        Loop loop = world.host("node").loop();
        CopyPace pace = new CopyPace(loop);
        long began = loop.nowMicros();
        double seconds = 0;

        for (long copied = 0; copied < writeRate * (RETENTION_SECONDS + seconds); copied += PIECE_BYTES) {
            world.await(pace.paidFor(PIECE_BYTES, writeRate));
            seconds = (loop.nowMicros() - began) / 1e6;
            assertThat(seconds).isLessThan(RETENTION_SECONDS);
        }
    }
}
