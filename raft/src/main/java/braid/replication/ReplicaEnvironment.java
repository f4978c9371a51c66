package braid.replication;

import braid.host.Loop;
import braid.raft.Budgets;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/**
 * What a node's replicas share.
 *
 * @param wake asks for a flush later in this turn of the loop
 * @param askAround see {@link Replicas#askAroundBy}
 * @param expectsOneMoment see {@link Replicas#expectOneMomentWhile}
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
        IntFunction<CompletableFuture<?>> askAround,
        BooleanSupplier expectsOneMoment) {}
