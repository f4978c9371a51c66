package braid.recovery;

import braid.catalog.CatalogCopy;
import braid.host.Disk;
import braid.host.Host;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * An empty file that says that a node has had no word from the catalog since its last start, as when the cluster refuses it.
 * Such a node may not know of a forced recovery, so a salvage must not say that the cluster lacks nothing.
 */
public final class NoNews {
    private static final String FILE = "no-news";

    private NoNews() {}

    /** Marks the folder of a node that has just started, until it has joined or heard of its removal. Blocks. */
    public static void mark(Host host, CatalogCopy catalog, int self) throws IOException {
        Disk disk = host.disk();
        if (catalog.cluster() != 0 && !catalog.wasRemoved(self) && !isMarked(disk)) {
            try {
                disk.create(FILE).close();
            } catch (Disk.FullException noRoom) {
                return;
            }
        }
        CompletableFuture<Void> news = new CompletableFuture<>();
        Runnable look = () -> {
            if (!news.isDone() && catalog.wasRemoved(self)) {
                news.complete(null);
            }
        };
        look.run();
        catalog.onChange(look);
        var unused = CompletableFuture.anyOf(news, catalog.whenCurrent())
                .thenCompose(heard -> host.worker(FILE).submit(() -> {
                    disk.delete(FILE);
                    return true;
                }));
    }

    static boolean isMarked(Disk disk) throws IOException {
        return disk.list(FILE).contains(FILE);
    }
}
