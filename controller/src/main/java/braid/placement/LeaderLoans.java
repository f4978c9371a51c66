package braid.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Loan;
import braid.catalog.Schema.Holding;
import braid.link.Futures;
import braid.metadata.ControlProtocol.Fullness;
import braid.metadata.ControlProtocol.Lend;
import braid.metadata.ControlProtocol.ReadFullness;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.peer.NodeContext;
import braid.placement.LoanPolicy.Held;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.NeededVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads a replica set's leading, and with it the merging, while the leader's machine is much fuller than its followers'. One leader for a
 * set costs the fewest messages, so each {@link Loan} ends when there is room again. No data moves. See journal/followers-serve.md.
 */
public final class LeaderLoans {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderLoans.class);

    /** As long as a node measures for. */
    private static final long LOOK_MICROS = 2_000_000;

    /** One look may meet a sudden load that the other nodes have yet to measure, or a time before the last handover. */
    private static final int LOOKS_TO_LEND = 2;

    /** A borrower that is not full is slower to return one, since load that has come once may come again. */
    private static final int LOOKS_TO_RETURN = 5;

    /** A shard that has changed hands stays for so long. Its mergers may cost more than was thought, and it would go back and forth. */
    private static final long REST_MICROS = 30_000_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final IntSupplier ownPercent;
    private final Map<Integer, Long> restingUntil = new HashMap<>();
    private List<Loan> known = List.of();
    private int looksWithAChoice;
    private boolean looking;

    public LeaderLoans(NodeContext context, Shards shards, CatalogCopy catalog, IntSupplier ownPercent) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.ownPercent = ownPercent;
    }

    public void start(Editor editor) {
        context.dispatcher()
                .serve(ReadFullness.class, (link, read) -> completedFuture(new Fullness(ownPercent.getAsInt())));
        shards.serve(Lend.class, (shard, lend) -> editor.edit(draft -> record(draft, lend.loans())));
        if (!context.config().tuning().moves().followLoad()) { // There the Balancer splits what is too much.
            context.loop().every(LOOK_MICROS, this::look);
        }
    }

    /** A node with room and no loan sends nothing. */
    private void look() {
        int own = ownPercent.getAsInt();
        noteHandovers();
        boolean borrows = known.stream().anyMatch(loan -> loan.borrower() == context.self());
        if ((own < LoanPolicy.FULL_PERCENT && !borrows)
                || AdoptedVersion.in(catalog) < NeededVersion.declaredOn(Loan.class)) {
            looksWithAChoice = 0;
        } else if (!looking) {
            looking = true;
            List<Held> held = held();
            Map<Integer, Integer> percents = new HashMap<>(Map.of(context.self(), own));
            var asked = Futures.all(held.stream()
                    .filter(Held::mayGo)
                    .flatMap(shard -> shard.replicas().stream())
                    .distinct()
                    .filter(node -> node != context.self() && !catalog.isAvoided(node))
                    .map(node -> context.peers()
                            .call(node, new ReadFullness())
                            .handle((told, silent) -> told != null && percents.put(node, told.percent()) == null))
                    .toList());
            Futures.whenDone(
                    context.loop(),
                    asked,
                    answered -> act(LoanPolicy.choose(context.self(), held, percents), percents),
                    context.loop()::fail);
        }
    }

    private void noteHandovers() {
        long now = context.loop().nowMicros();
        restingUntil.values().removeIf(until -> until <= now);
        Set<Loan> changed = new HashSet<>(known);
        known = catalog.loans();
        known.stream()
                .filter(loan -> !changed.remove(loan))
                .forEach(loan -> restingUntil.put(loan.shard(), now + REST_MICROS));
        changed.forEach(loan -> restingUntil.put(loan.shard(), now + REST_MICROS));
    }

    /** A shard that this node leads only until another is fit to is not this node's to pass on. */
    private List<Held> held() {
        List<Held> held = new ArrayList<>();
        for (Shard shard : shards.all()) {
            Holding holding = catalog.holding(shard.id());
            if (shard.id() != Catalog.SHARD && holding != null) {
                boolean isLed = shard.replica().isLeader();
                boolean mayGo = isLed
                        && !holding.isMoving()
                        && !restingUntil.containsKey(shard.id())
                        && catalog.replicasOf(shard.id()).get(0) == context.self();
                held.add(new Held(shard.id(), shard.sampler().weight(), holding.replicas(), isLed, mayGo));
            }
        }
        return held;
    }

    private void act(Map<Integer, Integer> chosen, Map<Integer, Integer> percents) {
        looking = false;
        looksWithAChoice = chosen.isEmpty() ? 0 : looksWithAChoice + 1;
        if (looksWithAChoice >= (ownPercent.getAsInt() >= LoanPolicy.FULL_PERCENT ? LOOKS_TO_LEND : LOOKS_TO_RETURN)) {
            looksWithAChoice = 0;
            LOG.info(
                    "Passing the lead of shards to other nodes, {}. The nodes' loads in percent are {}",
                    chosen,
                    percents);
            List<Loan> loans = new ArrayList<>();
            chosen.forEach((shard, node) -> loans.add(new Loan(shard, node)));
            var unused = context.leaders().callOnce(new Lend(loans)); // If it fails, a later look repeats it.
        }
    }

    /** A loan to the preferred leader ends the one before. Those that moves have overtaken go too. */
    private void record(Draft draft, List<Loan> loans) {
        Map<Integer, Loan> wanted = new HashMap<>();
        catalog.all(Loan.KIND, "").stream()
                .filter(loan -> !stands(loan))
                .forEach(loan -> wanted.put(loan.shard(), loan));
        loans.forEach(loan -> wanted.put(loan.shard(), loan));
        wanted.forEach((shard, loan) -> {
            if (stands(loan)) {
                draft.put(Loan.KIND, shard, loan);
            } else if (catalog.get(Loan.KIND, shard) != null) {
                draft.remove(Loan.KIND, shard);
            }
        });
    }

    private boolean stands(Loan loan) {
        Holding holding = catalog.holding(loan.shard());
        return holding != null && loan.standsIn(holding);
    }
}
