package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.protocol.WriteProtocol;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Written;
import braid.shard.Command;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules on batch numbers, as a user of the client library meets them. */
class WritersTest extends Story {
    @Test
    void aBatchThatOvertakesALostOneIsRefusedAndBothAreSavedInOrder() {
        start(3, 1, 5, 1);
        save("key");
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof WriteProtocol.Write) {
                network.intercept(null);
            } else {
                forward.accept(envelope, 0);
            }
        });
        writer.write(orders, "key", "lost on the way");
        world.runFor(100_000);
        save("key");
        assertThat(readToEnd(reader(0)).changes).hasSize(3).isEqualTo(cluster.history.writes());
    }

    /** The copy meets its original in the same entry, in one that is not yet committed, and in the applied log. */
    @Test
    void aBatchThatComesTwiceIsSavedOnce() {
        start(3, 1, 5, 1);
        for (long micros = 0; micros < 20_000; micros += 1 + micros / 2) {
            long delay = micros;
            network.intercept((from, to, envelope, forward) -> {
                forward.accept(envelope, 0);
                if (envelope.message() instanceof WriteProtocol.Write) {
                    forward.accept(envelope, delay);
                }
            });
            save("key");
        }
        pass(1);
        assertThat(readToEnd(reader(0)).changes).isEqualTo(cluster.history.writes());
    }

    /** Only the number of other writers makes a shard forget one, whatever the clocks say. */
    @ParameterizedTest
    @ValueSource(ints = {300, 10_000})
    void aRetryFromAForgottenWriterIsRefusedAndNotSavedAgain(int others) {
        start(3, 1, 5, 1);
        List<ErrorCode> answers = new ArrayList<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Written && to.equals(writer.host.name())) {
                network.isolate(to);
                network.blackHoleConnections(to);
                network.intercept(null);
            } else {
                forward.accept(envelope, 0);
            }
        });
        Write unheard = writer.mayBeRefused(answers::add).write(orders, "key", "saved, but its writer never hears");
        pass(1);
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofHours(2)));
        saveFromNewSessions(others);
        network.heal();
        world.runUntil(writer::isDone);
        assertThat(readToEnd(reader(0)).changes).containsOnlyOnce(unheard);
        assertThat(answers).isEqualTo(others < 10_000 ? List.of() : List.of(ErrorCode.WRITER_FORGOTTEN));
    }

    @Test
    void aQuietWriterThatWasForgottenGoesOn() {
        start(3, 1, 5, 1);
        save("key");
        saveFromNewSessions(10_000);
        pass(300);

        Write later = save("key");

        assertThat(readToEnd(reader(0)).changes).hasSize(2).endsWith(later);
    }

    @Test
    void aQuietWriterThatWasForgottenGoesOnAfterARestoreThatKeptItsWrites() {
        start(3, 1, 5, 1);
        save("key");
        saveFromNewSessions(10_000);
        restore(backUp(), Duration.ZERO);
        pass(300);

        Write later = save("key");

        assertThat(readToEnd(reader(0)).changes).hasSize(2).endsWith(later);
    }

    private void saveFromNewSessions(int count) {
        Table table = cluster.createTable("others", 1, "");
        ByteWriter changes = new ByteWriter();
        changes.writeVarint(PartitionIds.of(table.id(), 0));
        ChangeFormat.write(changes, Bytes.utf8("other"), Bytes.EMPTY, List.of());
        SimNode leader = leaderOf(0);
        long since = SimCluster.shardOn(leader, 0).closedStamp();
        List<Batch> batches = LongStream.range(0, count)
                .mapToObj(session -> new Batch(0, session, since, 1, 0, changes.view(), false))
                .toList();
        leader.host.loop().execute(() -> {
            var unused = SimCluster.shardOn(leader, 0).submit(new Command.Append(batches));
        });
        pass(1);
    }
}
