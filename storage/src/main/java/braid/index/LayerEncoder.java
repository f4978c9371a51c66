package braid.index;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes a layer from the bottom up, and holds one page for each level. The last four bytes are the length of the root. */
final class LayerEncoder {
    private static final class Level {
        final long[][] columns;
        int rows;

        @Nullable
        PartitionEnd total;

        Level(int columns) {
            this.columns = new long[columns][IndexPage.MOST_ROWS];
        }
    }

    private final IndexLayer layer;
    private final List<Level> levels = new ArrayList<>(List.of(new Level(IndexPage.LEAF_COLUMNS)));
    private ByteWriter out = new ByteWriter();
    private long offset;
    private long sum;

    LayerEncoder(IndexLayer layer) {
        this.layer = layer;
        this.sum = layer.from().sum();
    }

    /** Encodes a whole layer in memory, from ends by rising partition. */
    static Bytes encode(IndexLayer layer, Stream<PartitionEnd> ends) {
        LayerEncoder encoder = new LayerEncoder(layer);
        ends.forEachOrdered(encoder::add);
        return encoder.finish().toKeep();
    }

    /** Takes the ends by rising partition. */
    void add(PartitionEnd end) {
        sum += end.changes() * IndexVersion.weightOf(end.partition());
        addRow(0, end.partition(), end, 0, 0);
    }

    int bufferedBytes() {
        return out.size();
    }

    /** Returns the next bytes of the file. */
    Bytes take() {
        Bytes taken = out.view();
        out = new ByteWriter();
        return taken;
    }

    /** Returns the rest of the file.  */
    Bytes finish() {
        check(sum == layer.to().sum(), "a layer does not lead to its version", layer, sum);
        for (int depth = 0; depth < levels.size() - 1; depth++) {
            endPage(depth);
        }
        int rootLength = write(levels.get(levels.size() - 1));
        out.writeFixed(rootLength, 4);
        return take();
    }

    private void addRow(int depth, long first, PartitionEnd end, long childOffset, int childLength) {
        if (depth == levels.size()) {
            levels.add(new Level(IndexPage.BRANCH_COLUMNS));
        }
        Level level = levels.get(depth);
        if (level.rows == IndexPage.MOST_ROWS) {
            endPage(depth);
        }
        int row = level.rows++;
        level.total = level.total == null ? end : level.total.plus(end);
        level.columns[IndexPage.FIRST][row] = first;
        level.columns[IndexPage.STAMP][row] = end.stamp();
        level.columns[IndexPage.SEQUENCE][row] = end.sequence();
        level.columns[IndexPage.CHANGES][row] = end.changes();
        if (depth > 0) {
            level.columns[IndexPage.LATEST_PARTITION][row] = end.partition();
            level.columns[IndexPage.CHILD_OFFSET][row] = childOffset;
            level.columns[IndexPage.CHILD_LENGTH][row] = childLength;
        }
    }

    private void endPage(int depth) {
        Level level = levels.get(depth);
        long at = offset;
        int length = write(level);
        addRow(depth + 1, level.columns[IndexPage.FIRST][0], requireNonNull(level.total), at, length);
        level.rows = 0;
        level.total = null;
    }

    private int write(Level level) {
        Bytes page = IndexPage.encode(level.columns, level.rows, layer.saltAt(offset));
        out.writeRaw(page);
        offset += page.length();
        return page.length();
    }
}
