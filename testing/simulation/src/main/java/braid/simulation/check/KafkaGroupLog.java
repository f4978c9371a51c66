package braid.simulation.check;

import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static braid.protocol.KafkaProtocol.SHIFT_STEP;
import static braid.simulation.check.Promises.require;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a Kafka group was given, committed and was told, in a run that may trim or lose changes. No commit may carry it past
 * a record that no member got. If any member got a lost change, one must get an error, and no member gets a newer one until an operator has resumed it.
 */
public final class KafkaGroupLog {
    private record Delivery(int partition, long offset, Write write) {}

    private final ClientHistory history;
    private final List<Delivery> deliveries = new ArrayList<>();
    private final Map<Integer, BitSet> positions = new HashMap<>();
    private final Map<Integer, Integer> firstCommits = new HashMap<>();
    private final Map<Integer, Integer> lastGrants = new HashMap<>();
    private @Nullable Delivery firstUnpermitted;
    private boolean isDeclared;
    private boolean isTold;
    private boolean isResumed;
    private boolean isStopped;

    public KafkaGroupLog(ClientHistory history) {
        this.history = history;
    }

    /** The group is owed every record from this offset on, whether or not it has committed. */
    public void onDeclared(int partition, long offset) {
        isDeclared = true;
        firstCommits.put(partition, (int) (offset % SHIFT_STEP));
    }

    public void onNoOffset(int partition) {
        require(
                !isDeclared || history.loss() != null,
                "A declared Kafka group was left to choose its start",
                partition);
    }

    /** A member of the consumer protocol has been given a partition. */
    public void onGranted(int partition, int epoch) {
        lastGrants.merge(partition, epoch, Math::max);
    }

    public int lastGrantOf(int partition) {
        return lastGrants.getOrDefault(partition, 0);
    }

    public void onRecord(int partition, long offset, Write write) {
        Delivery delivery = new Delivery(partition, offset, write);
        deliveries.add(delivery);
        if (offset >= LEAST_JUMP && !isResumed && firstUnpermitted == null) {
            firstUnpermitted = delivery;
        }
        positionsIn(partition).set((int) (offset % SHIFT_STEP));
    }

    /** A consumer was led over these offsets. After moves, its {@link PartitionReading} checks that they are a gap. */
    public void onSkipped(int partition, long from, long to) {
        if (history.hasMoves() && history.loss() != null && from % SHIFT_STEP < to % SHIFT_STEP) {
            positionsIn(partition).set((int) (from % SHIFT_STEP), (int) (to % SHIFT_STEP));
        }
    }

    public void onCommitted(int partition, long offset) {
        int position = (int) (offset % SHIFT_STEP);
        int missed = positionsIn(partition).nextClearBit(firstCommits.computeIfAbsent(partition, none -> position));
        require(missed >= position || isTraceless(), "A Kafka group skipped a record", partition, missed, offset);
    }

    /** A member's program has seen the error of a join. */
    public void onJoinRefused() {
        require(history.loss() != null, "A Kafka group was told of a loss, and there was none");
        isTold = true;
    }

    /**
     * A member's program has seen an error for an offset, which lasts until someone moves the group.
     *
     * @param committed by partition, the offsets that the group had committed before the member last resumed
     */
    public void onOffsetRefused(int trimmableWrites, long[] committed) {
        Set<Write> due = new HashSet<>(history.writes().subList(0, trimmableWrites));
        deliveries.stream()
                .filter(each -> each.offset < committed[each.partition])
                .forEach(each -> due.remove(each.write));
        require(history.loss() != null || !due.isEmpty(), "A Kafka group was refused a good offset");
        isTold = true;
        isStopped = true;
    }

    /** An operator is about to resume the group. */
    public void onResuming() {
        isResumed = true;
    }

    public int deliveries() {
        return deliveries.size();
    }

    public boolean isTold() {
        return isTold;
    }

    /** Returns whether the group need not read to the end. */
    public boolean isExcused() {
        return isStopped || isTraceless();
    }

    /** Returns whether the group has had the error that it is owed, if any. Call it once the lost writes are known. */
    public boolean isToldIfDue() {
        List<Delivery> lost = deliveries.stream()
                .filter(each -> each.write.lost && !isTraceless())
                .toList();
        require(
                lost.isEmpty() || firstUnpermitted == null,
                "A Kafka group went on from a lost change",
                lost,
                String.valueOf(firstUnpermitted));
        return isTold || lost.isEmpty();
    }

    private BitSet positionsIn(int partition) {
        return positions.computeIfAbsent(partition, none -> new BitSet());
    }

    private boolean isTraceless() {
        Loss loss = history.loss();
        return loss != null && loss.isTraceless();
    }
}
