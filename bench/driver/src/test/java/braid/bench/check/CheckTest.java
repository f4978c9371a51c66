package braid.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.bench.system.Delivery;
import braid.bench.system.Logs;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checks that a whole run cannot easily be made to trip. */
class CheckTest {
    private static final Logs LOGS = new Logs() {
        @Override
        public int count() {
            return 2;
        }

        @Override
        public int of(int table, int partition) {
            return partition;
        }

        @Override
        public String name(int log) {
            return "log " + log;
        }
    };

    private final Violations violations = new Violations();
    private final Fingerprints fingerprints = new Fingerprints();
    private final TeamCheck team = new TeamCheck("a", LOGS, violations);

    @Test
    void aWriteSavedBeforeOneThatWasAlreadyAcknowledgedFails() {
        Ledger ledger = new Ledger(LOGS, 1, violations);
        ledger.onSaved(0, 1, 2, ledger.floor(1), 7);
        ledger.onSaved(0, 1, 1, ledger.floor(1), 8);

        assertThat(violations.list())
                .singleElement()
                .asString()
                .contains("change 2 was acknowledged before it was sent");
    }

    @Test
    void writesInFlightTogetherMayBeSavedInEitherOrder() {
        Ledger ledger = new Ledger(LOGS, 1, violations);
        long floor = ledger.floor(1);
        ledger.onSaved(0, 1, 2, floor, 7);
        ledger.onSaved(0, 1, 1, floor, 8);

        assertThat(violations.list()).isEmpty();
    }

    @Test
    void betweenGeneratorsOnlyAnInversionBeyondTheClockErrorFails() {
        OrderSample one = new OrderSample(10);
        OrderSample other = new OrderSample(10);
        one.onSaved(0, 2, 100, 200);
        other.onSaved(0, 1, 250, 300);
        List<long[]> samples = List.of(one.toArray(), other.toArray());

        assertThat(OrderSample.findFault(samples, 50, LOGS)).isEmpty();
        assertThat(OrderSample.findFault(samples, 49, LOGS))
                .contains("Change 2 of log 0 was acknowledged 50 us before change 1 was sent.");
    }

    @Test
    void aRewindExpectsExactlyTheChangesAfterItsCursors() {
        deliver(1, "a");
        TeamCheck.Snapshot saved = team.snapshot();
        deliver(2, "b");
        team.rewind(saved);

        assertThat(deliver(2, "b")).as("first held").isFalse();
        assertThat(deliver(3, "c")).as("first held").isTrue();
        assertThat(violations.list()).isEmpty();

        team.rewind(saved);
        deliver(1, "a");
        assertThat(violations.list()).singleElement().asString().contains("repeated or late");
    }

    @Test
    void damageInAPassThatWasRewoundIsStillFound() {
        TeamCheck.Snapshot start = team.snapshot();
        List.of(1, 2, 3).forEach(sequence -> deliver(sequence, "good"));
        team.rewind(start);
        deliver(1, "bad");
        team.rewind(start);
        List.of(1, 2, 3).forEach(sequence -> deliver(sequence, "good"));

        assertThat(violations.list()).singleElement().asString().contains("up to number 1, that differ from before");
    }

    @Test
    void checkingADeliveryAllocatesNothing() {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        Delivery change = delivery(1, "value");
        accept(change);
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 100_000; i++) {
            change.sequence++;
            accept(change);
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100_000);
    }

    private boolean deliver(long sequence, String value) {
        return accept(delivery(sequence, value));
    }

    private boolean accept(Delivery change) {
        return team.accept(change.log, change.sequence, fingerprints.content(change));
    }

    private static Delivery delivery(long sequence, String value) {
        Delivery change = new Delivery();
        change.sequence = sequence;
        change.setKey(new byte[16], 0, 16);
        change.setBody(value.getBytes(UTF_8), 0, value.length());
        return change;
    }
}
