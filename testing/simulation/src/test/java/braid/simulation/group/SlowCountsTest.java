package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.shard.ShardProtocol.Counted;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards whose history is so busy that each count takes seconds. One stream's lag takes a dozen of them in a row. */
class SlowCountsTest {
    private final Rig rig = new Rig(1, 4);

    /** A count of 8 s can begin before the request's time is up, and end after the client's. */
    @ParameterizedTest
    @ValueSource(ints = {1_500_000, 8_000_000})
    void aGroupIsShownBeforeItsClientGivesUp(int countMicros) {
        rig.world.await(rig.client.groups().checkpoints("team", Rig.FEED, Start.earliest()));
        rig.writeRound();
        rig.world
                .network()
                .intercept((from, to, envelope, wire) ->
                        wire.accept(envelope, envelope.message() instanceof Counted ? countMicros : 0));
        long asked = rig.world.nowMicros();

        var status = rig.world.await(rig.client.groups().show("team"));

        assertThat(rig.world.nowMicros() - asked).isLessThan(15_000_000);
        assertThat(status.streams())
                .hasSize(4)
                .anyMatch(stream -> stream.lag().toString().contains("no time left"));
    }
}
