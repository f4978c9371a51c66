package braid.recovery;

import braid.catalog.CatalogCopy;
import braid.catalog.HistoryName;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.function.BiConsumer;

/**
 * Refuses the links of nodes whose data is of another {@linkplain HistoryName history}. A restored cluster uses the
 * same terms, indexes and stamps again, so nothing that is said on a link would tell the two apart.
 */
public final class HistoryCheck {
    private final int self;
    private final CatalogCopy catalog;
    private final Links links;
    private final BiConsumer<Link, Hello> onOther;
    private String reviewedAs;

    /** {@code onOther} is given each greeting from another history. */
    public HistoryCheck(int self, CatalogCopy catalog, Links links, BiConsumer<Link, Hello> onOther) {
        this.self = self;
        this.catalog = catalog;
        this.links = links;
        this.onOther = onOther;
        this.reviewedAs = catalog.historyName();
    }

    public void start() {
        links.checkGreetings(this::check);
        catalog.onChange(this::reviewIfRenamed);
    }

    private void check(Link link, Hello other) {
        String own = catalog.historyName();
        if (other.node() == LinkProtocol.CLIENT || other.history().equals(HistoryName.NONE)) {
            return;
        }
        if (own.equals(HistoryName.NONE)) {
            catalog.adoptHistory(other.history());
            reviewIfRenamed();
        } else if (!own.equals(other.history()) && !catalog.branch().renames(other.node(), other.history())) {
            onOther.accept(link, other);
            if (own.equals(other.formerHistory())) {
                return; // The other knows whether this node is among those renamed, and refuses it if not.
            }
            throw new BraidException(
                    ErrorCode.WRONG_CLUSTER,
                    "A restore has parted the two: node %d has history '%s', and node %d has '%s'."
                            .formatted(self, own, other.node(), other.history()));
        }
    }

    private void reviewIfRenamed() {
        if (!reviewedAs.equals(catalog.historyName())) {
            reviewedAs = catalog.historyName();
            links.review();
        }
    }
}
