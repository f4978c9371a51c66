package braid.simulation.outage;

import static org.assertj.core.api.Assertions.assertThat;

import braid.replication.ReplicationProtocol.PeerMessage;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Envelope;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class HandBackTest extends Story {
    @Test
    void aRestartedNodeLeadsNoShardWhileItStillCatchesUpOnAnother() {
        start(3, 12, 100, 2);
        SimNode restarted = node(1);
        List<Integer> itsShards = shardsLedBy(restarted);
        restarted.host.kill();
        pass(1);
        int late = itsShards.get(0);
        network.intercept((from, to, envelope, forward) ->
                forward.accept(to.equals(restarted.name()) ? without(late, envelope) : envelope, 0));

        restarted.startIfDown();
        pass(3);
        assertThat(SimCluster.shardOn(restarted, itsShards.get(1)).replica().isTrusted())
                .isTrue();
        assertThat(shardsLedBy(restarted)).isEmpty();

        network.intercept(null);
        pass(3);
        assertThat(shardsLedBy(restarted)).isEqualTo(itsShards);
    }

    private List<Integer> shardsLedBy(SimNode node) {
        return IntStream.range(0, 12)
                .filter(shard -> leaderOf(shard) == node)
                .boxed()
                .toList();
    }

    private static Envelope without(int shard, Envelope envelope) {
        if (!(envelope.message() instanceof PeerMessage all)) {
            return envelope;
        }
        return new Envelope(
                0,
                new PeerMessage(
                        all.incarnation(),
                        all.sequence(),
                        all.token(),
                        all.echo(),
                        all.wanted(),
                        all.raftMessages().stream()
                                .filter(message -> message.shard() != shard)
                                .toList(),
                        all.diskFull(),
                        all.heard(),
                        all.processes(),
                        all.remembers(),
                        all.diskSlow()));
    }
}
