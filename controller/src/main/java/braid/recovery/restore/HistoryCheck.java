package braid.recovery.restore;

import static java.util.Objects.requireNonNull;

import braid.catalog.CatalogCopy;
import braid.catalog.HistoryId;
import braid.catalog.HistoryName;
import braid.catalog.Schema.Folder;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.wire.Bytes;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Refuses the links of nodes whose data is of another {@linkplain HistoryName history}. A restored cluster uses the
 * same terms, indexes and stamps again, so nothing that is said on a link would tell the two apart.
 *
 * <p>A folder takes a history's log entries only once it has saved its {@link HistoryId}. So one that has any never passes for
 * a backup, or for a folder of another restore with the same name.
 */
public final class HistoryCheck {
    private final int self;
    private final CatalogCopy catalog;
    private final Links links;
    private final List<Integer> founders;
    private final BiConsumer<Link, Hello> onOther;
    private List<Object> reviewedAs;

    /** {@code onOther} is given each greeting from another history. */
    public HistoryCheck(int self, CatalogCopy catalog, Links links, BiConsumer<Link, Hello> onOther) {
        this.self = self;
        this.catalog = catalog;
        this.links = links;
        this.founders = catalog.seeds().stream()
                .map(address -> Bytes.utf8(address).checksum())
                .toList();
        this.onOther = onOther;
        this.reviewedAs = identityOf(catalog);
    }

    public void start() {
        links.amendGreetings(
                hello -> hello.withOrigin(catalog.historyId(), catalog.folder().mark(), founders));
        links.admitBy(this::checkClient);
        links.checkGreetings(this::checkNode);
        links.dropIf((link, message) -> message instanceof PeerMessage
                && !catalog.hasSavedHistory(requireNonNull(link.remote()).historyId()));
        catalog.onChange(this::reviewIfChanged);
    }

    /** A restored catalog has the addresses of the cluster that it was copied from, which may be running. */
    private void checkClient(Hello other) {
        String expected = other.history();
        String own = catalog.historyName();
        if (other.node() != LinkProtocol.CLIENT
                || expected.equals(HistoryName.NONE)
                || expected.equals(catalog.branch().formerName())) {
            return;
        }
        if (catalog.historyId() == HistoryId.UNKNOWN) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "Node " + self + " has not joined its cluster yet.");
        }
        if (!expected.equals(own) || other.historyId() != catalog.historyId()) {
            BraidException parted = parted("the server that gave its address", expected);
            // That server may yet return with this history, so its client must not give up.
            throw other.cluster() == catalog.cluster()
                    ? new BraidException(ErrorCode.UNAVAILABLE, parted.getMessage())
                    : parted;
        }
    }

    private void checkNode(Link link, Hello other) {
        String own = catalog.historyName();
        if (other.node() == LinkProtocol.CLIENT
                || other.history().equals(HistoryName.NONE)
                || other.incarnation() == links.hello().incarnation()) {
            return;
        }
        if (own.equals(HistoryName.NONE)) {
            requireSameFounders(link, other);
            catalog.adoptHistory(other.history());
            reviewIfChanged();
        } else if (!isOfThisHistory(other)) {
            onOther.accept(link, other);
            // The other then knows whether this folder is one of its history's, and refuses it if not.
            boolean mayBeBehind = own.equals(other.formerHistory())
                    || (own.equals(other.history())
                            && catalog.hasNamedRestore()
                            && HistoryId.isRecorded(other.historyId()));
            if (!mayBeBehind) {
                throw parted("node " + other.node(), other.history());
            }
        }
    }

    /** A rehearsed restore keeps calling the live address of a node that it lacks. */
    private void requireSameFounders(Link link, Hello other) {
        if (!link.isDialled()
                && !other.history().equals(HistoryName.FIRST)
                && Collections.disjoint(founders, other.founders())) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "Node %d is empty, and shares no address in 'cluster.founders' with node %d."
                            .formatted(self, other.node()));
        }
    }

    private boolean isOfThisHistory(Hello other) {
        // A process marks its folder with its own number, perhaps after this greeting.
        Folder running = new Folder(other.node(), other.incarnation());
        Folder folder =
                catalog.branch().folders().contains(running) ? running : new Folder(other.node(), other.folderMark());
        if (!catalog.historyName().equals(other.history())) {
            return catalog.branch().renames(folder, other.history());
        }
        long id = catalog.historyId();
        return id == other.historyId()
                || id == HistoryId.UNKNOWN
                || other.historyId() == HistoryId.UNKNOWN
                || catalog.branch().awaits(folder, other.historyId());
    }

    private BraidException parted(String other, String itsHistory) {
        String own = catalog.historyName();
        return new BraidException(
                ErrorCode.WRONG_CLUSTER,
                "A restore has parted the two: node %d has history '%s', and %s has %s."
                        .formatted(self, own, other, HistoryName.contrast(itsHistory, own)));
    }

    private void reviewIfChanged() {
        if (!reviewedAs.equals(identityOf(catalog))) {
            reviewedAs = identityOf(catalog);
            links.review();
        }
    }

    private static List<Object> identityOf(CatalogCopy catalog) {
        return List.of(catalog.historyName(), catalog.historyId());
    }
}
