package braid.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.link.Dispatcher;
import braid.link.LinkProtocol.Time;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.LogPoint;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.CheckSaved;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.OpenSession;
import braid.protocol.WriteProtocol.Routes;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.protocol.WriteProtocol.Written;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A writer against scripted shards that end at random, lose answers, and are told of by nodes that are behind. */
class MovingShardsTest {
    private static final long SLOTS = ScriptedCluster.TABLE.shards() * Table.SLOTS_PER_SHARD;

    private final List<List<ShardRange>> maps = new ArrayList<>(
            List.of(ShardMap.founding(ScriptedCluster.TABLE.shards()).ranges()));
    private final Map<String, List<Integer>> saved = new TreeMap<>();
    private final Map<Long, List<Ack>> receipts = new HashMap<>();
    private final Random random = new Random(1);
    private final ScriptedCluster cluster = new ScriptedCluster(this::script);
    private final Writer writer = cluster.client().build().writer();
    private int nextShard = ScriptedCluster.TABLE.shards();
    private boolean losesAnswers;
    private boolean endedShardsLostWrites;

    @Test
    void eachWriteIsSavedOnceAndInTheOrderOfItsKey() {
        losesAnswers = true;
        Map<String, List<Integer>> written = new TreeMap<>();
        for (int i = 0; i < 20_000; i++) {
            String key = "key" + random.nextInt(50);
            written.computeIfAbsent(key, first -> new ArrayList<>()).add(i);
            var unused = writer.put("orders", key, Integer.toString(i));
            cluster.world.runFor(random.nextInt(4000));
            if (random.nextInt(100) == 0) {
                move(1 + random.nextInt(5));
            }
        }
        cluster.world.await(writer.flush());

        assertThat(maps).hasSizeGreaterThan(100);
        assertThat(saved).isEqualTo(written);
    }

    @Test
    void aLossInAShardThatHasEndedFailsTheNextWriteToItsSlots() {
        cluster.world.await(writer.put("orders", "key", "1"));
        move(1);
        endedShardsLostWrites = true;
        String elsewhere = IntStream.range(0, 99)
                .mapToObj(i -> "other" + i)
                .filter(key -> slotOf(key) / Table.SLOTS_PER_SHARD != slotOf("key") / Table.SLOTS_PER_SHARD)
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() -> cluster.world.await(writer.put("orders", elsewhere, "2")))
                .hasMessageContaining("may have lost writes");
        cluster.world.await(writer.put("orders", "key", "3"));
        assertThat(saved).isEqualTo(Map.of("key", List.of(1, 3)));
    }

    private void move(int shards) {
        List<ShardRange> next = new ArrayList<>();
        for (int i = 0; i < shards; i++) {
            next.add(new ShardRange(
                    nextShard++, SLOTS * i / shards, SLOTS * (i + 1) / shards, maps.size(), ShardRange.OPEN));
        }
        maps.add(next);
    }

    private void script(String node, Dispatcher dispatcher) {
        dispatcher.serve(
                GetRoutes.class,
                (link, get) -> completedFuture(new Routes(
                        List.of(new WriteProtocol.Route(0, ScriptedCluster.ADDRESSES)),
                        false,
                        new Time(cluster.world.host(node).loop().wallMicros(), 5_000, 1),
                        maps.get(Math.max(0, maps.size() - 1 - random.nextInt(losesAnswers ? 3 : 1))))));
        dispatcher.serve(
                OpenSession.class, (link, open) -> completedFuture(new SessionOpened(1, LeaderTime.UNKNOWN, 0, 0)));
        dispatcher.serve(
                CheckSaved.class,
                (link, check) -> completedFuture(
                        new WriteProtocol.SavedChecked(endedShardsLostWrites ? LogPoint.START : check.point())));
        dispatcher.on(WriteProtocol.Write.class, (link, write) -> {
            List<Ack> acks = write.batches().stream().map(this::save).toList();
            if (!losesAnswers || random.nextInt(50) > 0) {
                link.send(new Written(acks));
            }
        });
    }

    private Ack save(WriteProtocol.Batch batch) {
        List<Ack> session = receipts.computeIfAbsent(batch.session(), unused -> new ArrayList<>());
        if (batch.number() <= session.size()) {
            return session.get((int) batch.number() - 1);
        }
        ShardRange open = new ShardMap(maps.get(maps.size() - 1)).range(batch.shard());
        if (open == null || batch.number() > session.size() + 1) {
            return Ack.refusing(
                    batch, new BraidException(open == null ? ErrorCode.MOVED : ErrorCode.OUT_OF_ORDER, "Refused."));
        }
        int count = 0;
        ChangeFormat change = new ChangeFormat();
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); count++) {
            in.readVarint();
            change.read(in);
            assertThat(open.contains(slotOf(change.key().text()))).isTrue();
            saved.computeIfAbsent(change.key().text(), first -> new ArrayList<>())
                    .add(Integer.valueOf(change.value().text()));
        }
        session.add(new Ack(batch.shard(), batch.session(), batch.number(), 1, new long[count], null));
        return session.get(session.size() - 1);
    }

    private static long slotOf(String key) {
        return ScriptedCluster.TABLE.slotOf(ScriptedCluster.TABLE.partitionOf(Bytes.utf8(key)));
    }
}
