package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage to history that nobody reads, on nodes that store far more than a window a second. */
class ScrubTest {
    private static final int WINDOWS_A_SECOND = 10;

    @ParameterizedTest
    @CsvSource({"PT80S, 0", "P30D, 4000000"})
    void newHistoryIsCheckedLongBeforeItIsTrimmed(Duration retention, long sizeLimit) throws IOException {
        ReplicaSet replicaSet = new ReplicaSet(retention, sizeLimit);
        writeASecond(replicaSet);
        String first = replicaSet.files(1).get(0);
        while (replicaSet.files(1).contains(first)) {
            writeASecond(replicaSet);
        }

        for (int repairs = 0; repairs < 3; repairs++) {
            String damaged = damageANewFile(replicaSet);
            while (replicaSet.counter(1, "history_repairs_total") == repairs) {
                List<String> files = replicaSet.files(1);
                assertThat(files.indexOf(damaged)).isGreaterThan(files.size() / 3);
                writeASecond(replicaSet);
            }
        }
    }

    @Test
    void allThatARestartedNodeHasIsCheckedBeforeItIsTrimmedWithoutNewWrites() throws IOException {
        ReplicaSet replicaSet = new ReplicaSet(Duration.ofSeconds(200), 0);
        replicaSet.write(600);
        replicaSet.runFor(3);
        replicaSet.host(1).crash();
        damageANewFile(replicaSet);
        replicaSet.start(1);
        replicaSet.runFor(5);
        assertThat(replicaSet.counter(1, "history_repairs_total")).isZero();

        replicaSet.runFor(105);
        assertThat(replicaSet.counter(1, "history_repairs_total")).isOne();
    }

    private static void writeASecond(ReplicaSet replicaSet) {
        replicaSet.write(WINDOWS_A_SECOND);
        replicaSet.runFor(1);
    }

    /** Passes over the last few, which a restart could write again from the journal. */
    private static String damageANewFile(ReplicaSet replicaSet) throws IOException {
        List<String> files = replicaSet.files(1);
        String file = files.get(files.size() - 5);
        replicaSet.host(1).disk().flipBit(file, 5_000);
        return file;
    }
}
