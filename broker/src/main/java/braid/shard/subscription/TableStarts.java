package braid.shard.subscription;

import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.shard.Command;
import braid.shard.StepFunction;
import braid.shard.StepFunction.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where readers that start at the earliest change begin in the tables that are trimmed further than their shard. Only a table's last
 * moves are kept. A reader whose start is forgotten begins where the shard does, and so may be told of a trim but skips nothing.
 */
public final class TableStarts {
    private static final int MOVES_KEPT = 16;

    public record Saved(int table, List<Step> steps) {}

    private final Map<Integer, StepFunction> byTable = new TreeMap<>();
    private long movedAt = Stamps.NONE;

    public TableStarts(List<Saved> saved) {
        for (Saved each : saved) {
            StepFunction starts = new StepFunction(each.steps);
            byTable.put(each.table, starts);
            movedAt = Math.max(movedAt, starts.last().after() + 1);
        }
    }

    /** Returns the stamp of the entry that last moved any table's start. */
    public long movedAt() {
        return movedAt;
    }

    /** Returns the starts of some partitions' tables as of a stamp, given the shard's. */
    public TableStamps at(long stamp, PartitionSet partitions, long ofShard) {
        if (stamp == Stamps.NONE || byTable.isEmpty()) {
            return ofShard == Stamps.NONE ? TableStamps.NONE : TableStamps.ofAll(ofShard);
        }
        Map<Integer, Long> starts = new HashMap<>();
        byTable.forEach((table, steps) -> {
            if (partitions.hasSomeOf(table)) {
                starts.put(table, steps.at(stamp).value());
            }
        });
        return TableStamps.of(ofShard, starts);
    }

    public void onMoved(long stamp, Command.MoveStart move) {
        for (Command.TableStart start : move.tables()) {
            StepFunction before = byTable.get(start.table());
            List<Step> steps = before == null ? List.of() : before.steps();
            StepFunction after =
                    new StepFunction(steps.subList(Math.max(0, steps.size() - MOVES_KEPT + 1), steps.size()));
            after.add(new Step(stamp - 1, start.throughStamp()));
            byTable.put(start.table(), after);
            movedAt = stamp;
        }
    }

    public List<Saved> toCheckpoint() {
        return byTable.entrySet().stream()
                .map(each -> new Saved(each.getKey(), each.getValue().steps()))
                .toList();
    }
}
