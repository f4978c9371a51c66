package braid.group;

import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends the memberships of a Kafka group that no frontend watches over. A frontend times out the members of the groups that
 * it has read, and reads a group only when a client names it, which a dead one never does.
 */
final class KafkaWatch {
    /** Beyond the longest session, since a frontend reports only every two seconds. */
    private static final int GRACE_MILLIS = 10_000;

    private static final int LONGEST_SESSION_MILLIS = 1_800_000;

    private long silentMillis;

    static boolean hasMembers(@Nullable GroupRecord group) {
        return group != null && !group.kafka().members().isEmpty();
    }

    void onHeard() {
        silentMillis = 0;
    }

    void tick() {
        silentMillis += Sessions.TICK_MILLIS;
    }

    boolean isOverdue(GroupRecord group) {
        return hasMembers(group)
                && group.kafka().members().stream().allMatch(member -> silentMillis > sessionOf(member) + GRACE_MILLIS);
    }

    GroupRecord removeIfOverdue(GroupRecord group) {
        return isOverdue(group) ? emptied(group) : group;
    }

    /** The new revision makes a frontend that remembers the members read the group again. */
    static GroupRecord emptied(GroupRecord group) {
        KafkaGroup kafka = group.kafka();
        return GroupRecord.ofKafka(group.owner(), kafka.next(List.of(), kafka.offsets()))
                .withSkips(group.skips());
    }

    private static long sessionOf(KafkaMember member) {
        return member.sessionMillis() > 0 ? member.sessionMillis() : LONGEST_SESSION_MILLIS;
    }
}
