package braid.replication;

import java.util.function.Supplier;
import java.util.concurrent.CompletableFuture;
import braid.host.Loop;
import braid.raft.Budgets;

/**
 * What a node's replicas share.
 *
 * @param wake asks for a flush later in this turn of the loop
 * @param askAround see {@link Replicas#askAroundBy}
 */
record ReplicaEnvironment(
        int self,
        Loop loop,
        Contacts contacts,
        GroupCommit commits,
        JournalRoom room,
        Budgets budgets,
        Runnable wake,
        Runnable onElected,
        Supplier<CompletableFuture<?>> askAround) {}
