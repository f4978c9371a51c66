package braid.shard.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.model.Piece;
import braid.model.Run;
import braid.testing.World;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryPaceTest {
    private static final List<Piece> A_SECONDS_WORTH =
            Piece.of(List.of(new Run(1, 1, 1, 1, Bytes.of(new byte[100_000]))));

    private final World world = new World(1);
    private final Loop loop = world.host("node").loop();
    private final HistoryPace pace = new HistoryPace(loop, new HistoryRate(loop, () -> 10_000, () -> 0, 100_000));
    private final List<String> passed = new ArrayList<>();

    @Test
    void readersThatAreBehindTakeTurnsThatALiveOnePassesAndOneWhoLeftDoesNotUse() {
        pace.admit(A_SECONDS_WORTH, false, () -> passed.add("first"));
        pace.admit(A_SECONDS_WORTH, false, () -> passed.add("second"));
        pace.admit(A_SECONDS_WORTH, false, () -> false);
        pace.admit(A_SECONDS_WORTH, true, () -> passed.add("live"));
        pace.admit(A_SECONDS_WORTH, false, () -> passed.add("third"));
        assertThat(passed).containsExactly("first", "live");

        world.runFor(Duration.ofMillis(1_500));
        assertThat(passed).containsExactly("first", "live", "second");
        world.runFor(Duration.ofSeconds(1));
        assertThat(passed).endsWith("third");
    }
}
