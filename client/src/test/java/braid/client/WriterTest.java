package braid.client;

import static braid.client.Refusals.assertRefused;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol.Time;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.OpenSession;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Routes;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.testing.World;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriterTest {
    private static final long TICK_MICROS = 5_000;

    private record Received(String node, Link link, Write write) {}

    private final List<Received> received = new ArrayList<>();
    private final List<String> saved = new ArrayList<>();
    private final Map<Long, List<Ack>> receipts = new HashMap<>();
    private long forgottenThrough;
    private BiFunction<String, Batch, Ack> answer = (node, batch) -> save(batch);
    private final ScriptedCluster cluster = new ScriptedCluster(this::script);
    private final World world = cluster.world;
    private final BraidClient client = cluster.client().build();
    private final Writer writer = client.writer();

    @Test
    void aBusyWriterSendsOneMessageATickToOneProxy() {
        world.await(writer.put("orders", "first", ""));
        received.clear();
        writeSteadily(1000, 100);
        world.await(writer.flush());

        assertThat(saved).hasSize(1001);
        assertThat(received).hasSizeBetween(20, 24);
        assertThat(received.stream().map(Received::node).distinct()).hasSize(1);
    }

    @Test
    void aBacklogWaitsInTheWriterWhileItsShardRefuses() {
        String key = keyIn(0);
        world.await(writer.put("orders", key, ""));
        answer = (node, batch) -> refusal(batch, ErrorCode.OVERLOADED);
        received.clear();
        for (int i = 0; i < 8000; i++) {
            var unused = writer.put("orders", key, "x".repeat(1000));
        }
        world.runFor(500_000);
        assertThat(received).isNotEmpty().allMatch(each -> bytesOf(each.write) < 64 << 10);

        answer = (node, batch) -> save(batch);
        world.await(writer.flush());
        assertThat(saved).hasSize(8001);
        assertThat(received).anyMatch(each -> bytesOf(each.write) > 1 << 20);
    }

    @Test
    void aWriterOpensItsOtherSessionsAheadOfTheirFirstWrites() {
        world.await(writer.put("orders", keyIn(0), ""));
        world.runFor(500_000);
        world.network().setLatency(1000, 1000);
        long start = world.nowMicros();
        world.await(writer.put("orders", keyIn(3), ""));
        assertThat(world.nowMicros() - start).as("one round trip").isLessThan(3000);
    }

    @Test
    void aLoneWriteDoesNotWaitForTheTick() {
        world.await(writer.put("orders", "key", "1"));
        world.network().setLatency(100, 100);
        for (int i = 0; i < 5; i++) {
            world.runFor(20 * TICK_MICROS + 1000);
            long start = world.nowMicros();
            world.await(writer.put("orders", "key", "2"));
            assertThat(world.nowMicros() - start).isLessThan(1000);
        }
    }

    @Test
    void writesAreSavedOnceAndInOrderThroughLostAnswersAndRefusals() {
        answer = (node, batch) -> switch (world.random().nextInt(12)) {
            case 0 -> refusal(batch, ErrorCode.NOT_LEADER);
            case 1 -> {
                save(batch);
                yield refusal(batch, ErrorCode.UNAVAILABLE);
            }
            case 2 -> null;
            default -> save(batch);
        };
        List<CompletableFuture<Saved>> results = new ArrayList<>();
        for (int i = 0; i < 500; i++) {
            results.add(writer.put("orders", "key", "" + i));
            world.runFor(3000);
            if (i % 50 == 49) {
                world.network().resetConnections("client");
            }
        }
        world.await(writer.flush());

        assertThat(saved)
                .isEqualTo(IntStream.range(0, 500).mapToObj(i -> "key=" + i).toList());
        assertThat(results.stream().map(result -> (int) result.join().sequence()))
                .containsExactlyElementsOf(IntStream.rangeClosed(1, 500).boxed().toList());
    }

    @Test
    void aRefusingShardIsAskedNoMoreOftenThanItSays() {
        world.await(writer.put("orders", "key", "first"));
        answer = (node, batch) -> null;
        for (int i = 0; i < 30; i++) {
            var unused = writer.put("orders", "key", "" + i);
            world.runFor(TICK_MICROS);
        }
        answer = (node, batch) -> refusal(batch, ErrorCode.NOT_LEADER);
        last().link.send(new Resend(List.of(0, 1, 2, 3), false));
        received.clear();
        world.runFor(Duration.ofMillis(500));

        assertThat(received).hasSizeBetween(8, 11);
    }

    @Test
    void aProxyThatSavesNothingIsLeftWithinASecondAndTriedAgainLater() {
        world.await(writer.put("orders", "key", "1"));
        String preferred = last().node;
        answer = (node, batch) -> node.equals(preferred) ? refusal(batch, ErrorCode.UNAVAILABLE) : save(batch);
        long start = world.nowMicros();
        world.await(writer.put("orders", "key", "2"));
        assertThat(world.nowMicros() - start).isLessThan(1_000_000);

        answer = (node, batch) -> save(batch);
        writeSteadily(100, 100_000);
        assertThat(received.subList(received.size() - 20, received.size()))
                .allMatch(each -> each.node.equals(preferred));
    }

    @Test
    void aSessionThatFleesToACutOffProxyDoesNotStallThereAgain() {
        world.await(writer.put("orders", "key", "1"));
        String preferred = last().node;
        long start = world.nowMicros();
        answer = (node, batch) -> !node.equals(preferred)
                ? refusal(batch, ErrorCode.UNAVAILABLE)
                : world.nowMicros() - start < 850_000 ? null : save(batch);
        world.await(writer.put("orders", "key", "2"));

        assertThat(world.nowMicros() - start).isLessThan(1_200_000);
    }

    @Test
    void aKilledProxyIsLeftAtOnce() {
        world.await(writer.put("orders", "key", "1"));
        world.host(last().node).kill();
        long start = world.nowMicros();
        world.await(writer.put("orders", "key", "2"));

        assertThat(world.nowMicros() - start).isLessThan(20_000);
    }

    @Test
    void aForgottenSessionFailsItsWritesAndIsReplaced() {
        world.await(writer.put("orders", "key", "1"));
        long forgotten = lastSession();
        answer = (node, batch) ->
                batch.session() == forgotten ? refusal(batch, ErrorCode.WRITER_FORGOTTEN) : save(batch);

        assertRefused(
                ErrorCode.WRITER_FORGOTTEN, "may or may not", () -> world.await(writer.put("orders", "key", "2")));
        assertRefused(ErrorCode.WRITER_FORGOTTEN, "may or may not", () -> world.await(writer.flush()));
        world.await(writer.put("orders", "key", "3"));
        world.await(writer.flush());
        assertThat(saved).containsExactly("key=1", "key=3");
    }

    @Test
    void anIdleSessionIsReplacedOnlyIfTheShardMayHaveForgottenIt() {
        world.await(writer.put("orders", "key", "1"));
        long first = lastSession();
        world.runFor(Duration.ofMinutes(4));
        world.await(writer.put("orders", "key", "2"));
        assertThat(lastSession()).isEqualTo(first);

        world.runFor(Duration.ofMinutes(6));
        world.await(writer.put("orders", "key", "3"));
        assertThat(lastSession()).isEqualTo(first);

        forgottenThrough = 1;
        world.runFor(Duration.ofMinutes(6));
        world.await(writer.put("orders", "key", "4"));
        assertThat(lastSession()).isNotEqualTo(first);
    }

    @Test
    void aStuckShardIsPushedBackAndLeavesRoomForTheOthers() {
        Writer small = cluster.client().writeBufferBytes(100_000).build().writer();
        world.await(small.put("orders", keyIn(0), ""));
        answer = (node, batch) -> batch.shard() == 0 ? null : save(batch);
        List<CompletableFuture<Saved>> stuck = new ArrayList<>();

        assertRefused(ErrorCode.OVERLOADED, "not taken", () -> {
            for (int i = 0; i < 100; i++) {
                stuck.add(small.put("orders", keyIn(0), "x".repeat(1000)));
            }
        });
        assertThat(stuck).hasSizeBetween(40, 50);
        world.await(small.put("orders", keyIn(1), "flows"));

        answer = (node, batch) -> save(batch);
        world.await(small.flush());
        world.await(small.put("orders", keyIn(0), "has room again"));
    }

    @Test
    void aFloodIntoAShardThatFallsSilentHardlyDelaysTheOthers() {
        world.await(writer.put("orders", keyIn(1), ""));
        String key = keyIn(0);
        for (int i = 0; i < 20_000; i++) {
            var unused = writer.put("orders", key, "x".repeat(1000));
        }
        world.runUntil(() -> saved.size() > 5_000);
        answer = (node, batch) -> batch.shard() == 0 ? null : save(batch);
        for (int i = 0; i < 20; i++) {
            world.runFor(100_000);
            long start = world.nowMicros();
            world.await(writer.put("orders", keyIn(1), "flows"));
            assertThat(world.nowMicros() - start).isLessThan(4 * TICK_MICROS);
        }
    }

    @Test
    void aBusyWriterWhoseWayBecomesMuchLongerCatchesUp() {
        String value = "x".repeat(2000);
        int written = 0;
        for (; written < 25_000; written++) {
            if (written == 3_000) {
                world.network().delay("client", Duration.ofMillis(170));
            }
            var unused = writer.put("orders", "key" + written, value);
            world.runFor(1000);
        }

        assertThat(written - saved.size()).as("under a second's worth").isLessThan(1000);
    }

    @Test
    void theLargestValuesAreSplitOverBatchesAndMessages() {
        for (int i = 0; i < 24; i++) {
            var unused = writer.put("orders", Bytes.utf8(keyIn(i % 4)), Bytes.of(new byte[Limits.VALUE_BYTES]));
        }
        world.await(writer.flush());

        assertThat(saved).hasSize(24);
        for (Received each : received) {
            List<Integer> sizes = each.write.batches().stream()
                    .map(batch -> batch.changes().length())
                    .toList();
            assertThat(sizes).allMatch(size -> size <= Limits.BATCH_BYTES);
            assertThat(sizes.stream().mapToInt(size -> size).sum()).isLessThan(Limits.FRAME_BYTES / 2);
        }
    }

    @Test
    void badInputIsRefusedAndNothingIsSent() {
        assertRefused(ErrorCode.INVALID_ARGUMENT, "key is empty", () -> world.await(writer.put("orders", "", "x")));
        assertRefused(
                ErrorCode.TOO_LARGE,
                "limit",
                () -> world.await(writer.put("orders", "key", "x".repeat(Limits.VALUE_BYTES + 1))));
        assertRefused(ErrorCode.NOT_FOUND, "No such table", () -> world.await(writer.put("nothing", "key", "x")));
        assertRefused(
                ErrorCode.INVALID_ARGUMENT, "tables: orders", () -> world.await(writer.put("changes", "key", "x")));
        assertRefused(
                ErrorCode.INVALID_ARGUMENT,
                "HOST:PORT",
                () -> BraidClient.builder().servers("a:1,b"));

        assertThat(received).isEmpty();
    }

    @Test
    void aFlushAnswersForTheWritesBeforeItsCallAndForNoLaterOne() {
        var unused = writer.put("orders", "key", "1");
        CompletableFuture<Void> first = writer.flush();
        unused = writer.put("nothing", "key", "2");
        CompletableFuture<Void> second = writer.flush();

        assertRefused(ErrorCode.NOT_FOUND, "No such table", () -> world.await(second));
        world.await(first);
    }

    @Test
    void aWriteDoesNotJoinOneFromBeforeAFlush() {
        world.await(writer.put("orders", "key", "1"));
        answer = (node, batch) -> refusal(batch, ErrorCode.WRITER_FORGOTTEN);
        var unused = writer.put("orders", "key", "2");
        CompletableFuture<Void> first = writer.flush();
        unused = writer.put("orders", "key", "3");
        CompletableFuture<Void> second = writer.flush();

        assertRefused(ErrorCode.WRITER_FORGOTTEN, "may or may not", () -> world.await(first));
        assertRefused(ErrorCode.WRITER_FORGOTTEN, "may or may not", () -> world.await(second));
    }

    @Test
    void anotherThreadsFlushDoesNotTakeAFailureFromTheThreadThatWrote() {
        var unused = writer.put("nothing", "key", "1");
        List<CompletableFuture<Void>> others = new ArrayList<>();
        CompletableFuture.runAsync(() -> others.add(writer.flush())).join();
        assertRefused(ErrorCode.NOT_FOUND, "No such table", () -> world.await(others.get(0)));

        assertRefused(ErrorCode.NOT_FOUND, "No such table", () -> world.await(writer.flush()));
        world.await(writer.flush());
    }

    @Test
    void closingLeavesNobodyWaiting() {
        world.await(writer.put("orders", "key", "1"));
        answer = (node, batch) -> null;
        CompletableFuture<Saved> sent = writer.put("orders", "key", "2");
        CompletableFuture<Void> flushed = writer.flush();
        world.runFor(Duration.ofMillis(100));
        client.close();

        assertRefused(ErrorCode.CLOSED, "may or may not", () -> world.await(sent));
        assertRefused(ErrorCode.CLOSED, "closed", () -> world.await(flushed));
        assertRefused(ErrorCode.CLOSED, "closed", () -> world.await(writer.put("orders", "key", "3")));
        assertRefused(ErrorCode.CLOSED, "closed", () -> world.await(client.describe("orders")));
    }

    private void script(String node, Dispatcher dispatcher) {
        dispatcher.serve(
                GetRoutes.class,
                (link, get) -> completedFuture(new Routes(
                        List.of(new WriteProtocol.Route(0, ScriptedCluster.ADDRESSES)),
                        false,
                        new Time(world.host(node).loop().wallMicros(), TICK_MICROS, 1))));
        dispatcher.serve(
                OpenSession.class,
                (link, open) -> completedFuture(new SessionOpened(1, LeaderTime.UNKNOWN, forgottenThrough, 0)));
        dispatcher.on(Write.class, (link, write) -> {
            received.add(new Received(node, link, write));
            List<Ack> acks = new ArrayList<>();
            write.batches().forEach(batch -> acks.add(answer.apply(node, batch)));
            link.send(new Written(acks.stream().filter(ack -> ack != null).toList()));
        });
    }

    /** Does what a shard does: saves the next batch, repeats an old answer, and refuses a gap. */
    private Ack save(Batch batch) {
        List<Ack> session = receipts.computeIfAbsent(batch.session(), unused -> new ArrayList<>());
        if (batch.number() > session.size() + 1) {
            return refusal(batch, ErrorCode.OUT_OF_ORDER);
        }
        if (batch.number() > session.size()) {
            int before = saved.size();
            ChangeFormat change = new ChangeFormat();
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
                in.readVarint();
                change.read(in);
                saved.add(change.key().text() + "=" + change.value().text());
            }
            long[] sequences = IntStream.rangeClosed(before + 1, saved.size())
                    .asLongStream()
                    .toArray();
            session.add(new Ack(batch.shard(), batch.session(), batch.number(), 1, sequences, null));
        }
        return session.get((int) batch.number() - 1);
    }

    private static Ack refusal(Batch batch, ErrorCode code) {
        return Ack.refusing(batch, new BraidException(code, "Refused."));
    }

    private void writeSteadily(int count, long apartMicros) {
        for (int i = 0; i < count; i++) {
            var unused = writer.put("orders", "key" + i, "");
            world.runFor(apartMicros);
        }
    }

    private static int bytesOf(Write write) {
        return write.batches().stream()
                .mapToInt(batch -> batch.changes().length())
                .sum();
    }

    private Received last() {
        return received.get(received.size() - 1);
    }

    private long lastSession() {
        return last().write.batches().get(0).session();
    }

    private static String keyIn(int shard) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "key" + i)
                .filter(key -> ScriptedCluster.TABLE.foundingShardOf(ScriptedCluster.TABLE.partitionOf(Bytes.utf8(key)))
                        == shard)
                .findFirst()
                .orElseThrow();
    }
}
