package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The changes that all of a team's workers processed, in the order in which they did. A worker that takes over may
 * repeat some, but none may be processed before all earlier ones of its key, and in the end all must have been.
 */
public final class TeamLog {
    final int feed;
    private final String name;
    private final List<Write> processed = new ArrayList<>();
    private boolean expired;

    TeamLog(String name, int feed) {
        this.name = name;
        this.feed = feed;
    }

    public void onProcessed(Write write) {
        processed.add(write);
    }

    /** A worker was told that its cursor has expired. The team need not finish then, but must still skip nothing. */
    public void onExpired() {
        expired = true;
    }

    public boolean hasExpired() {
        return expired;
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
        for (Write write : processed) {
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
            require(!missed || expired, "A team never got a change", name, write);
        }
    }
}
