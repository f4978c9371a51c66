package braid.model;

import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.Compression;
import braid.wire.MalformedException;

/** Steps through the changes of one page after another, with no allocation for each change. */
public final class PageReader {
    private final ChangeFormat change = new ChangeFormat();
    private byte[] buffer = Bytes.EMPTY.array();
    private ByteReader in = Bytes.EMPTY.reader();
    private Position after = Position.START;
    private long stamp;
    private long partition;
    private long sequence;
    private long leftInRun;

    /** Starts on a page's changes after a position. The bytes of the page before are overwritten. */
    public void open(Page page, Position position) {
        if (page.rawBytes() < 0 || page.rawBytes() > Limits.FRAME_BYTES) {
            throw new MalformedException("A page claims " + page.rawBytes() + " bytes");
        }
        if (buffer.length < page.rawBytes()) {
            buffer = new byte[page.rawBytes() + page.rawBytes() / 2];
        }
        if (page.rawBytes() > 0) {
            Compression.expand(page.body(), buffer, page.rawBytes());
        }
        in = new ByteReader(buffer, 0, page.rawBytes());
        after = position;
        stamp = page.from().stamp();
        leftInRun = 0;
    }

    /** Moves to the next change, or returns false at the end of the page. */
    public boolean next() {
        while (in.hasRemaining()) {
            if (leftInRun == 0) {
                stamp += in.readVarint();
                partition = in.readVarint();
                sequence = in.readVarint() - 1;
                leftInRun = in.readVarint();
            }
            leftInRun--;
            sequence++;
            change.read(in);
            if (after.isBefore(stamp, partition, sequence)) {
                return true;
            }
        }
        return false;
    }

    public ChangeFormat change() {
        return change;
    }

    public long stamp() {
        return stamp;
    }

    /** Returns the partition's id; see {@link PartitionIds}. */
    public long partition() {
        return partition;
    }

    public long sequence() {
        return sequence;
    }

    public Position position() {
        return new Position(stamp, partition, sequence);
    }
}
