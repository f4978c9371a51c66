package braid.kafka.group;

import braid.host.Loop;
import braid.kafka.Broker;
import braid.kafka.connection.Caller;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The groups that this frontend coordinates. One is read when a request names it, and let go when it is empty or moves.
 */
public final class KafkaCoordinator {
    /** Each owner has a group's memory to itself. Only the true owner's can be read from the cluster, or stored. */
    private record Key(String owner, String name) {}

    private final Loop loop;
    private final CoordinatorLocator directory;
    private final Map<Key, StoredGroup> groups = new LinkedHashMap<>();

    public KafkaCoordinator(Loop loop, CoordinatorLocator directory) {
        this.loop = loop;
        this.directory = directory;
    }

    public void sweep() {
        new LinkedHashMap<>(groups).forEach((key, stored) -> {
            if (stored.hasFailed() || stored.isIdle() || !directory.coordinates(key.name)) {
                groups.remove(key, stored);
                stored.close();
            } else {
                stored.sweep();
            }
        });
    }

    /** Returns an owner's group if it is in use here, and reads nothing. */
    Optional<Group> inUse(String owner, String name) {
        return Optional.ofNullable(groups.get(new Key(owner, name)))
                .filter(stored -> !stored.hasFailed() && !stored.isIdle())
                .map(stored -> stored.group);
    }

    public CompletableFuture<StoredGroup> find(Broker broker, Caller caller, String name) {
        Key key = new Key(caller.owner, name);
        StoredGroup known = groups.get(key);
        if (known != null && known.hasAdmitted(caller) && !known.hasFailed() && !known.isIdle()) {
            return CompletableFuture.completedFuture(known);
        }
        return directory
                .refresh()
                .thenCompose(brokers -> directory.coordinates(name)
                        ? caller.client.call(new ReadKafkaGroup(name))
                        : CompletableFuture.failedFuture(elsewhere()))
                .thenCompose(record -> ticketFor(caller, name, record)
                        .thenApply(ticket -> groups.compute(key, (same, present) -> {
                            if (present != null && !present.hasFailed() && !present.isOlderThan(record)) {
                                return present;
                            }
                            if (present != null) {
                                present.close();
                            }
                            return new StoredGroup(
                                    loop, broker.context::newShare, caller, broker.own, name, record, ticket);
                        })))
                .thenApply(stored -> stored.admit(caller));
    }

    /** A group that exists is guarded by its revision. */
    private static CompletableFuture<GroupTicket> ticketFor(Caller caller, String name, KafkaGroup record) {
        return record.revision() == 0
                ? caller.client.call(new GetGroupTicket(name))
                : CompletableFuture.completedFuture(GroupTicket.NONE);
    }

    static BraidException elsewhere() {
        return new BraidException(ErrorCode.NOT_LEADER, "Another node coordinates the group.");
    }
}
