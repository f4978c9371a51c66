package braid.kafka.group;

import braid.kafka.connection.Caller;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.server.FrontendContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The groups that this frontend coordinates. One is read when a request names it, and let go when it is empty or moves.
 */
public final class KafkaCoordinator {
    /**
     * Each owner has a group's memory to itself. Only the true owner's can be read from the cluster, or stored. A group without an owner
     * counts as its namesake's, since a second copy would hear no heartbeats and expel the members.
     */
    private record Key(String owner, String name) {
        Key {
            owner = owner.isEmpty() ? name : owner;
        }
    }

    final IdleGenerations idleGenerations = new IdleGenerations();

    private final FrontendContext context;
    private final Caller own;
    private final CoordinatorLocator directory;
    private final Map<Key, StoredGroup> groups = new LinkedHashMap<>();

    public KafkaCoordinator(FrontendContext context, Caller own, CoordinatorLocator directory) {
        this.context = context;
        this.own = own;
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

    public CompletableFuture<StoredGroup> find(Caller caller, String name) {
        Key key = new Key(caller.owner, name);
        Key ownerless = new Key("", name);
        boolean mayUseEither = !key.equals(ownerless) && caller.identity.owns(name, "");
        for (Key each : mayUseEither ? List.of(key, ownerless) : List.of(key)) {
            StoredGroup known = groups.get(each);
            if (known != null && known.hasAdmitted(caller) && !known.hasFailed() && !known.isIdle()) {
                return CompletableFuture.completedFuture(known);
            }
        }
        CompletableFuture<Key> home = mayUseEither
                ? keyOf(name)
                        .thenApply(stored -> stored.equals(ownerless) ? ownerless : key)
                        .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.NOT_FOUND)
                                ? CompletableFuture.completedFuture(key)
                                : CompletableFuture.failedFuture(failure))
                : CompletableFuture.completedFuture(key);
        return home.thenCompose(found -> read(caller, found)).thenApply(stored -> stored.admit(caller));
    }

    /** Returns a group that exists, whoever owns it. Nobody is admitted to it, so check the caller's right for each request. */
    public CompletableFuture<StoredGroup> findAny(String name) {
        return keyOf(name).thenCompose(key -> read(own, key)).thenApply(stored -> {
            if (!stored.exists()) {
                stored.close();
                throw elsewhere();
            }
            return stored;
        });
    }

    private CompletableFuture<Key> keyOf(String name) {
        return own.client
                .groups()
                .show(name)
                .thenApply(status -> new Key(status.group().owner(), name));
    }

    private CompletableFuture<StoredGroup> read(Caller caller, Key key) {
        String name = key.name;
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
                                    context.loop(), context::newShare, caller, own, name, record, ticket);
                        })));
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
