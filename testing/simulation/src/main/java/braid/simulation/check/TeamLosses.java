package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import braid.model.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a team which has processed a lost change is told, and before it processes a newer one of that partition. That holds also
 * if the worker has crashed or was fenced, unless whole disks were rolled back without a word.
 */
public final class TeamLosses {
    /** {@code isGone} says whether the worker has since died, left or been fenced. */
    private record Processed(
            Write write,
            Position position,
            BooleanSupplier isGone,
            @Nullable Object worker) {
        boolean isLost() {
            return !position.equals(write.position);
        }
    }

    private final ClientHistory history;
    private final int groupShard;
    private final List<Processed> beforeTold = new ArrayList<>();

    /** By HTTP worker, how many changes the team had processed at its first answer after a rollback. */
    private final Map<Object, Integer> firstHeardAt = new HashMap<>();

    private boolean told;

    public TeamLosses(ClientHistory history, int groupShard) {
        this.history = history;
        this.groupShard = groupShard;
    }

    public void onProcessed(Write write, Position position, BooleanSupplier isGone) {
        onProcessed(write, position, isGone, null);
    }

    /** The same for an HTTP worker, of which the cluster hears only with its requests. */
    public void onProcessed(Write write, Position position, BooleanSupplier isGone, @Nullable Object worker) {
        if (!told) {
            beforeTold.add(new Processed(write, position, isGone, worker));
        }
    }

    /** An HTTP worker has got an answer. */
    public void onAnswered(Object worker) {
        if (wasRolledBack()) {
            firstHeardAt.putIfAbsent(worker, beforeTold.size());
        }
    }

    public void onTold() {
        require(history.loss() != null, "A team was told of a loss, and there was none");
        told = true;
    }

    /** Returns whether the loss may have taken back what the group had stored. */
    public boolean mayHaveLostCheckpoints() {
        Loss loss = history.loss();
        return loss != null
                && history.writes().stream().noneMatch(write -> write.shard() == groupShard && !loss.concerns(write));
    }

    /** Returns whether whole disks were rolled back, which no node can tell from a power cut. */
    public boolean wasRolledBack() {
        Loss loss = history.loss();
        return loss != null && loss.isTraceless();
    }

    /** Returns whether the team has yet to be told. That is known only once the history is settled. */
    public boolean isOwedANotice() {
        return !told && beforeTold.stream().anyMatch(this::needsANotice);
    }

    void verify(String team) {
        Loss loss = history.loss();
        Map<Long, Map<@Nullable Object, Write>> lostByPartition = new HashMap<>();
        for (int i = 0; i < beforeTold.size(); i++) {
            Processed each = beforeTold.get(i);
            Map<@Nullable Object, Write> lostByWorker =
                    lostByPartition.computeIfAbsent(each.write.partition, first -> new LinkedHashMap<>());
            for (var lost : lostByWorker.entrySet()) {
                require(
                        loss == null
                                || !loss.isSentAfterLossOf(lost.getValue(), each.write)
                                || (wasUnheard(lost.getKey(), i) && lost.getKey() != each.worker),
                        "A team processed a newer change on top of a lost one",
                        team,
                        lost.getValue(),
                        each.write);
            }
            if (needsANotice(each)) {
                lostByWorker.put(each.worker, each.write);
            }
        }
        require(!isOwedANotice(), "A team was never told that changes which it processed are lost", team);
    }

    /** After a rollback only that worker has any trace of what was lost. */
    private boolean wasUnheard(@Nullable Object worker, int processed) {
        return wasRolledBack() && worker != null && firstHeardAt.getOrDefault(worker, Integer.MAX_VALUE) > processed;
    }

    private boolean needsANotice(Processed each) {
        return history.loss() != null && each.isLost() && !(wasRolledBack() && each.isGone.getAsBoolean());
    }
}
