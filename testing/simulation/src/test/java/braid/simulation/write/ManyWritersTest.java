package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.Stamps;
import braid.model.Table;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster;
import braid.simulation.Story;
import braid.testing.SimHost;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More writers than the nodes' heaps can remember. */
class ManyWritersTest extends Story {
    private static final int HEAP = 4 << 20;

    /** A session takes at least 160 bytes, and all may take a quarter of the heap. */
    private static final int MORE_THAN_FIT = 8_000;

    private static final int ROUND = 200;

    private final List<Batch> saved = new ArrayList<>();
    private final List<Ack> firstAnswers = new ArrayList<>();
    private Table table;
    private long sessions;

    @BeforeEach
    void startSmall() {
        start(3, 1, 5, 1);
        table = cluster.createTable("others", 1, "");
        cluster.nodes.forEach(node -> node.host.setHeapBytes(HEAP));
    }

    @Test
    void idleWritersMakeWayAndEveryReplicaForgetsTheSame() {
        node(2).host.setHeapBytes(HEAP + HEAP / 8);
        while (saved.size() < MORE_THAN_FIT) {
            assertThat(sendFromNewWriters()).isEmpty();
            pass(3);
        }

        List<Boolean> remembered = remembered();
        assertThat(remembered).isSorted().startsWith(false);
        assertThat(remembered).filteredOn(each -> each).hasSizeBetween(2_000, HEAP / 4 / 160);
        cluster.nodes.forEach(node -> node.host.setHeapBytes(1L << 30));
        for (int i = 0; i < 3; i++) {
            leaderOf(0).restart();
            awaitHealth();
            assertThat(remembered()).isEqualTo(remembered);
        }
    }

    @ExpectedToFail
    void aWriterIsRememberedThroughFewerThanTenThousandOthers() {
        while (saved.size() < MORE_THAN_FIT) {
            assertThat(sendFromNewWriters()).isEmpty();
            pass(3);
        }

        assertThat(remembered().get(0)).as(ExpectedToFail.SYMPTOM).isTrue();
    }

    @Test
    void newWritersWaitWhileAllOthersAreAtWork() {
        List<ErrorCode> refusals = List.of();
        while (refusals.isEmpty() && saved.size() < MORE_THAN_FIT) {
            refusals = sendFromNewWriters();
            world.runFor(200_000);
        }

        assertThat(refusals).containsOnly(ErrorCode.OVERLOADED);
        assertThat(remembered()).containsOnly(true);
        pass(30);
        assertThat(sendFromNewWriters()).isEmpty();
    }

    @Test
    void aCrowdedHeapForgetsNobodyUnlessNewWritersCome() {
        for (int i = 0; i < 10; i++) {
            assertThat(sendFromNewWriters()).isEmpty();
        }
        cluster.nodes.forEach(node -> node.host.setPartInUse(0.95));
        pass(60);
        save("key");

        assertThat(remembered()).filteredOn(each -> !each).hasSize(2);
    }

    @Test
    void aLibrarysRetryIsAnsweredAfterLargeWritersHaveTakenTheRoomForReceipts() {
        table = cluster.createTable("wide", 2_000, "");
        Batch distinct = loadOf(1, 200, i -> "key" + i);
        List<Batch> alike = List.of(loadOf(2, 200, i -> "same" + i), loadOf(3, 200, i -> "same" + i));
        long[] first = send(List.of(distinct)).get(0).sequences();
        send(alike);
        for (int session = 4;
                SimCluster.shardOn(leaderOf(0), 0).sessions().stampOfStripped(alike.get(1)) == Stamps.NONE
                        && session < 300;
                session++) {
            send(List.of(loadOf(session, 2_000, i -> "load" + i)));
        }

        Ack again = send(List.of(distinct)).get(0);
        assertThat(again.failure()).isNull();
        assertThat(again.sequences()).isEqualTo(first);
        assertThat(send(alike))
                .allSatisfy(ack -> assertThat(ack.sequences()).hasSize(200).containsOnly(0));
    }

    private Batch loadOf(long session, int count, IntFunction<String> keys) {
        ByteWriter changes = new ByteWriter();
        for (int i = 0; i < count; i++) {
            Bytes key = Bytes.utf8("other" + keys.apply(i));
            changes.writeVarint(PartitionIds.of(table.id(), table.partitionOf(key)));
            ChangeFormat.write(changes, key, Bytes.EMPTY, List.of());
        }
        return new Batch(0, session, SimCluster.shardOn(leaderOf(0), 0).closedStamp(), 1, 0, changes.view(), false);
    }

    /** Returns the refusals. */
    private List<ErrorCode> sendFromNewWriters() {
        ByteWriter changes = new ByteWriter();
        changes.writeVarint(PartitionIds.of(table.id(), 0));
        ChangeFormat.write(changes, Bytes.utf8("other"), Bytes.EMPTY, List.of());
        long since = SimCluster.shardOn(leaderOf(0), 0).closedStamp();
        List<Batch> batches = LongStream.generate(() -> ++sessions)
                .limit(ROUND)
                .mapToObj(session -> new Batch(0, session, since, 1, 0, changes.view(), true))
                .toList();
        List<Ack> answers = send(batches);
        List<ErrorCode> refusals = new ArrayList<>();
        for (int i = 0; i < ROUND; i++) {
            if (answers.get(i).failure() == null) {
                saved.add(batches.get(i));
                firstAnswers.add(answers.get(i));
            } else {
                refusals.add(answers.get(i).failure().code());
            }
        }
        return refusals;
    }

    /** Retries every saved batch, which must get its first answer or be told that it is forgotten. */
    private List<Boolean> remembered() {
        List<Boolean> remembered = new ArrayList<>();
        for (int from = 0; from < saved.size(); from += ROUND) {
            for (Ack again : send(saved.subList(from, Math.min(saved.size(), from + ROUND)))) {
                if (again.failure() == null) {
                    assertThat(again.sequences())
                            .isEqualTo(firstAnswers.get(remembered.size()).sequences());
                } else {
                    assertThat(again.failure().code()).isEqualTo(ErrorCode.WRITER_FORGOTTEN);
                }
                remembered.add(again.failure() == null);
            }
        }
        return remembered;
    }

    private List<Ack> send(List<Batch> batches) {
        List<Ack> answers = new ArrayList<>();
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.on(Written.class, (from, written) -> answers.addAll(written.acks()));
        SimHost host = cluster.newHost("writer");
        Link link = new Links(host.loop(), host.network(), dispatcher, () -> Hello.of(0, LinkProtocol.CLIENT, ""))
                .dial(leaderOf(0).address());
        link.send(new Write(batches));
        world.runUntil(() -> answers.size() == batches.size());
        host.kill();
        answers.sort(Comparator.comparingLong(Ack::session));
        return answers;
    }
}
