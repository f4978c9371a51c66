package braid.control;

import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.control.LeftOutProtocol.ReportConsentWait;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.Words;
import braid.peer.Leaders;
import braid.shard.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's list of the nodes that have stopped for want of an operator's {@link Consent}. Their shards are short of a copy
 * meanwhile and no restart helps, so status, the doctor and a metric tell of them.
 */
public final class ConsentWaits {
    static final long REPORT_MICROS = 2_000_000;

    /** By node. */
    private static final Kind<Wait> KIND = new Kind<>("consent/", Wait.class);

    /** A node has changes of these shards that the cluster lacks. */
    public record Wait(int node, List<Integer> shards) {
        public String cause() {
            return "Node %d has stopped to keep changes of %s that the cluster lacks since a forced recovery."
                    .formatted(node, Words.shards(shards));
        }

        public String remedy() {
            return "Run 'braid node salvage FOLDER' there. Then create an empty file named %s in that folder, and start the node."
                    .formatted(Consent.FILE);
        }
    }

    private final int self;
    private final Loop loop;
    private final Leaders leaders;
    private final Catalog catalog;

    ConsentWaits(int self, Loop loop, Leaders leaders, Catalog catalog) {
        this.self = self;
        this.loop = loop;
        this.leaders = leaders;
        this.catalog = catalog;
    }

    public static @Nullable Wait of(Catalog catalog, int node) {
        return catalog.get(KIND, node);
    }

    /** Returns how many of the cluster's members wait. */
    static long count(Catalog catalog) {
        return catalog.all(KIND, "").stream()
                .filter(wait -> isMember(catalog, wait.node))
                .count();
    }

    private static boolean isMember(Catalog catalog, int node) {
        return catalog.members().stream().anyMatch(member -> member.node() == node);
    }

    void serve(Shards shards, Editor editor) {
        shards.serve(
                ReportConsentWait.class,
                (shard, report) -> editor.edit(draft -> {
                    Wait wait = new Wait(report.node(), report.shards());
                    Wait listed = of(catalog, report.node());
                    if (wait.shards.isEmpty() && listed != null) {
                        draft.remove(KIND, wait.node);
                    } else if (!wait.shards.isEmpty() && !wait.equals(listed) && isMember(catalog, wait.node)) {
                        draft.put(KIND, wait.node, wait);
                    }
                }));
    }

    boolean isListed() {
        return of(catalog, self) != null;
    }

    /** Tries for a while to put this node on the list. */
    CompletableFuture<?> report(List<Integer> shards) {
        return Futures.retrying(loop, REPORT_MICROS, () -> leaders.callOnce(new ReportConsentWait(self, shards)));
    }

    /** Tries once to take this node off the list. */
    void withdraw() {
        if (isListed()) {
            var unused = leaders.callOnce(new ReportConsentWait(self, List.of()));
        }
    }
}
