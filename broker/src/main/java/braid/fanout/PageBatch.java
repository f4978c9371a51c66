package braid.fanout;

import static java.util.Objects.requireNonNull;

import braid.link.Link;
import braid.model.Dates;
import braid.model.Page;
import braid.model.PageList;
import braid.protocol.ReadProtocol.Deliver;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The pages that are about to go on one link, in one message. */
final class PageBatch {
    /**
     * Some pages, which remember what was last added to them. A flow gives a page to all its subscribers in a row, so links
     * that are given the same pages end up with the same object, and nobody has to keep track of who reads alike.
     */
    static final class Content {
        private final @Nullable Content before;
        private final @Nullable Page last;
        private @Nullable Content next;
        private @Nullable PageList list;

        /** Makes one with no page. */
        Content() {
            this(null, null);
        }

        private Content(@Nullable Content before, @Nullable Page last) {
            this.before = before;
            this.last = last;
        }

        @SuppressWarnings("ReferenceEquality") // Equal pages of different flows are not worth finding.
        private Content with(Page page) {
            if (next == null || next.last != page) {
                next = new Content(this, page);
            }
            return next;
        }

        private PageList toList(int size) {
            if (list == null) {
                Page[] pages = new Page[size];
                Content part = this;
                for (int i = size - 1; i >= 0; i--) {
                    pages[i] = requireNonNull(part.last);
                    part = requireNonNull(part.before);
                }
                list = new PageList(pages);
            }
            return list;
        }
    }

    private final Link link;
    private @Nullable Content content;
    private int[] ids = new int[1];
    private int size;
    private int weight;

    PageBatch(Link link) {
        this.link = link;
    }

    int weight() {
        return weight;
    }

    /** Adds a page. Batches share their content only if they began from the same empty one. */
    void add(int id, Page page, Content empty) {
        if (size == ids.length) {
            ids = Arrays.copyOf(ids, 2 * size);
        }
        ids[size++] = id;
        content = (content == null ? empty : content).with(page);
        weight += page.weight();
    }

    void send(Dates dates) {
        if (content != null) {
            Deliver deliver = new Deliver(Arrays.copyOf(ids, size), content.toList(size), dates.shifts());
            content = null;
            size = 0;
            weight = 0;
            link.send(deliver);
        }
    }
}
