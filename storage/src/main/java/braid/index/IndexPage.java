package braid.index;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.MalformedException;

/**
 * A node of a layer's tree. A leaf has a row for each partition. A branch has one for each child, with the latest end and the
 * sum of the changes below it, so a question about a range or about recent changes passes over whole subtrees.
 *
 * <p>Each column is stored as its least value and the differences from that, in one width. So a page is searched as it lies.
 */
final class IndexPage {
    static final int MOST_ROWS = 128;

    /** The lowest partition of the row. */
    static final int FIRST = 0;

    static final int STAMP = 1;
    static final int SEQUENCE = 2;
    static final int CHANGES = 3;
    static final int LEAF_COLUMNS = 4;
    static final int LATEST_PARTITION = 4;
    static final int CHILD_OFFSET = 5;
    static final int CHILD_LENGTH = 6;
    static final int BRANCH_COLUMNS = 7;

    private final byte[] bytes;
    private final int rows;
    private final long[] least;
    private final int[] widths;
    private final int[] starts;

    IndexPage(Bytes stored, int salt) {
        ByteReader in = stored.reader();
        if ((int) in.readFixed(4) != (stored.slice(4, stored.length() - 4).checksum() ^ salt)) {
            throw new MalformedException("a checksum does not match");
        }
        bytes = stored.array();
        least = new long[in.readByte()];
        widths = new int[least.length];
        starts = new int[least.length];
        rows = (int) in.readVarint();
        for (int column = 0; column < least.length; column++) {
            least[column] = in.readVarint();
            widths[column] = in.readByte();
            starts[column] = in.position();
            in.skip(rows * widths[column]);
        }
    }

    static Bytes encode(long[][] columns, int rows, int salt) {
        ByteWriter out = new ByteWriter(16 * rows + 64);
        out.writeFixed(0, 4);
        out.writeByte(columns.length);
        out.writeVarint(rows);
        for (long[] column : columns) {
            long low = column[0];
            long high = column[0];
            for (int row = 1; row < rows; row++) {
                low = Math.min(low, column[row]);
                high = Math.max(high, column[row]);
            }
            int width = (Long.SIZE - Long.numberOfLeadingZeros(high - low) + 7) / 8;
            out.writeVarint(low);
            out.writeByte(width);
            for (int row = 0; width > 0 && row < rows; row++) {
                out.writeFixed(column[row] - low, width);
            }
        }
        out.setFixed(0, out.view().slice(4, out.size() - 4).checksum() ^ salt, 4);
        return out.view();
    }

    int rows() {
        return rows;
    }

    boolean isLeaf() {
        return least.length == LEAF_COLUMNS;
    }

    long get(int column, int row) {
        long value = 0;
        int at = starts[column] + row * widths[column];
        for (int end = at + widths[column]; at < end; at++) {
            value = value << 8 | (bytes[at] & 0xff);
        }
        return least[column] + value;
    }

    PartitionEnd end(int row) {
        return new PartitionEnd(
                get(isLeaf() ? FIRST : LATEST_PARTITION, row), get(STAMP, row), get(SEQUENCE, row), get(CHANGES, row));
    }

    /** Returns an id above all of a row's partitions, given one that is above all of the page's. */
    long limitOf(int row, long pageLimit) {
        return isLeaf() ? get(FIRST, row) + 1 : row + 1 < rows ? get(FIRST, row + 1) : pageLimit;
    }

    /** Returns the last row that begins at or below a partition, or -1. */
    int rowOf(long partition) {
        int low = 0;
        for (int high = rows; low < high; ) {
            int middle = (low + high) >>> 1;
            if (get(FIRST, middle) > partition) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low - 1;
    }
}
