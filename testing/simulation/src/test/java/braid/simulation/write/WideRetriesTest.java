package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.link.Dispatcher;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.ChangeFormat;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard has no room to keep the sequence numbers of every wide request, but its history has them. */
class WideRetriesTest extends Story {
    @Test
    void aRetryGetsItsFirstAnswerHoweverWideTheRequestsSince() {
        startWith(Policy.DEFAULT);
        List<Ack> first = send(wide(1, "first", 1_000), wide(2, "second", 1_000));
        assertThat(first.get(1).stamp())
                .as("they share an entry")
                .isEqualTo(first.get(0).stamp());
        crowdOut();
        leaderOf(0).restart();
        awaitHealth();

        List<Ack> again = send(wide(1, "first", 1_000), wide(2, "second", 1_000));

        for (int i = 0; i < 2; i++) {
            assertThat(again.get(i).failure()).isNull();
            assertThat(again.get(i).stamp()).isEqualTo(first.get(i).stamp());
            assertThat(again.get(i).sequences()).isEqualTo(first.get(i).sequences());
        }
        assertThat(send(wide(1, "other", 1_000)).get(0).failure()).isNotNull();
    }

    /** The last part is small, but shares the fate of its writer's other receipts. */
    @Test
    void eachPartOfARetryThatTookSeveralBatchesGetsItsFirstAnswer() {
        startWith(Policy.DEFAULT);
        send(part(0, 0, "earlier", 1_000));
        List<Batch> parts = List.of(part(1, 0, "first", 1_000), part(1, 1, "second", 1_000), part(1, 2, "third", 1));
        List<Ack> first = parts.stream().map(part -> send(part).get(0)).toList();
        crowdOut();
        leaderOf(0).restart();
        awaitHealth();

        for (int i = 0; i < parts.size(); i++) {
            Ack again = send(parts.get(i)).get(0);
            assertThat(again.failure()).isNull();
            assertThat(again.stamp()).isEqualTo(first.get(i).stamp());
            assertThat(again.sequences()).isEqualTo(first.get(i).sequences());
        }
        assertThat(send(part(1, 0, "other", 1_000)).get(0).failure()).isNotNull();
        assertThat(send(part(1, 3, "fourth", 1_000)).get(0).failure()).isNull();
        assertThat(send(parts.get(0)).get(0).sequences()).isEqualTo(first.get(0).sequences());
    }

    @Test
    void oneThatCannotBeToldFromAnotherInItsEntryGetsNoGuess() {
        startWith(Policy.DEFAULT);
        Ack first = send(wide(1, "same", 1_000), wide(2, "same", 1_000)).get(1);
        crowdOut();

        assertSavedWithoutSequences(send(wide(2, "same", 1_000)).get(0), first);
    }

    @Test
    void oneWhoseChangesHaveExpiredIsStillKnownToBeSaved() {
        startWith(new Policy(Duration.ofMinutes(1), 0, Duration.ofDays(1)));
        Ack first = send(wide(1, "first", 1_000)).get(0);
        crowdOut();
        world.runFor(Duration.ofMinutes(3));

        assertSavedWithoutSequences(send(wide(1, "first", 1_000)).get(0), first);
    }

    private static void assertSavedWithoutSequences(Ack again, Ack first) {
        assertThat(again.failure()).isNull();
        assertThat(again.stamp()).isEqualTo(first.stamp());
        assertThat(again.sequences()).isEmpty();
    }

    private void startWith(Policy policy) {
        start(new Plan(1, 1, policy, tuning(1 << 20, 4, 64 << 10, 1 << 20)), 200_000, 1);
    }

    /** Some keys come twice. */
    private Batch wide(long session, String value, int keys) {
        ByteWriter changes = new ByteWriter();
        for (int i = 0; i < keys + 10; i++) {
            Bytes key = Bytes.utf8(Integer.toString(i % keys, Character.MAX_RADIX));
            changes.writeVarint(PartitionIds.of(orders.id(), orders.partitionOf(key)));
            ChangeFormat.write(changes, key, Bytes.utf8(value), List.of());
        }
        return new Batch(0, session, 0, 1, 0, changes.view(), true);
    }

    /** Returns a batch of writer 1, numbered as the HTTP frontend does. */
    private Batch part(int request, int index, String value, int keys) {
        long first = (request + 1) * 64L;
        return new Batch(0, 1, 0, first + index, first - 1, wide(1, value, keys).changes(), true);
    }

    /** Has other writers touch over a million partitions. */
    private void crowdOut() {
        for (int session = 100; session < 120; session++) {
            send(wide(session, "", 80_000));
        }
    }

    private List<Ack> send(Batch... batches) {
        List<Ack> answers = new ArrayList<>();
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.on(Written.class, (from, written) -> answers.addAll(written.acks()));
        SimHost host = cluster.newHost("writer");
        new Links(host.loop(), host.network(), dispatcher, () -> Hello.of(0, LinkProtocol.CLIENT, ""))
                .dial(node(0).address())
                .send(new Write(List.of(batches)));
        world.runUntil(() -> answers.size() == batches.length);
        answers.sort(Comparator.comparingLong(Ack::session));
        return answers;
    }
}
