package braid.server;

import braid.host.Loop;
import braid.link.Futures;
import braid.node.Node;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On SIGTERM or Ctrl-C, hands a node's leaderships to other nodes first. That saves an election, and nothing else. */
final class Farewell {
    private static final Logger LOG = LoggerFactory.getLogger(Farewell.class);
    private static final long PATIENCE_SECONDS = 5;

    private Farewell() {}

    static void arrange(Node node, Loop loop, CompletableFuture<Void> failure) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            CompletableFuture<Void> left = new CompletableFuture<>();
            loop.execute(() -> {
                LOG.info("Stopping");
                Futures.whenDone(loop, node.control().prepareToStop(), left::complete, no -> left.complete(null));
            });
            left.completeOnTimeout(null, PATIENCE_SECONDS, TimeUnit.SECONDS);
            CompletableFuture.anyOf(left, failure)
                    .exceptionally(reported -> null)
                    .join();
        }));
    }
}
