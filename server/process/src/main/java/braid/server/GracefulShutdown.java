package braid.server;

import braid.host.Loop;
import braid.host.real.RealHost;
import braid.link.Futures;
import braid.node.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On SIGTERM or Ctrl-C, hands a node's leaderships to other nodes first. That saves waits, and no data depends on it. */
final class GracefulShutdown {
    private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);
    private static final long PATIENCE_SECONDS = 9;

    private static final String NOTE = "stopped";

    private GracefulShutdown() {}

    static void arrange(Node node, RealHost host, Path data, CompletableFuture<Void> failure) throws IOException {
        Files.deleteIfExists(data.resolve(NOTE));
        Loop loop = host.loop();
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
            // An exiting JVM waits 0.3 s for threads in native code, and open sockets would hide that it has stopped.
            host.close();
            leaveNote(data);
        }));
    }

    /** Returns whether the last process on a folder was told to stop, and so has left its shards to others. */
    static boolean hasEndedLastRunOn(Path data) {
        return Files.exists(data.resolve(NOTE));
    }

    private static void leaveNote(Path data) {
        try {
            Files.write(data.resolve(NOTE), new byte[0]);
        } catch (IOException e) {
            LOG.info("The next start will not warm up: {}", e.toString());
        }
    }
}
