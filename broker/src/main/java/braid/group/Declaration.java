package braid.group;

import static braid.protocol.Arguments.require;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.DeclareGroup;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaStart;
import braid.protocol.GroupProtocol.Kind;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stores where a Kafka group starts. It never moves a group, so the group's consumers may be running. */
final class Declaration {
    private Declaration() {}

    static GroupRecord apply(
            @Nullable GroupRecord present, DeclareGroup declare, String owner, Coordinator coordinator) {
        List<KafkaOffset> starts = declare.offsets().stream()
                .map(each -> KafkaOffset.start(each.feed(), each.stream(), each.offset(), each.identity()))
                .toList();
        require(
                declare.start() == (starts.isEmpty() ? KafkaStart.CLIENT : KafkaStart.DECLARED)
                        && starts.stream()
                                .allMatch(
                                        each -> each.feed().equals(starts.get(0).feed())),
                "A declaration has the offsets of one topic, or leaves the start to the client.");
        if (present != null) {
            Edits.checkKind(present, declare.group(), Kind.KAFKA);
            if (isRepeat(present.kafka(), starts)) {
                return present;
            }
            requireNew(present, declare.group(), starts);
        }
        if (coordinator.ticket().mayBeOfALostGroup()) {
            throw new BraidException(
                    ErrorCode.CURSOR_UNSAFE,
                    ("A restore or a forced recovery may have lost an earlier start of group '%s', and a later one would skip changes."
                                    + " Declare it after 'braid group accept-new'.")
                            .formatted(declare.group()));
        }
        coordinator.stops.requireNotStopped(present);
        // As in Edits.writeKafka, a new group's revisions begin above those of any earlier one.
        KafkaGroup before = present != null
                ? present.kafka()
                : KafkaGroup.declared(declare.start()).at(coordinator.shard.closedStamp());
        return GroupRecord.ofKafka(present == null ? owner : present.owner(), Seek.withOffsets(before, starts))
                .withSkips(present == null ? List.of() : present.skips());
    }

    private static boolean isRepeat(KafkaGroup group, List<KafkaOffset> starts) {
        return starts.isEmpty()
                ? group.start() == KafkaStart.CLIENT
                : Set.copyOf(group.offsets()).containsAll(starts);
    }

    private static void requireNew(GroupRecord group, String name, List<KafkaOffset> starts) {
        if (starts.isEmpty()) {
            throw new BraidException(
                    ErrorCode.ALREADY_EXISTS,
                    "Group '%s' exists. To leave its start to the client, drop it first.".formatted(name));
        }
        String topic = starts.get(0).feed();
        if (group.kafka().begun().contains(topic) || group.summary(name).feeds().contains(topic)) {
            throw new BraidException(
                    ErrorCode.ALREADY_EXISTS,
                    "Group '%s' has begun '%s' already. Move it with 'braid group seek'.".formatted(name, topic));
        }
    }
}
