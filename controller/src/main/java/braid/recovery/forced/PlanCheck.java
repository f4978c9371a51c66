package braid.recovery.forced;

import static braid.protocol.Arguments.require;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.metadata.Census;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.protocol.AdminProtocol.Recovered;
import braid.raft.Eras;
import braid.replication.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/** Holds a forced recovery to the plan that the operator has seen. It compares that with one survey, and never mends it. */
final class PlanCheck {
    private final CatalogCopy catalog;
    private final Census census;
    private final RecoveryPlanner planner;

    PlanCheck(CatalogCopy catalog, Census census) {
        this.catalog = catalog;
        this.census = census;
        this.planner = new RecoveryPlanner(catalog, census);
    }

    /** Returns the steps that have yet to be recorded, without the shards that have come back. Throws if the plan is outdated. */
    List<Recovered> due(List<Recovered> plan) {
        require(plan.stream().map(Recovered::shard).distinct().count() == plan.size(), "The plan names a shard twice.");
        plan.forEach(this::requireNoOtherRecovery);
        boolean begun = plan.stream().anyMatch(this::isRecorded);
        plan.forEach(step -> requireNoFurtherSilence(step, begun));
        plan.stream().filter(this::isFinished).forEach(this::requireNotStuckAgain);
        return plan.stream()
                .filter(step -> !isRecorded(step) && planner.isStillDue(step))
                .toList();
    }

    /** Returns the catalog's step, if the plan is unfinished and that survivor has restarted since it took over. */
    Optional<Recovered> interrupted(List<Recovered> plan) {
        plan.forEach(this::requireNoOtherRecovery);
        return plan.stream()
                .filter(step -> step.shard() == Catalog.SHARD && !plan.stream().allMatch(this::isFinished))
                .filter(step -> {
                    ReplicaStatus log = census.replica(step.survivor(), Catalog.SHARD);
                    return log != null
                            && !log.trusted()
                            && !log.blank()
                            && log.members().isOnlyVoter(step.survivor())
                            && Eras.of(log.lastTerm()) > Eras.of(step.lastTerm());
                })
                .findAny();
    }

    /** Returns the steps that were carried out. Throws if there are none, or another plan came first. */
    List<Recovered> applied(List<Recovered> plan) {
        plan.forEach(this::requireNoOtherRecovery);
        List<Recovered> steps = plan.stream().filter(this::isRecorded).toList();
        if (steps.isEmpty() && !plan.isEmpty()) {
            throw planner.needless(plan.get(0).shard());
        }
        return steps;
    }

    private boolean isRecorded(Recovered step) {
        return catalog.wasRecoveredSince(step.recoveries(), step.shard());
    }

    private boolean isFinished(Recovered step) {
        return isRecorded(step) && catalog.get(Schema.TAKEOVER, step.shard()) == null;
    }

    /** A recovery from a restored folder is itself followed by the record of that restore. */
    private void requireNoOtherRecovery(Recovered step) {
        boolean done = false;
        List<Catalog.Recovery> all = catalog.recoveries();
        for (int number = Math.max(0, step.recoveries()); number < all.size(); number++) {
            Catalog.Recovery recovery = all.get(number);
            if (!recovery.concerns(step.shard()) || (done && recovery.isRestore())) {
                continue;
            }
            done = isRecordOf(step, number);
            if (!done) {
                throw new BraidException(
                        ErrorCode.CONFLICT,
                        "The plan is outdated: there has been another recovery or a restore of %s since. Preview again."
                                .formatted(Words.shards(List.of(step.shard()))));
            }
        }
    }

    /** A survivor that loses power while it takes the catalog over records that without the safe point. */
    private boolean isRecordOf(Recovered step, int number) {
        Forced forced = catalog.get(Schema.RECOVERY, number);
        return forced != null
                && forced.recovery().restored().isEmpty()
                && forced.survivor() == step.survivor()
                && (step.shard() == Catalog.SHARD || forced.recovery().stamp() == step.stamp());
    }

    /** A node that stalls must not pass for lost, so the command waits for it. */
    private void requireNoFurtherSilence(Recovered step, boolean begun) {
        List<Integer> silent = planner.silent();
        if (!step.silent().equals(silent) && !step.silent().containsAll(silent)) {
            String nodes = Words.nodes(silent.stream()
                    .filter(node -> !step.silent().contains(node))
                    .toList());
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "%s %s, which answered at the preview and does not now. Wait, or see that it is stopped and preview again."
                            .formatted(
                                    begun
                                            ? "The recovery has begun, and waits for"
                                            : "Nothing was changed: the plan counts on",
                                    nodes));
        }
    }

    private void requireNotStuckAgain(Recovered step) {
        if (planner.isStuck(step.shard())) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The plan was applied to %s, which has lost its majority again since. Preview again."
                            .formatted(Words.shards(List.of(step.shard()))));
        }
    }
}
