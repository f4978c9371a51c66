package braid.index;

import static java.util.Objects.requireNonNull;

import braid.host.Background;
import braid.host.Disk;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One use of a layer for reading. It blocks, and whatever goes wrong is an {@link IndexDamageException}. */
final class LayerReader implements AutoCloseable {
    private static final int MOST_PAGE_BYTES = 8 << 10;

    /** Stands for the offset of the root in the cache. */
    private static final long ROOT = -1;

    /** A page on the way down, the next of its rows, and an id above all its partitions. */
    private static final class Step {
        final IndexPage page;
        final long limit;
        int row;

        Step(IndexPage page, long limit) {
            this.page = page;
            this.limit = limit;
        }
    }

    /** Goes through the ends of some partitions that changed after a stamp, by rising id. */
    final class Scan {
        private final ArrayDeque<Step> path = new ArrayDeque<>();
        private final PartitionSet wanted;
        private final long after;
        private final long @Nullable [] cuts;

        private Scan(PartitionSet wanted, long after, long @Nullable [] cuts) {
            this.wanted = wanted;
            this.after = after;
            this.cuts = cuts;
            path.push(new Step(root, PartitionIds.END));
        }

        @Nullable
        PartitionEnd next() {
            while (!path.isEmpty()) {
                Step step = path.element();
                if (step.row == step.page.rows()) {
                    path.pop();
                    continue;
                }
                int row = step.row++;
                long first = step.page.get(IndexPage.FIRST, row);
                long limit = step.page.limitOf(row, step.limit);
                boolean isMixed = hasOneBetween(wanted.bounds(), first, limit);
                if (step.page.get(IndexPage.STAMP, row) <= after || (!isMixed && !wanted.contains(first))) {
                    continue;
                }
                if (step.page.isLeaf() || (cuts != null && !isMixed && !hasOneBetween(cuts, first, limit))) {
                    return step.page.end(row);
                }
                Background.giveWay();
                path.push(new Step(child(step.page, row), limit));
            }
            return null;
        }
    }

    private final LayerFile source;
    private final BranchCache branches;
    private final @Nullable Bytes unsaved;
    private final IndexPage root;
    private Disk.@Nullable File file;
    private @Nullable IndexPage lastLeaf;
    private long lastLeafOffset;

    LayerReader(Disk disk, LayerFile source, BranchCache branches) {
        this.source = source;
        this.branches = branches;
        Supplier<Bytes> content = source.unsaved();
        this.unsaved = content == null ? null : content.get();
        try {
            file = unsaved == null ? disk.open(source.name) : null;
            root = readRoot();
        } catch (IOException | MalformedException failure) {
            close();
            throw new IndexDamageException(source, failure);
        }
    }

    @Nullable
    PartitionEnd find(long partition) {
        IndexPage page = root;
        int row = page.rowOf(partition);
        while (row >= 0 && !page.isLeaf()) {
            page = child(page, row);
            row = page.rowOf(partition);
        }
        return row >= 0 && page.get(IndexPage.FIRST, row) == partition ? page.end(row) : null;
    }

    Scan each(PartitionSet wanted, long after) {
        return new Scan(wanted, after, null);
    }

    /** Gives one end, as by {@link PartitionEnd#plus}, for each subtree that is wanted whole and has no cut inside. */
    Scan totals(PartitionSet wanted, long[] cuts) {
        return new Scan(wanted, 0, cuts);
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private IndexPage readRoot() throws IOException {
        IndexPage page = branches.get(source, ROOT);
        if (page == null) {
            long end = (unsaved == null ? requireNonNull(file).size() : unsaved.length()) - 4;
            long length = read(end, 4).reader().readFixed(4);
            page = new IndexPage(read(end - length, length), source.layer.saltAt(end - length));
            if (unsaved == null) {
                branches.put(source, ROOT, page);
            }
        }
        return page;
    }

    private IndexPage child(IndexPage branch, int row) {
        long offset = branch.get(IndexPage.CHILD_OFFSET, row);
        IndexPage page = lastLeaf != null && offset == lastLeafOffset ? lastLeaf : branches.get(source, offset);
        if (page != null) {
            return page;
        }
        try {
            page = new IndexPage(read(offset, branch.get(IndexPage.CHILD_LENGTH, row)), source.layer.saltAt(offset));
        } catch (IOException | MalformedException failure) {
            throw new IndexDamageException(source, failure);
        }
        if (page.isLeaf()) {
            lastLeaf = page;
            lastLeafOffset = offset;
        } else if (unsaved == null) {
            branches.put(source, offset, page);
        }
        return page;
    }

    private Bytes read(long offset, long length) throws IOException {
        if (offset < 0 || length < 4 || length > MOST_PAGE_BYTES) {
            throw new MalformedException("a page is out of place");
        }
        if (unsaved != null) {
            return unsaved.slice((int) offset, (int) length);
        }
        byte[] bytes = new byte[(int) length];
        requireNonNull(file).read(offset, bytes, 0, bytes.length);
        return Bytes.of(bytes);
    }

    private static boolean hasOneBetween(long[] rising, long low, long high) {
        int at = Arrays.binarySearch(rising, low);
        int next = at >= 0 ? at + 1 : -at - 1;
        return next < rising.length && rising[next] < high;
    }
}
