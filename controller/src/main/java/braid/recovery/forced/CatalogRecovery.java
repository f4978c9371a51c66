package braid.recovery.forced;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Schema.Charter;
import braid.catalog.Schema.Forced;
import braid.catalog.Schema.Holding;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.Recovered;
import braid.raft.Eras;
import braid.raft.Members;
import braid.recovery.Ids;
import braid.recovery.RecoveryProtocol.TakeOverCatalog;
import braid.recovery.Succession;
import braid.recovery.salvage.ReplicaDisposer;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forces the catalog back to life on this node, from the newest copy on any node, which is seldom behind at all. There is
 * nowhere to record that beforehand, so the new leader does it.
 */
final class CatalogRecovery {
    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final ReplicaDisposer disposer;
    private @Nullable Recovered takingOver;

    CatalogRecovery(NodeContext context, Shards shards, CatalogCopy catalog, Editor editor, ReplicaDisposer disposer) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.editor = editor;
        this.disposer = disposer;
    }

    void start() {
        context.dispatcher().serve(TakeOverCatalog.class, (link, request) -> takeOver(request));
        editor.onLeading(this::restateIfForced);
    }

    private CompletableFuture<Done> takeOver(TakeOverCatalog request) {
        catalog.absorb(request.news());
        return catalog.save().thenCompose(saved -> disposer.saveCatalog()).thenApply(tried -> {
            Replicas replicas = shards.replicas();
            replicas.ensure(Catalog.SHARD, Members.of(request.step().voters()), false);
            ReplicaStatus own = requireNonNull(replicas.status(Catalog.SHARD));
            if (own.inTouch()
                    || !RecoveryPlanner.continues(
                            own, request.step().lastTerm(), request.step().lastStamp())) {
                throw new BraidException(ErrorCode.BUSY, "The catalog has changed since it was looked at.");
            }
            disposer.requireCatalogSaved();
            takingOver = request.step();
            replicas.forceRecover(
                    Catalog.SHARD,
                    List.of(context.self()),
                    Succession.of(catalog, Catalog.SHARD).term());
            return new Done();
        });
    }

    /**
     * After a power cut only the log's era shows that a recovery was under way, and nothing but an operator's command begins one.
     * Releases up to 0.4.0 put no era on record, so theirs is unfinished only while the catalog names other voters than the log.
     * A log that is behind the copy is restated too.
     */
    private CompletableFuture<?> restateIfForced() {
        Recovered step = takingOver;
        takingOver = null;
        List<Integer> alone = List.of(context.self());
        List<Integer> named = Optional.ofNullable(catalog.holding(Catalog.SHARD))
                .map(Holding::replicas)
                .orElse(alone);
        Shard own = shards.led(Catalog.SHARD);
        List<Registers.Register> registers = own.registers().under("");
        long term = own.replica().term();
        Succession succession = Succession.of(catalog, Catalog.SHARD);
        boolean unrecorded = step != null
                || (succession.lacks(term)
                        && (Eras.isDated(term)
                                || (own.replica().members().isOnlyVoter(context.self()) && !named.equals(alone))));
        List<Integer> missing = step == null ? List.of() : step.missing();
        Consumer<Draft> recordEra = draft -> draft.put(
                Succession.KIND, Catalog.SHARD, succession.then(term, 0, Succession.Basis.of(Catalog.SHARD, catalog)));
        if (!unrecorded && !catalog.edition().isAfter(Edition.of(Editor.factsIn(own)))) {
            return succession.lacks(term) ? editor.edit(recordEra) : completedFuture(null);
        }
        return editor.restate(catalog.version() + Succession.STAMP_LEAP, draft -> {
            registers.forEach(register -> draft.set(register.key(), Bytes.EMPTY));
            catalog.factsAfter(Edition.NONE).forEach(fact -> draft.set(fact.key(), fact.value()));
            Ids.restate(draft, catalog);
            Charter old = catalog.charter();
            draft.put(new Charter(old.cluster(), old.shards(), old.formed(), Math.max(term, old.epoch() + 1)));
            if (unrecorded) {
                draft.noteLoss();
                Catalog.Recovery recovery = Catalog.Recovery.of(
                                Catalog.SHARD,
                                step == null ? Stamps.NONE : step.stamp(),
                                Catalog.Recovery.newShift(catalog, context.loop()),
                                context.loop())
                        .at(0);
                draft.put(
                        new Forced(0, recovery, context.self(), missing, 0),
                        catalog.recoveries().size());
                draft.put(Holding.at(Catalog.SHARD, step == null ? alone : step.voters()));
            }
            if (unrecorded || succession.lacks(term)) {
                recordEra.accept(draft);
            }
        });
    }
}
