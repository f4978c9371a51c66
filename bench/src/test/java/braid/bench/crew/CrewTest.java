package braid.bench.crew;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.bench.workload.Overrides;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CrewTest {
    private static final Path TIDEWELL = Path.of("../workloads/tidewell.json");
    private static final Workload WORKLOAD = WorkloadFile.read(TIDEWELL, Overrides.NONE);

    @Test
    void aFollowerWhoseClockIsAnHourOffKnowsTheLeadersTimeWithinItsStatedError() throws Exception {
        InetSocketAddress address;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = new InetSocketAddress(free.getInetAddress(), free.getLocalPort());
        }
        FutureTask<Crew> meeting = new FutureTask<>(() -> Crew.meet(new Share(0, 2), address, WORKLOAD));
        new Thread(meeting).start();
        Workload other = WorkloadFile.read(TIDEWELL, new Overrides(List.of("seed=2"), 1, 1));
        assertThatThrownBy(() -> Crew.meet(new Share(1, 2), address, other)).hasMessageContaining("different workload");

        try (Crew follower = new Follower(
                        new Share(1, 2), address, WORKLOAD, () -> System.nanoTime() / 1000 + 3_600_000_000L);
                Crew leader = meeting.get()) {
            long before = leader.nowMicros();
            long estimate = follower.nowMicros();
            long after = leader.nowMicros();
            long error = follower.clockErrorMicros();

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
        assertThat(estimate.worstErrorUpTo(400)).isEqualTo(201);
        assertThat(estimate.worstErrorUpTo(1_000_400)).isEqualTo(401);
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
}
