package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import braid.model.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Checks that a team which has processed a lost change is told, and before it processes a newer one of that partition. That holds also
 * if the worker has crashed or was fenced, unless whole disks were rolled back without a word.
 */
public final class TeamLosses {
    /** {@code isGone} says whether the worker has since died, left or been fenced. */
    private record Processed(Write write, Position position, BooleanSupplier isGone) {
        boolean isLost() {
            return !position.equals(write.position);
        }
    }

    private final ClientHistory history;
    private final int groupShard;
    private final List<Processed> beforeTold = new ArrayList<>();
    private boolean told;

    public TeamLosses(ClientHistory history, int groupShard) {
        this.history = history;
        this.groupShard = groupShard;
    }

    public void onProcessed(Write write, Position position, BooleanSupplier isGone) {
        if (!told) {
            beforeTold.add(new Processed(write, position, isGone));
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
        Map<Long, Write> lostByPartition = new HashMap<>();
        for (Processed each : beforeTold) {
            Write lost = lostByPartition.get(each.write.partition);
            require(
                    loss == null || lost == null || !loss.isSentAfterLossOf(lost, each.write),
                    "A team processed a newer change on top of a lost one",
                    team,
                    String.valueOf(lost),
                    each.write);
            if (needsANotice(each)) {
                lostByPartition.put(each.write.partition, each.write);
            }
        }
        require(!isOwedANotice(), "A team was never told that changes which it processed are lost", team);
    }

    private boolean needsANotice(Processed each) {
        return history.loss() != null && each.isLost() && !(wasRolledBack() && each.isGone.getAsBoolean());
    }
}
