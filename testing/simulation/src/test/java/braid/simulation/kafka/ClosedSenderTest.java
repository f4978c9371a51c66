package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.server.BatchSender;
import braid.server.FrontendContext;
import braid.server.Parts;
import braid.server.PlainSessions;
import braid.server.WriteScope;
import braid.simulation.SimEventLoop;
import braid.simulation.SimFrontends;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A frontend that cannot reach its own node stops serving its tokens, though they are valid. */
final class ClosedSenderTest extends Story {
    @Test
    void aWriteThatIsCutShortDoesNotBlameItsToken() throws IOException {
        start(3, 3, 30, 1);
        SimNode node = cluster.nodes.get(0);
        SimHost host = node.host;
        FrontendContext context = new FrontendContext(
                SimFrontends.sharedOf(host, node.node()), host.loop(), host.network(), new SimEventLoop(host.loop()));
        BatchSender sender = new BatchSender(context, "");
        sender.close();

        var refusedAsClosed = new PlainSessions(host.loop(), sender)
                .save(
                        new WriteScope(context),
                        new Parts(changes, partition -> 0, Limits.BATCH_BYTES).add(0, Bytes.EMPTY))
                .handle((ack, failure) -> failure != null && Futures.isRefusal(failure, ErrorCode.CLOSED));

        assertThat(world.await(refusedAsClosed)).isTrue();
    }
}
