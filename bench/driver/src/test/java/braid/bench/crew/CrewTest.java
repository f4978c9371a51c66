package braid.bench.crew;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.bench.workload.Overrides;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadFile;
import braid.local.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrewTest {
    private static final Path TIDEWELL = Path.of("../../workloads/tidewell.json");
    private static final Workload WORKLOAD = WorkloadFile.read(TIDEWELL, Overrides.NONE);

    @Test
    void aFollowerWhoseClockIsAnHourOffKnowsTheLeadersTimeWithinItsStatedError() throws Exception {
        InetSocketAddress address = freeAddress();
        Future<Crew> meeting = meet(new Share(0, 2), address);
        Workload other = WorkloadFile.read(TIDEWELL, new Overrides(List.of("seed=2"), 1, 1));
        assertThatThrownBy(() -> Crew.meet(new Share(1, 2), address, other)).hasMessageContaining("different workload");

        try (Crew follower = new Follower(
                        new Share(1, 2), address, WORKLOAD, () -> System.nanoTime() / 1000 + 3_600_000_000L);
                Crew leader = meeting.get()) {
            long before = leader.nowMicros();
            long estimate = follower.nowMicros();
            long after = leader.nowMicros();
            long error = follower.takeClockErrorMicros();

            assertThat(estimate).isBetween(before - error, after + error);
            assertThat(error).isLessThan(60_000_000);
        }
    }

    @Test
    void theErrorCoversTheWorstSplitOfARoundTripAndGrowsWithAge() {
        ClockEstimate estimate = new ClockEstimate();
        estimate.offer(0, 5000, 400); // The other clock is 5,000 ahead, and the way there took no time.
        estimate.offer(1000, 9000, 9000); // A slow trip is ignored.

        assertThat(estimate.offset()).isEqualTo(4800);
        assertThat(estimate.takeWorstError(400)).isEqualTo(201);
        assertThat(estimate.takeWorstError(1_000_400)).isEqualTo(401);
    }

    @Test
    void aSlowFirstTripCountsOnlyForTheTimeInWhichItWasUsed() {
        ClockEstimate estimate = new ClockEstimate();
        estimate.offer(0, 0, 4_000_000);
        estimate.offer(4_000_000, 0, 4_000_400);

        assertThat(estimate.takeWorstError(4_000_400)).isEqualTo(2_000_001);
        assertThat(estimate.takeWorstError(4_000_400)).isEqualTo(201);
    }

    @Test
    void aConnectionThatIsSlowToGreetHoldsUpNoOtherAndIsStillHeard() throws Exception {
        InetSocketAddress address = freeAddress();
        Future<Crew> meeting = meet(new Share(0, 4), address);
        try (Crew first = Crew.meet(new Share(1, 4), address, WORKLOAD);
                Channel slow = new Channel(new Socket(address.getAddress(), address.getPort()));
                Crew second = Crew.meet(new Share(2, 4), address, WORKLOAD)) {
            slow.send(new Greeting(2, 4, Greeting.hashOf(WORKLOAD), false));
            assertThat(slow.receive(String.class)).contains("generator 2 already");

            try (Crew third = Crew.meet(new Share(3, 4), address, WORKLOAD);
                    Crew leader = meeting.get()) {
                List<Future<String>> pooled = Stream.of(third, second, first, leader)
                        .map(crew -> start(
                                () -> crew.pool(crew.share().index(), Integer.class, List::toString, String.class)))
                        .toList();
                for (Future<String> result : pooled) {
                    assertThat(result.get()).isEqualTo("[0, 1, 2, 3]");
                }
            }
        }
    }

    @Test
    void everyWorkerFallsToExactlyOneGenerator() {
        for (int count : List.of(1, 7, 100, 300)) {
            for (int place = 0; place < 240; place++) {
                int team = place / 4;
                int worker = place % 4;
                assertThat(IntStream.range(0, count)
                                .filter(index -> new Share(index, count).hasWorker(WORKLOAD, team, worker)))
                        .hasSize(1);
            }
        }
    }

    private static InetSocketAddress freeAddress() throws IOException {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.reserveOne());
    }

    private static Future<Crew> meet(Share share, InetSocketAddress address) {
        return start(() -> Crew.meet(share, address, WORKLOAD));
    }

    private static <T> Future<T> start(Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        new Thread(task).start();
        return task;
    }
}
