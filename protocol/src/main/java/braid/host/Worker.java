package braid.host;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** A thread for blocking work. Jobs run one at a time, in order, and must not touch what the loop owns. */
public interface Worker {
    /** Runs a job. The result completes on the loop, in the order of submission. */
    <T> CompletableFuture<T> submit(Callable<T> job);
}
