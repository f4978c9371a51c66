package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readers that have seen changes which a forced recovery then gives up. */
final class LostReadersTest extends Story {
    /** The stream has given the shard away, and its nodes get none of the catalog's usual news. */
    @Test
    void aReaderOfLostChangesGetsNoNewerOnes() {
        LostRead read = new LostRead(this);

        List<String> late = cluster.replicasOf(2).stream().map(SimNode::name).toList();
        network.intercept((from, to, envelope, forward) -> {
            if (!(late.contains(to) && isNewsOfTheCatalog(envelope.message()))) {
                forward.accept(envelope, 0);
            }
        });
        read.loseTheChange();
        read.recover();
        read.writeNewer();
        pass(1);
        read.poll();
        network.intercept(null);

        assertThat(read.readUntilTold()).doesNotContain("newer");
    }

    /** It is back with its shard before it has heard from the catalog, and is the only node that the reader reaches. */
    @Test
    void aReaderOfLostChangesGetsNoNewerOnesFromANodeThatWasCutOffDuringTheRecovery() {
        LostRead read = new LostRead(this);
        read.stop();
        SimNode late = leaderOf(2);

        keepCatalogFrom(List.of(late));
        read.loseTheChange();
        cutFromPeers(late);
        read.recover();
        network.heal();
        pass(2);
        read.writeNewer();
        SimHost host = cluster.newHost("returning");
        cluster.nodes.stream().filter(node -> node != late).forEach(node -> network.cut(host.name(), node.name()));
        read.resumeWith(cluster.client(host));
        for (int second = 0; second < 30; second++) {
            pass(1);
            read.poll();
        }
        network.intercept(null);

        assertThat(read.readUntilTold()).doesNotContain("newer");
    }

    /** Its nodes get the same messages as while the others are only down, and must then serve. */
    @ExpectedToFail
    void aReaderOfALostChangeGetsNothingNewerFromAReplicaSetThatIsStillCutOff() {
        LostRead read = new LostRead(this);
        List<SimNode> apart = cluster.replicasOf(2);
        read.loseTheChange();
        for (SimNode other : cluster.nodes) {
            if (!apart.contains(other)) {
                apart.forEach(node -> network.cut(node.name(), other.name()));
            }
        }
        read.recover();
        read.writeNewer();
        pass(1);
        read.poll();
        network.heal();

        assertThat(read.readUntilTold()).as(ExpectedToFail.SYMPTOM).doesNotContain("newer");
    }

    private static boolean isNewsOfTheCatalog(Object message) {
        return message.getClass().getSimpleName().equals("Delta"); // The class is not public.
    }
}
