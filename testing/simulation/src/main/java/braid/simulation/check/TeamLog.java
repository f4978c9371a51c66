package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import braid.model.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The changes that all of a team's workers processed, in the order in which they did. A worker that takes over may
 * repeat some, but none may be processed before all earlier ones of its key, and in the end all must have been.
 */
public final class TeamLog {
    /** A Kafka record names no position. */
    private record Processed(Write write, @Nullable Position position) {}

    final int feed;
    private final String name;
    private final List<Processed> processed = new ArrayList<>();
    private @Nullable TeamLosses losses;
    private boolean stopped;

    TeamLog(String name, int feed) {
        this.name = name;
        this.feed = feed;
    }

    public void onProcessed(Write write) {
        processed.add(new Processed(write, null));
    }

    public void onProcessed(Write write, Position position) {
        processed.add(new Processed(write, position));
    }

    /** Also holds the team to what a loss owes it. */
    public TeamLog with(TeamLosses owed) {
        losses = owed;
        return this;
    }

    /** Returns whether a write was acknowledged, and no loss is known to have taken it. */
    public static boolean isDue(Write write) {
        return write.isAcknowledged() && !write.lost;
    }

    /** A worker was told of an expiry or a loss. The team need not finish then, but must still skip nothing. */
    public void onStopped() {
        stopped = true;
    }

    public boolean hasStopped() {
        return stopped;
    }

    /** Returns how many changes were processed, repeats included. */
    public int size() {
        return processed.size();
    }

    void verify(List<Write> expected) {
        Map<Long, List<Write>> partitions = new HashMap<>();
        expected.forEach(write -> partitions
                .computeIfAbsent(write.partition, id -> new ArrayList<>())
                .add(write));
        Map<Long, Integer> done = new HashMap<>();
        if (losses != null) {
            losses.verify(name);
        }
        for (Processed each : processed) {
            Write write = each.write;
            if (each.position != null && !each.position.equals(write.position)) {
                continue; // It was of the lost history.
            }
            List<Write> log = partitions.getOrDefault(write.partition, List.of());
            require(!log.isEmpty(), "A team got a change from outside its feed", name, write);
            int count = done.getOrDefault(write.partition, 0);
            if (count < log.size()) {
                Write due = log.get(count);
                require(
                        !due.position().isBefore(write.position()),
                        "A team processed a change too early",
                        name,
                        write,
                        due);
                done.put(write.partition, due.id == write.id ? count + 1 : count);
            }
        }
        for (Write write : expected) {
            List<Write> log = partitions.getOrDefault(write.partition, List.of());
            int count = done.getOrDefault(write.partition, 0);
            boolean missed = write.isAcknowledged()
                    && count < log.size()
                    && !write.position().isBefore(log.get(count).position());
            require(!missed || stopped, "A team never got a change", name, write);
        }
    }
}
