package braid.topic;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Append;
import braid.shard.LateParts;
import braid.shard.LogEntrance;
import braid.shard.OwedParts;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.topic.TopicProtocol.Backlog;
import braid.topic.TopicProtocol.ReadBacklog;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a shard's new leader save what the intakes still hold for it, before any other write. Their producers may have given
 * those parts up while the shard was down. If its replicas have all started from their disks, which may be a backup, the
 * parts may even have been acknowledged, and so readers wait too.
 *
 * <p>An intake leaves a register in a shard before it first commits a part for it. After a cold start the shard's leader
 * writes the register again once it has that intake's parts.
 */
final class ColdStart {
    private static final Logger LOG = LoggerFactory.getLogger(ColdStart.class);
    private static final String SENDERS = "intake/from/";

    /** An intake whose shard is lost must not stop all others. Its parts are then saved late, if ever. */
    private static final long PATIENCE_MICROS = 30_000_000;

    /** The same for any other change of leader. It is longer than the intake's own failover. */
    private static final long WARM_PATIENCE_MICROS = 2_500_000;

    private static final long PAUSE_MICROS = 20_000;
    private static final Backlog NOTHING = new Backlog(List.of(), new long[0]);

    private record Dated(long stamp, Batch part) {}

    private final NodeContext context;
    private final Shard shard;
    private final long term;
    private final OwedParts owedParts;
    private final List<Register> senders;
    private final long begunAt;

    private ColdStart(NodeContext context, Shard shard, OwedParts owedParts) {
        this.context = context;
        this.shard = shard;
        this.term = shard.replica().term();
        this.owedParts = owedParts;
        this.senders = shard.registers().under(SENDERS);
        this.begunAt = context.loop().nowMicros();
    }

    /**
     * Tells a shard that an intake may have parts for it from now on. It waits until the shard has all older ones, or a
     * second cold start would take the new parts for as old as those.
     */
    static CompletableFuture<?> introduce(NodeContext context, int intake, int shard) {
        Put put = new Put(SENDERS + intake, Put.KEEP_FIRST, Bytes.EMPTY);
        return context.leaders()
                .call(new Close(shard, Stamps.NONE))
                .thenCompose(ready -> context.leaders().call(new UpdateRegisters(shard, List.of(put))));
    }

    /** To be called when this node begins to lead a shard. */
    static void catchUp(NodeContext context, Shard shard, OwedParts owedParts) {
        ColdStart start = new ColdStart(context, shard, owedParts);
        shard.awaitIntakes(start.senders.stream().anyMatch(start::isCold));
        owedParts.setFetching(shard.id(), !start.senders.isEmpty());
        if (!start.senders.isEmpty()) {
            start.attempt();
        }
    }

    private boolean isCold(Register sender) {
        return sender.stamp() <= shard.marks().coldStartAfter();
    }

    private void attempt() {
        if (isOver()) {
            return;
        }
        Futures.whenDone(
                context.loop(),
                Futures.all(senders.stream().map(this::fetch).toList()).thenCompose(this::save),
                saved -> {
                    if (!isOver()) {
                        shard.awaitIntakes(false);
                        owedParts.setFetching(shard.id(), false);
                    }
                },
                refusal -> context.loop().schedule(PAUSE_MICROS, this::attempt));
    }

    private CompletableFuture<Backlog> fetch(Register sender) {
        int intake = Integer.parseInt(sender.key().substring(SENDERS.length()));
        long left = isCold(sender) ? begunAt + PATIENCE_MICROS - context.loop().nowMicros() : 0;
        return fetch(intake, Math.max(left, WARM_PATIENCE_MICROS)).exceptionallyCompose(busy -> fetch(sender));
    }

    /** Fails if the intake is there, and is about to have its parts ready. */
    private CompletableFuture<Backlog> fetch(int intake, long patienceMicros) {
        CompletableFuture<Backlog> backlog = new CompletableFuture<>();
        Loop.Timer patience = context.loop().schedule(patienceMicros, () -> {
            if (!isOver()) {
                LOG.warn("Shard {} takes writes again, though it has not heard from shard {}", shard.id(), intake);
            }
            backlog.complete(NOTHING);
        });
        ask(intake, backlog);
        return backlog.whenComplete((answer, failure) -> patience.cancel());
    }

    private void ask(int intake, CompletableFuture<Backlog> backlog) {
        if (!backlog.isDone() && !isOver()) {
            var request = new ReadBacklog(
                    intake, shard.id(), context.catalog().recoveries().size());
            Futures.whenDone(
                    context.loop(),
                    context.leaders().callOnce(request),
                    backlog::complete,
                    refusal -> context.loop().schedule(PAUSE_MICROS, () -> {
                        if (refusal.code() == ErrorCode.BUSY
                                && context.loop().nowMicros() < begunAt + PATIENCE_MICROS) {
                            backlog.completeExceptionally(refusal);
                        } else {
                            ask(intake, backlog);
                        }
                    }));
        }
    }

    /** The oldest go first. The intakes forward the same parts later, and the shard then takes them for repeats. */
    private CompletableFuture<List<Long>> save(List<Backlog> backlogs) {
        if (isOver()) {
            return Futures.refused(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has another leader.");
        }
        List<Dated> parts = new ArrayList<>();
        for (Backlog backlog : backlogs) {
            long stamp = Long.MIN_VALUE;
            // The intake numbers a barred part anew, and all that follow it.
            for (int i = 0;
                    i < backlog.parts().size()
                            && !LateParts.isBarred(shard, backlog.parts().get(i));
                    i++) {
                stamp = Math.max(stamp, backlog.stamps()[i]);
                parts.add(new Dated(stamp, backlog.parts().get(i)));
            }
        }
        parts.sort(Comparator.comparingLong(Dated::stamp));
        List<CompletableFuture<Long>> entries = new ArrayList<>();
        parts.forEach(each ->
                entries.add(LogEntrance.submit(shard, context.catalog(), each.part, new Append(List.of(each.part)))));
        return Futures.all(entries)
                .thenCompose(saved -> Futures.all(senders.stream()
                        .filter(this::isCold)
                        .map(sender -> shard.update(List.of(new Put(sender.key(), Put.ANY, Bytes.EMPTY))))
                        .toList()));
    }

    private boolean isOver() {
        return !shard.replica().isLeader() || shard.replica().term() != term;
    }
}
