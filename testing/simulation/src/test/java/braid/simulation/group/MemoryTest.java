package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.group.CoordinatorProtocol.Forward;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Position;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.wire.Bytes;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Groups of 48 streams on nodes whose heaps have room for a few hundred. */
class MemoryTest {
    private static final long SMALL_HEAP = 16 << 20;
    private static final int MANY = 1000;
    private static final int AT_ONCE = 50;

    /** How many groups fit the small heap. Each of two other nodes may admit one more. */
    private static final long ROOM = 352;

    private final Rig rig = new Rig(1, 48);
    private final braid.client.Groups groups = rig.client.groups();

    @Test
    void aGroupThatTheHeapHasNoRoomForIsRefusedWhileTheOthersGoOn() {
        restartWith(SMALL_HEAP);
        long made = fill();
        assertThat(made).isBetween(ROOM, ROOM + 2);
        rig.assertRefused(ErrorCode.TOO_LARGE, "heap of 16 MiB", create("late"));

        assertGoesOn("g0");
        IntStream.rangeClosed(1, 3).forEach(number -> rig.world.await(groups.drop("g" + number)));
        rig.runFor(2000);
        rig.world.await(create("late"));
    }

    @Test
    void groupsThatGrowInSmallStepsFindAnEndToo() {
        restartWith(4 << 20);
        KafkaGroup stored = rig.world.await(write(KafkaGroup.NONE, 300_000));
        int bytes = 300_000;
        while (bytes < 523_000) {
            bytes += 1000;
            stored = rig.world.await(write(stored, bytes));
        }

        rig.assertRefused(ErrorCode.TOO_LARGE, "larger heap", write(stored, bytes + 1000));
        rig.world.await(write(stored, bytes + 10));
    }

    @Test
    void groupsThatWereStoredBeyondTheRoomGoOn() {
        assertThat(fill()).isEqualTo(MANY);
        restartWith(SMALL_HEAP);

        rig.assertRefused(ErrorCode.TOO_LARGE, "larger heap", create("late"));
        assertThat(rig.world.await(groups.list())).hasSize(MANY);
        assertGoesOn("g0");
    }

    @Test
    void aGroupCannotGrowMuchBeyondTheRoom() {
        restartWith(SMALL_HEAP);
        KafkaGroup stored = rig.world.await(write(KafkaGroup.NONE, 10));
        KafkaGroup other = new KafkaGroup(0, List.of(), List.of(), Bytes.of(new byte[900_000]));
        rig.world.await(groups.change("other", ticket -> new WriteKafkaGroup("other", other, ticket)));
        fill();

        stored = rig.world.await(write(stored, 100_000));
        rig.assertRefused(ErrorCode.TOO_LARGE, "larger heap", write(stored, 900_000));
        rig.world.await(write(stored, 100_100));
    }

    @Test
    void aGroupWithoutRoomForItsFeedsNewStreamsCanBeShownAndDropped() {
        rig.resize(1);
        fill();
        rig.world.await(rig.client.admin().createFeed("narrow", List.of("orders"), 1));
        rig.world.await(groups.checkpoints("grown", "narrow", Start.earliest()));
        restartWith(SMALL_HEAP);
        resizeWithoutRoom();

        assertThat(rig.world.await(groups.show("grown")).streams()).hasSize(48);
        rig.world.await(groups.drop("grown"));
    }

    @Test
    void aGroupFollowsAResizeThoughThereIsNoRoomForNewOnes() {
        restartWith(SMALL_HEAP);
        rig.world.await(rig.client.admin().createFeed("narrow", List.of("orders"), 1));
        List<String> names = IntStream.range(0, 12).mapToObj(i -> "grown" + i).toList();
        names.forEach(name -> rig.world.await(groups.checkpoints(name, "narrow", Start.earliest())));
        fill();
        rig.world.await(rig.client.admin().resize("narrow", 48));

        for (String name : names) {
            rig.world.await(rig.client.joinAsync(GroupOptions.of(name, "narrow")));
            assertThat(rig.world.await(groups.show(name)).streams())
                    .hasSize(48)
                    .noneMatch(stream -> stream.worker().isEmpty());
        }
    }

    @Test
    void aKafkaGroupCanGrowBackAfterAResizeHasTakenTheRoom() {
        restartWith(SMALL_HEAP);
        KafkaGroup stored = rig.world.await(write(KafkaGroup.NONE, 10));
        rig.world.await(rig.client.admin().createFeed("narrow", List.of("orders"), 1));
        List<String> names = IntStream.range(0, 500).mapToObj(i -> "grown" + i).toList();
        names.forEach(name -> rig.world.await(groups.checkpoints(name, "narrow", Start.earliest())));
        resizeWithoutRoom();
        names.forEach(name -> rig.world.await(groups.checkpoints(name, "narrow", Start.earliest())));

        rig.world.await(write(stored, 100_000));
    }

    @Test
    void aWorkerWhoseGroupHasNoRoomForAResizeIsToldAndTheGroupGoesOnOnceThereIsRoom() {
        assertThat(fill()).isEqualTo(MANY);
        rig.world.await(rig.client.admin().createFeed("narrow", List.of("orders"), 1));
        GroupOptions options = GroupOptions.of("grown", "narrow").startingAt(Start.earliest());
        GroupWorker worker = rig.world.await(rig.client.joinAsync(options));
        restartWith(8 << 20);
        resizeWithoutRoom();
        rig.runFor(30_000);

        assertThatThrownBy(() -> {
                    while (worker.poll() != null) {
                        rig.runFor(1);
                    }
                })
                .isInstanceOfSatisfying(
                        BraidException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.TOO_LARGE))
                .hasMessageContainingAll("new streams of 'narrow'", "heap of 8 MiB");
        assertThat(rig.world.await(groups.show("grown")).group().workers()).isEmpty();
        rig.assertRefused(ErrorCode.TOO_LARGE, "heap of 8 MiB", rig.client.joinAsync(options));

