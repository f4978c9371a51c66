package braid.recovery;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.link.Futures;
import braid.metadata.ConsentWait;
import braid.metadata.Editor;
import braid.peer.Leaders;
import braid.recovery.LeftOutProtocol.ReportConsentWait;
import braid.shard.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The catalog's list of the nodes that have stopped for want of an operator's {@link Consent}. Their shards are short of a copy
 * meanwhile and no restart helps, so status, the doctor and a metric tell of them.
 */
public final class ConsentWaits {
    static final long REPORT_MICROS = 2_000_000;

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

    /** Returns how many of the cluster's members wait. */
    public static long count(Catalog catalog) {
        return catalog.all(ConsentWait.KIND, "").stream()
                .filter(wait -> isMember(catalog, wait.node()))
                .count();
    }

    private static boolean isMember(Catalog catalog, int node) {
        return catalog.members().stream().anyMatch(member -> member.node() == node);
    }

    void serve(Shards shards, Editor editor) {
        shards.serve(
                ReportConsentWait.class,
                (shard, report) -> editor.edit(draft -> {
                    ConsentWait wait = new ConsentWait(report.node(), report.shards());
                    ConsentWait listed = ConsentWait.of(catalog, report.node());
                    if (wait.shards().isEmpty() && listed != null) {
                        draft.remove(ConsentWait.KIND, wait.node());
                    } else if (!wait.shards().isEmpty() && !wait.equals(listed) && isMember(catalog, wait.node())) {
                        draft.put(ConsentWait.KIND, wait.node(), wait);
                    }
                }));
    }

    boolean isListed() {
        return ConsentWait.of(catalog, self) != null;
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
