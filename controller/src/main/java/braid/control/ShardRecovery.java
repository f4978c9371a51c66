package braid.control;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Charter;
import braid.catalog.Schema.Forced;
import braid.catalog.Schema.Holding;
import braid.control.ControlProtocol.Force;
import braid.control.ControlProtocol.Poll;
import braid.control.ControlProtocol.RecordRecovery;
import braid.control.ControlProtocol.Report;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.RecordRestore;
import braid.protocol.AdminProtocol.RecoverShard;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Restored;
import braid.raft.Members;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Registers;
import braid.shard.ShardProtocol.ReadColdStart;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's override for a shard that has lost its majority. The node that is asked finds the best surviving log.
 * That node has the catalog record the recovery, so that readers are told, and only then takes the shard over.
 *
 * <p>The catalog itself is recovered from the newest copy on any node, which is seldom behind at all.
 */
final class ShardRecovery {
    /** Puts the restated facts above any that a copy out of reach may have, however wrong a clock was. */
    private static final long STAMP_LEAP = Stamps.ofMillis(Duration.ofDays(1).toMillis());

    private static final long SAVE_MICROS = 30_000_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private final Spreader spreader;
    private @Nullable Force takingOver;

    ShardRecovery(
            NodeContext context,
            Shards shards,
            CatalogCopy catalog,
            Editor editor,
            Surveyor surveyor,
            Spreader spreader) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
        this.spreader = spreader;
    }

    void start() {
        context.dispatcher()
                .serve(
                        RecoverShard.class,
                        (link, request) -> catalog.refresh()
                                .exceptionally(behind -> null)
                                .thenCompose(fresh -> surveyor.surveyAll())
                                .thenCompose(
                                        census -> catchUp(census).thenCompose(newest -> recover(request, census))));
        context.dispatcher().serve(Force.class, (link, force) -> takeOver(force));
        shards.serve(RecordRecovery.class, (shard, request) -> editor.edit(draft -> record(draft, request.force())));
        editor.serve(RecordRestore.class, this::recordRestore);
        editor.onLeading(this::restateIfForced);
    }

    /** A Kafka offset has no room for an epoch, so only an operator's word can tell its holder of a restore. */
    private CompletableFuture<Restored> recordRestore(RecordRestore request) {
        require(catalog.charter().formed(), "The cluster has not formed yet, so nothing was restored.");
        return Futures.all(IntStream.range(0, catalog.shards())
                        .mapToObj(shard ->
                                context.leaders().call(new ReadColdStart(shard)).thenApply(Stamped::stamp))
                        .toList())
                .thenCompose(stamps -> editor.decide(draft -> {
                    if (!request.preview() && recorded(request.ticket()) == null) {
                        Catalog.Recovery all = Catalog.Recovery.ofAll(stamps);
                        draft.put(
                                new Forced(0, all, context.self(), List.of(), request.ticket()),
                                catalog.recoveries().size());
                    }
                    return new Restored(Collections.max(stamps));
                }));
    }

    private CompletableFuture<?> catchUp(Census census) {
        return census.reports().stream()
                .filter(report -> report.version() > catalog.version())
                .max(Comparator.comparingLong(Report::version))
                .<CompletableFuture<?>>map(
                        newest -> spreader.fetch(newest.node(), new Poll(catalog.version(), false, false)))
                .orElse(completedFuture(null));
    }

    private CompletableFuture<Recovered> recover(RecoverShard request, Census census) {
        int shard = request.shard();
        Holding holding = catalog.holding(shard);
        if (holding == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "There is no shard %d: the cluster has %d, from 0.".formatted(shard, catalog.shards()));
        }
        if (census.isLed(shard)) {
            Forced earlier = request.preview() ? null : recorded(request.ticket());
            if (earlier == null) {
                throw new BraidException(
                        ErrorCode.CONFLICT,
                        "Nothing was changed: " + Words.shards(List.of(shard))
                                + " has a majority, and needs no recovery.");
            }
            if (requireNonNull(census.leaderOf(shard)).commitStamp()
                    <= earlier.recovery().stamp()) {
                throw unsaved(shard);
            }
            return completedFuture(describe(earlier));
        }
        Force force = choose(request.ticket(), holding, census);
        Recovered outcome = describe(force.forced());
        return request.preview()
                ? completedFuture(outcome)
                : context.peers().call(force.forced().survivor(), force).thenApply(done -> outcome);
    }

    /** If no node of the shard is left, it starts again empty on this one. */
    private Force choose(long ticket, Holding holding, Census census) {
        int shard = holding.shard();
        Map<Integer, ReplicaStatus> survivors = new TreeMap<>();
        Set<Integer> missing = new TreeSet<>(holding.replicas());
        for (int node : holding.nodes()) {
            ReplicaStatus replica = census.replica(node, shard);
            if (replica != null) {
                survivors.put(node, replica);
                missing.addAll(replica.members().voters());
            }
        }
        missing.removeIf(
                node -> survivors.containsKey(node) && survivors.get(node).lastIndex() > 0);
        if (missing.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Every replica of %s is up with its log, so it will elect a leader if they can reach each other."
                            .formatted(Words.shards(List.of(shard))));
        }
        Map.Entry<Integer, ReplicaStatus> best = survivors.entrySet().stream()
                .max(Map.Entry.comparingByValue(
                        Comparator.comparingLong(ReplicaStatus::lastTerm).thenComparingLong(ReplicaStatus::lastIndex)))
                .orElse(null);

        int survivor = best == null ? context.self() : best.getKey();
        List<Integer> voters = Stream.concat(Stream.of(survivor), survivors.keySet().stream())
                .distinct()
                .limit(ReplicaSets.COPIES)
                .toList();
        // The rest of its log is kept too, but a deposed leader's may differ from what the others committed.
        Catalog.Recovery recovery = new Catalog.Recovery(
                shard, best == null ? Stamps.NONE : best.getValue().commitStamp());
        return new Force(
                new Forced(0, recovery, survivor, List.copyOf(missing), ticket),
                best == null ? Stamps.NONE : best.getValue().lastStamp(),
                voters,
                shard == Catalog.SHARD ? catalog.factsAfter(Stamps.NONE) : List.of());
    }

    private CompletableFuture<Done> takeOver(Force force) {
        Catalog.Recovery recovery = force.forced().recovery();
        int shard = recovery.shard();
        catalog.absorb(force.news());
        CompletableFuture<?> known = shard == Catalog.SHARD
                ? completedFuture(null)
                : context.leaders().call(new RecordRecovery(force)).thenCompose(recorded -> catalog.refresh());
        return known.thenCompose(current -> catalog.save()).thenCompose(saved -> {
            Replicas replicas = shards.replicas();
            replicas.ensure(shard, Members.of(force.voters()), false);
            ReplicaStatus own = requireNonNull(replicas.status(shard));
            if (own.inTouch() || own.lastStamp() != force.lastStamp()) {
                throw new BraidException(ErrorCode.BUSY, "Shard " + shard + " has changed since it was looked at.");
            }
            if (shard == Catalog.SHARD) {
                takingOver = force;
            }
            replicas.forceRecover(shard, force.voters());
            return Futures.retrying(context.loop(), SAVE_MICROS, () -> committedBeyond(own));
        });
    }

    /** Until the new era's first entry is on disk, a crash would undo the recovery, and the old majority could return. */
    private CompletableFuture<Done> committedBeyond(ReplicaStatus before) {
        ReplicaStatus now = shards.replicas().status(before.shard());
        return now != null && now.commitIndex() > before.lastIndex()
                ? completedFuture(new Done())
                : CompletableFuture.failedFuture(unsaved(before.shard()));
    }

    private static BraidException unsaved(int shard) {
        return new BraidException(ErrorCode.UNAVAILABLE, "The recovery of shard " + shard + " is not saved yet.", 10);
    }

    /** Only after a forced recovery can a leader's log be behind its copy, so that shows it also after a crash. */
    private CompletableFuture<?> restateIfForced() {
        Force force = takingOver;
        takingOver = null;
        List<Registers.Register> registers =
                shards.led(Catalog.SHARD).registers().under("");
        if (force == null
                && registers.stream().mapToLong(Registers.Register::stamp).max().orElse(Stamps.NONE)
                        >= catalog.version()) {
            return completedFuture(null);
        }
        editor.raiseStamps(catalog.version() + STAMP_LEAP);
        return editor.edit(draft -> {
            registers.forEach(register -> draft.set(register.key(), Bytes.EMPTY));
            catalog.factsAfter(Stamps.NONE).forEach(fact -> draft.set(fact.key(), fact.value()));
            Charter old = catalog.charter();
            draft.put(new Charter(old.cluster(), old.shards(), old.formed(), old.epoch() + 1));
            if (force != null) {
                record(draft, force);
            }
        });
    }

    private void record(Draft draft, Force force) {
        Forced forced = force.forced();
        Forced earlier = recorded(forced.ticket());
        if (earlier == null
                || earlier.survivor() != forced.survivor()
                || !earlier.recovery().equals(forced.recovery())) {
            draft.put(forced, catalog.recoveries().size());
            draft.put(Holding.at(forced.recovery().shard(), force.voters()));
        }
    }

    private @Nullable Forced recorded(long ticket) {
        return catalog.all(Schema.RECOVERY, "").stream()
                .filter(forced -> forced.ticket() == ticket)
                .max(Comparator.comparingInt(Forced::number))
                .orElse(null);
    }

    private Recovered describe(Forced forced) {
        int shard = forced.recovery().shard();
        return new Recovered(
                shard,
                forced.survivor(),
                forced.recovery().stamp(),
                forced.missing(),
                Assessment.streamsByShard(catalog.feeds()).getOrDefault(shard, List.of()));
    }
}
