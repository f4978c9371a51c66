package braid.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.Dates.Span;
import braid.model.ErrorCode;
import braid.peer.Leaders;
import braid.shard.DateProtocol.AwaitOutcome;
import braid.shard.DateProtocol.Gaps;
import braid.shard.DateProtocol.ReadGaps;
import braid.shard.DateProtocol.SetCeiling;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The part of a node's leaders in a shift of dates: they take a {@linkplain DateNote ceiling}, and lift it by themselves. */
public final class Ceilings {
    private static final long LOOK_MICROS = 250_000;

    private final Loop loop;
    private final Catalog catalog;
    private final Leaders leaders;
    private final Set<Integer> lifting = new HashSet<>();

    public Ceilings(Loop loop, Catalog catalog, Leaders leaders) {
        this.loop = loop;
        this.catalog = catalog;
        this.leaders = leaders;
    }

    public void start(Shards shards) {
        shards.serve(SetCeiling.class, (shard, request) -> set(shard, request.stamp()));
        shards.serve(
                ReadGaps.class,
                (shard, request) -> shard.close(request.through()).thenApply(closed -> gapsOf(shard, closed)));
        Runnable lookAtAll = () -> shards.all().forEach(this::look);
        catalog.onChange(() -> {
            if (!catalog.dates().shifts().isEmpty()) {
                loop.execute(lookAtAll);
            }
        });
        loop.every(LOOK_MICROS, lookAtAll);
    }

    private Gaps gapsOf(Shard shard, long closed) {
        Span holding = new Span(shard.dateNote().gapsHoldAfter(catalog, shard.id()), Long.MAX_VALUE);
        return new Gaps(Span.common(shard.marks().gaps.through(shard.logs().lastStamp(), closed), List.of(holding)));
    }

    /** Only the outcome of its own shift removes a ceiling, so a late request cannot replace one. */
    private CompletableFuture<Done> set(Shard shard, long ceiling) {
        DateNote note = shard.dateNote().withCeiling(ceiling);
        if (shard.dateNote().hasCeiling()) {
            throw new BraidException(ErrorCode.CONFLICT, "Shard " + shard.id() + " still waits for another shift.");
        }
        return shard.update(note.replacing(DateNote.versionIn(shard.registers())))
                .thenApply(applied -> {
                    loop.execute(() -> look(shard));
                    if (shard.replica().lastStamp() > note.closeLimit()) {
                        throw new BraidException(
                                ErrorCode.CONFLICT, "The stamps of shard " + shard.id() + " have gone on.");
                    }
                    return new Done();
                });
    }

    /** A shard also lacks a shift after its forced recovery, and if an earlier release made the shift. */
    private void look(Shard shard) {
        DateNote note = shard.dateNote();
        boolean isOutdated =
                note.hasCeiling() || !note.shifts().equals(catalog.dates().shifts());
        if (isOutdated && shard.id() != Catalog.SHARD && shard.replica().isLeader() && lifting.add(shard.id())) {
            long version = DateNote.versionIn(shard.registers());
            Futures.whenDone(
                    loop,
                    outcomeOf(note)
                            .thenCompose(known -> shard.update(
                                    note.following(catalog, shard.id()).replacing(version))),
                    lifted -> {
                        lifting.remove(shard.id());
                        shard.askToClose();
                    },
                    refusal -> lifting.remove(shard.id()));
        }
    }

    /** Completes once this node's dates have the shift of a ceiling, or none ever will. */
    private CompletableFuture<?> outcomeOf(DateNote note) {
        return !note.hasCeiling() || catalog.dates().lastBoundary() == note.ceiling()
                ? completedFuture(null)
                : leaders.callOnce(new AwaitOutcome()).thenCompose(decided -> catalog.refresh());
    }
}
