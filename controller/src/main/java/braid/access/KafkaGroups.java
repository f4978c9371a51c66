package braid.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Right.Level;
import braid.model.Token;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.protocol.GroupProtocol.ToGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.wire.Message;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps one connection out of the Kafka groups that have no owner, unless its token may read their topics. Such groups
 * are from before the cluster was secured. A group with an owner is guarded by its coordinator.
 */
final class KafkaGroups {
    private static final int MAX_REMEMBERED = 1024;

    private final Token token;
    private final Set<String> passed = new HashSet<>();

    KafkaGroups(Token token) {
        this.token = token;
    }

    /** Completes if the request may go on. The first for each group costs a read, through {@code node}. */
    CompletableFuture<Void> check(Message request, Function<Message, CompletableFuture<? extends Message>> node) {
        if (!(request instanceof ReadKafkaGroup || request instanceof WriteKafkaGroup)
                || token.mayEverywhere(Level.READ)) {
            return completedFuture(null);
        }
        String group = ((ToGroup) request).group();
        if (passed.contains(group)) {
            return completedFuture(null);
        }
        return node.apply(new ReadKafkaGroup(group))
                .thenCompose(record -> mayReadAll((KafkaGroup) record)
                        ? completedFuture(null)
                        : node.apply(new ShowGroup(group)).thenAccept(status -> requireOwned((GroupStatus) status)))
                .thenRun(() -> {
                    if (passed.size() >= MAX_REMEMBERED) {
                        passed.clear();
                    }
                    passed.add(group);
                });
    }

    private boolean mayReadAll(KafkaGroup record) {
        Stream<String> assigned = record.members().stream()
                .flatMap(member -> member.partitions().stream())
                .map(KafkaPartition::feed);
        return Stream.concat(record.offsets().stream().map(KafkaOffset::feed), assigned)
                .allMatch(topic -> token.may(Level.READ, topic));
    }

    private static void requireOwned(GroupStatus status) {
        if (status.group().owner().isEmpty()) {
            throw new BraidException(
                    ErrorCode.FORBIDDEN,
                    "Group '%s' has no owner, so only a token that may read all its topics may use it."
                            .formatted(status.group().name()));
        }
    }
}