        IntStream.range(0, MANY / 2).forEach(number -> rig.world.await(groups.drop("g" + number)));
        rig.runFor(2000);
        rig.world.await(rig.client.joinAsync(options));
    }

    @Test
    void aResizeThatWouldLeaveAGroupWithoutRoomIsRefusedAndEndsNoWorker() {
        assertThat(fill()).isEqualTo(MANY);
        rig.world.await(rig.client.admin().createFeed("narrow", List.of("orders"), 1));
        rig.world.await(rig.client.admin().createFeed("unread", List.of("orders"), 1));
        GroupWorker worker = rig.world.await(
                rig.client.joinAsync(GroupOptions.of("grown", "narrow").startingAt(Start.earliest())));
        restartWith(8 << 20);

        rig.assertRefused(
                ErrorCode.TOO_LARGE, "heap of 8 MiB", rig.client.admin().resize("narrow", 48));
        rig.world.await(rig.client.admin().resize("unread", 48));

        rig.runFor(5_000);
        assertThat(worker.poll()).isNull();
        IntStream.range(0, MANY / 2).forEach(number -> rig.world.await(groups.drop("g" + number)));
        rig.runFor(2000);
        rig.world.await(rig.client.admin().resize("narrow", 48));
    }

    @Test
    void commitsOfLargeGroupsDoNotPileUpInTheLog() {
        restartWith(64 << 20);
        KafkaGroup stored = KafkaGroup.NONE;
        long most = 0;
        for (int i = 0; i < 30; i++) {
            stored = rig.world.await(write(stored, 900_000 + i));
            rig.runFor(100);
            most = Math.max(most, rig.heldSinceCheckpoint("kafka"));
        }
        assertThat(most).isLessThan(3 << 20);
    }

    @Test
    void aNarrowGroupDoesNotMakeMonitoringMeasureManyWideOnesAtOnce() {
        rig.world.await(rig.client.admin().createFeed("narrow", List.of("orders"), 1));
        rig.world.await(groups.checkpoints("a", "narrow", Start.earliest()));
        restartWith(SMALL_HEAP);
        long made = fill();
        Map<Long, Integer> askedAt = new HashMap<>();
        rig.world.network().intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof Forward forward && forward.fromMemory()) {
                askedAt.merge(rig.world.nowMicros(), 1, Integer::sum);
            }
            wire.accept(envelope, 0);
        });

        assertThat(rig.world.await(rig.client.call(new Diagnose())).groups()).isEqualTo(made + 1);
        assertThat(Collections.max(askedAt.values())).isLessThan(20);
    }

    /** Resizes a feed whose groups lose their room just after the resize has been admitted. */
    private void resizeWithoutRoom() {
        long heapBytes = rig.host(0).heapBytes();
        IntStream.range(0, 3).forEach(node -> rig.host(node).setHeapBytes(1L << 30));
        var resize = rig.client.admin().resize("narrow", 48);
        rig.world.runUntil(rig::hasProposal);
        IntStream.range(0, 3).forEach(node -> rig.host(node).setHeapBytes(heapBytes));
        rig.world.await(resize);
    }

    private void restartWith(long heapBytes) {
        for (int node = 0; node < 3; node++) {
            rig.host(node).kill();
            rig.host(node).setHeapBytes(heapBytes);
        }
        IntStream.range(0, 3).forEach(rig::start);
        rig.world.await(rig.client.admin().awaitReady());
    }

    /** Asks for many groups, fifty at once, and returns how many were made. */
    private long fill() {
        long made = 0;
        for (int first = 0; first < MANY; first += AT_ONCE) {
            made += IntStream.range(first, first + AT_ONCE).mapToObj(number -> create("g" + number)).toList().stream()
                    .filter(this::isAdmitted)
                    .count();
        }
        return made;
    }

    private boolean isAdmitted(CompletableFuture<?> creation) {
        try {
            rig.world.await(creation);
            return true;
        } catch (BraidException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE);
            return false;
        }
    }

    private CompletableFuture<List<Cursor>> create(String name) {
        return groups.checkpoints(name, Rig.FEED, Start.earliest());
    }

    private CompletableFuture<KafkaGroup> write(KafkaGroup before, int bytes) {
        KafkaGroup value = new KafkaGroup(before.revision(), List.of(), List.of(), Bytes.of(new byte[bytes]));
        return groups.change("kafka", ticket -> new WriteKafkaGroup("kafka", value, ticket));
    }

    /** Workers come to a group that had none, so that each seat gets a holder and a longer checkpoint. */
    private void assertGoesOn(String name) {
        List<Position> before =
                rig.world.await(create(name)).stream().map(Cursor::position).toList();
        Team team = new Team(rig, name, false);
        Team.Worker worker = team.hire();
        rig.writeRound();
        rig.runFor(5000);
        worker.leave();
        assertThat(rig.lagOf(rig.show(team))).isZero();
        assertThat(rig.world.await(create(name))).extracting(Cursor::position).doesNotContainAnyElementsOf(before);
    }
}
