package braid.kafka.group;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The partitions in which one connection was told that its group has no offset, so that it chose a start itself. A tool that shows lag
 * is told the same. So they count only once the connection sends a heartbeat or a commit, which such a tool never does.
 */
public final class OwnStarts {
    private String group = "";
    private Map<String, BitSet> byTopic = new HashMap<>();

    void onNoOffset(String inGroup, String topic, int partition) {
        if (!inGroup.equals(group)) {
            group = inGroup;
            byTopic = new HashMap<>();
        }
        byTopic.computeIfAbsent(topic, none -> new BitSet()).set(partition);
    }

    /** Returns the partitions of the topics that a group has begun, and forgets them. */
    Map<String, BitSet> take(String name, Group ofGroup) {
        if (byTopic.isEmpty() || !name.equals(group)) {
            return Map.of();
        }
        Map<String, BitSet> taken = new HashMap<>(byTopic);
        taken.keySet().removeIf(topic -> !ofGroup.hasBegun(topic));
        byTopic.keySet().removeAll(taken.keySet());
        return taken;
    }
}
