package braid.bench.run;

import braid.bench.check.Violations;
import braid.bench.system.Target;
import braid.bench.workload.Workload;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all the parts of one run share. */
record Stage(
        Workload workload,
        Target target,
        RunClock clock,
        Violations violations,
        ExecutorService threads,
        Traces traces) {
    private static final Logger LOG = LoggerFactory.getLogger(Stage.class);

    /** Work that sleeps and blocks, and is interrupted when the run ends. */
    interface Script {
        void run() throws Exception;
    }

    Stage(Workload workload, Target target, RunClock clock, Violations violations, ExecutorService threads) {
        this(workload, target, clock, violations, threads, new Traces(workload, clock));
    }

    /** Runs a script on a thread of its own. If it throws, the run fails; the result completes either way. */
    CompletableFuture<Void> spawn(String name, Script script) {
        return CompletableFuture.runAsync(
                () -> {
                    Thread.currentThread().setName(name);
                    try {
                        script.run();
                    } catch (InterruptedException runIsOver) {
                        Thread.currentThread().interrupt();
                    } catch (Exception | Error e) {
                        fail(name, e);
                    }
                },
                threads);
    }

    void fail(String who, Throwable cause) {
        if (!threads.isShutdown()) {
            if (violations.isEmpty()) {
                LOG.warn("{} failed", who, cause);
            }
            violations.add(who + " failed: " + cause);
        }
    }
}
