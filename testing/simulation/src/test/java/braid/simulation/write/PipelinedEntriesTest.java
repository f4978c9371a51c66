package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.protocol.WriteProtocol;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Batches come together that fill several entries of one shard, two each, so that those are encoded at once. */
class PipelinedEntriesTest extends Story {
    private long partition;

    @BeforeEach
    void startWithOneShard() {
        start(new Plan(3, 1, Policy.DEFAULT, Tuning.DEFAULT), 5, 1);
        save("key");
        partition = PartitionIds.of(cluster.createTable("large", 1, "").id(), 0);
        pass(1);
    }

    @Test
    void theyAreSavedInOrderAndARepeatOnlyOnce() {
        List<Ack> acks = send(batch(1, 1), batch(1, 2), batch(1, 3), batch(1, 2), batch(1, 4));

        assertThat(acks).extracting(ack -> ack.sequences()[0]).containsExactly(1L, 2L, 3L, 2L, 4L);
    }

    @Test
    void noneIsSavedBehindAnInvalidOneOfItsSessionAndOtherSessionsGoOn() {
        Batch invalid = batch(1, 1, partition + 1);

        List<Ack> acks = send(invalid, batch(2, 1), batch(1, 2), batch(2, 2), batch(1, 3), batch(2, 3));

        assertThat(acks)
                .filteredOn(ack -> ack.session() == 1)
                .extracting(ack -> ack.failure() == null ? null : ack.failure().code())
                .containsExactly(ErrorCode.INVALID_ARGUMENT, ErrorCode.OUT_OF_ORDER, ErrorCode.OUT_OF_ORDER);
        assertThat(acks)
                .filteredOn(ack -> ack.session() == 2)
                .extracting(ack -> ack.sequences()[0])
                .containsExactly(1L, 2L, 3L);
    }

    private List<Ack> send(Batch... batches) {
        List<Ack> acks = new ArrayList<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Written written) {
                acks.addAll(written.acks());
            } else {
                forward.accept(envelope, 0);
            }
        });
        SimNode proxy = followerOf(0);
        int leader = leaderOf(0).id();
        proxy.host
                .loop()
                .execute(() -> proxy.node().context().peers().send(leader, new WriteProtocol.Write(List.of(batches))));
        await(() -> acks.size() == batches.length);
        network.intercept(null);
        return acks;
    }

    private Batch batch(long session, long number) {
        return batch(session, number, partition);
    }

    private Batch batch(long session, long number, long toPartition) {
        ByteWriter changes = new ByteWriter();
        changes.writeVarint(toPartition);
        ChangeFormat.write(changes, Bytes.utf8("key"), Bytes.of(new byte[600_000]), List.of());
        return new Batch(
                0, session, SimCluster.shardOn(leaderOf(0), 0).closedStamp(), number, 0, changes.view(), false);
    }
}
