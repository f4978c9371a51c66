package braid.model;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The pages of one message. If it goes to many readers, it is encoded once for all. Safe on any thread. */
public final class PageList extends AbstractList<Page> {
    /** Larger pages are sent from where they are, since one more copy of them would cost more than it saves. */
    private static final int MOST_JOINED_BYTES = 64 << 10;

    private final Page[] pages;
    private final int weight;
    private volatile boolean wasWritten;

    /** Threads that send at the same time may each make it. */
    private volatile @Nullable Bytes encoded;

    /** Takes over an array. */
    public PageList(Page[] pages) {
        this.pages = pages;
        int sum = 0;
        for (Page page : pages) {
            sum += page.weight();
        }
        this.weight = sum;
    }

    public static PageList of(List<Page> pages) {
        return pages instanceof PageList list ? list : new PageList(pages.toArray(new Page[0]));
    }

    /** Each page gets an array of its own, since one that is kept must not keep the others' memory. */
    public static PageList readFrom(ByteReader in) {
        Page[] pages = new Page[in.readCount(Page.OVERHEAD_BYTES)];
        for (int i = 0; i < pages.length; i++) {
            pages[i] = in.readToKeep(Page.FIELDS);
        }
        return new PageList(pages);
    }

    public void writeTo(ByteWriter out) {
        Bytes known = encoded;
        if (known == null && wasWritten && weight <= MOST_JOINED_BYTES) {
            ByteWriter joined = new ByteWriter(weight);
            writeEach(joined);
            known = joined.view();
            encoded = known;
        }
        if (known == null) {
            wasWritten = true;
            writeEach(out);
        } else {
            out.writeShared(known);
        }
    }

    public int weight() {
        return weight;
    }

    @Override
    public Page get(int index) {
        return pages[index];
    }

    @Override
    public int size() {
        return pages.length;
    }

    private void writeEach(ByteWriter out) {
        out.writeVarint(pages.length);
        for (Page page : pages) {
            page.writeSized(out);
        }
    }
}
