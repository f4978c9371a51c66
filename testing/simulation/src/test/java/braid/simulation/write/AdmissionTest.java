package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.SimCluster.Plan;
import braid.simulation.Story;
import braid.testing.SimHost;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch is checked while the block that it shares with other writers' batches is made. */
class AdmissionTest extends Story {
    private static final int PARTITIONS = 20;
    private static final Bytes KEY = Bytes.utf8("key");

    private enum Flaw {
        WRONG_PARTITION,
        CUT_SHORT
    }

    private final List<Ack> answers = new ArrayList<>();
    private Link link;

    @BeforeEach
    void connect() {
        start(new Plan(3, 1, Policy.DEFAULT, tuning(64 << 10, 4, 1_024, 64 << 10)), PARTITIONS, 1);
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.on(Written.class, (from, written) -> answers.addAll(written.acks()));
        SimHost host = cluster.newHost("writer");
        link = new Links(host.loop(), host.network(), dispatcher, () -> Hello.of(0, LinkProtocol.CLIENT, ""))
                .dial(node(0).address());
    }

    @ParameterizedTest
    @EnumSource
    void badBatchHoldsUpOnlyItsOwnSession(Flaw flaw) {
        Bytes good = change(0);
        Bytes bad = flaw == Flaw.WRONG_PARTITION ? change(1) : new Bytes(good.array(), 0, good.length() - 1);

        assertThat(send(batch(1, 1, good), batch(2, 1, bad), batch(2, 2, good), batch(3, 1, good)))
                .containsExactly(1L, ErrorCode.INVALID_ARGUMENT, ErrorCode.OUT_OF_ORDER, 2L);
        assertThat(send(batch(2, 1, good), batch(2, 2, good))).containsExactly(3L, 4L);
    }

    /** Returns for each batch its change's sequence number, or why it was refused. */
    private List<Object> send(Batch... batches) {
        answers.clear();
        link.send(new Write(List.of(batches)));
        world.runUntil(() -> answers.size() == batches.length);
        return answers.stream()
                .<Object>map(ack -> ack.failure() == null
                        ? ack.sequences()[0]
                        : ack.failure().code())
                .toList();
    }

    private static Batch batch(long session, long number, Bytes changes) {
        return new Batch(0, session, 0, number, 0, changes, false);
    }

    private Bytes change(int partitionsOff) {
        ByteWriter changes = new ByteWriter();
        changes.writeVarint(PartitionIds.of(orders.id(), (orders.partitionOf(KEY) + partitionsOff) % PARTITIONS));
        ChangeFormat.write(changes, KEY, KEY, List.of());
        return changes.view();
    }
}
