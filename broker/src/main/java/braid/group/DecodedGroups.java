package braid.group;

import braid.host.Heap;
import braid.host.HeapShare;
import braid.shard.Registers.Register;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The groups that this node has used last. Decoded, a group takes several times the room of its register. */
final class DecodedGroups {

    private record Decoded(Register register, GroupRecord group, long weight) {}

    private final Map<String, Decoded> leastRecentFirst = new LinkedHashMap<>(16, 0.75f, true);
    private final Heap heap;
    private long weight;

    DecodedGroups(Heap heap) {
        this.heap = heap;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the values would cost too much, and a miss does no harm.
    @Nullable
    GroupRecord get(@Nullable Register register) {
        if (register == null) {
            return null;
        }
        Decoded known = leastRecentFirst.get(register.key());
        if (known != null && known.register == register) {
            return known.group;
        }
        GroupRecord group = Edits.existing(GroupRegister.decode(register), GroupRegister.nameOf(register));
        Decoded fresh = new Decoded(
                register, group, GroupRoom.weightOf(register.value()).all());
        leastRecentFirst.put(register.key(), fresh);
        weight += fresh.weight - (known == null ? 0 : known.weight);
        Iterator<Decoded> oldest = leastRecentFirst.values().iterator();
        while (weight > HeapShare.DECODED_GROUPS.of(heap) && leastRecentFirst.size() > 1) {
            weight -= oldest.next().weight;
            oldest.remove();
        }
        return group;
    }
}
