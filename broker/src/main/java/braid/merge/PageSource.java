package braid.merge;

import braid.model.BraidException;
import braid.model.Page;

/** Produces the pages of one view from one position on, as fast as they are taken. */
public interface PageSource {
    /** Takes the pages. Never called from inside {@link #open()}. */
    interface Sink {
        void onPage(Page page);

        /** The source has closed itself. */
        void onFailed(BraidException reason);
    }

    /** Pages that are not released add up to about this much at most. */
    int WINDOW_BYTES = 512 << 10;

    void open();

    /** Says that pages of this weight have been passed on. */
    void release(int weight);

    /** Returns the weight of all that has been fetched and not released, in pages or not. */
    long fetchedBytes();

    /** Asks for a page at each step of progress up to a stamp, even with no change in it. */
    void await(long stamp);

    void close();
}
