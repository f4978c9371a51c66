package braid.index;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The branch pages that a node has used last. Leaves are left to the operating system's cache. Safe on any thread. */
public final class BranchCache {
    /** About what a full branch takes of the heap. It leads to 16,384 partitions. */
    private static final int PAGE_BYTES = 3 << 10;

    private record Key(LayerFile file, long offset) {}

    private final LinkedHashMap<Key, IndexPage> pages = new LinkedHashMap<>(16, 0.75f, true);
    private final long mostPages;

    public BranchCache(long bytes) {
        this.mostPages = bytes / PAGE_BYTES;
    }

    synchronized @Nullable IndexPage get(LayerFile file, long offset) {
        return pages.get(new Key(file, offset));
    }

    synchronized void put(LayerFile file, long offset, IndexPage page) {
        pages.put(new Key(file, offset), page);
        if (pages.size() > mostPages) {
            pages.remove(pages.keySet().iterator().next());
        }
    }
}
