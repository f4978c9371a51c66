package braid.topic.producer;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Append;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.shard.move.Inheritance;
import braid.shard.write.LogEntrance;
import braid.topic.broker.TopicProtocol.Backlog;
import braid.topic.broker.TopicProtocol.ReadBacklog;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a shard whose replicas have all started from their disks save what the intakes still hold for it, before any other
 * write. The disks may be a backup from before those parts' reservations. The parts may then have been acknowledged since.
 *
 * <p>An intake leaves a register in a shard before it first commits a part for it. After a cold start the shard's leader
 * writes the register again once it has that intake's parts. Successors inherit the registers.
 */
public final class ColdStart {
    private static final Logger LOG = LoggerFactory.getLogger(ColdStart.class);
    private static final String SENDERS = "intake/from/";

    /** An intake whose shard is lost must not stop all others. Its parts are then saved late, if ever. */
    private static final long PATIENCE_MICROS = 30_000_000;

    private static final long PAUSE_MICROS = 20_000;
    private static final Backlog NOTHING = new Backlog(List.of(), new long[0]);

    /** Says that a register is older than the shard, whatever its stamp. */
    private static final Bytes INHERITED = Bytes.utf8("inherited");

    /** Keeps a shard from ending while it is owed parts. It passes the registers on, and has a successor catch up that begins after its cold start. */
    public record Senders(NodeContext context, Function<Shard, Reservations> reservations) implements Inheritance.Part {
        @Override
        public void requireMovable(Shard shard) {
            reservations.apply(shard).requirePunctual();
        }

        /** The intakes drop their parts for a shard that is recovered in its move, and it could not ask its own. */
        @Override
        public CompletableFuture<?> beforeEnd(Shard shard) {
            return shard.span().isSettled()
                    ? reservations.apply(shard).drain()
                    : CompletableFuture.completedFuture(null);
        }

        @Override
        public boolean joins(String key) {
            return key.startsWith(SENDERS);
        }

        @Override
        public List<Register> bequest(Shard ended, long from, long to) {
            return ended.registers().under(SENDERS).stream()
                    .map(sender -> new Register(sender.key(), Stamps.NONE, INHERITED))
                    .toList();
        }

        @Override
        public Bytes join(String key, List<Bytes> values) {
            return INHERITED;
        }

        @Override
        public void onRegisters(Shard shard, List<Register> changed) {
            if (shard.replica().isLeader()
                    && changed.stream().anyMatch(each -> joins(each.key()) && INHERITED.equals(each.value()))) {
                catchUp(context, shard, reservations.apply(shard));
            }
        }
    }

    private record Dated(long stamp, Batch part) {}

    private final NodeContext context;
    private final Shard shard;
    private final long term;
    private final Reservations reservations;
    private final List<Register> senders;
    private final long begunAt;

    private ColdStart(NodeContext context, Shard shard, Reservations reservations) {
        this.context = context;
        this.shard = shard;
        this.term = shard.replica().term();
        this.reservations = reservations;
        long startedAfter = shard.marks().coldStartAfter();
        this.senders = shard.registers().under(SENDERS).stream()
                .filter(sender -> sender.stamp() <= startedAfter
                        || (startedAfter != Stamps.NONE && INHERITED.equals(sender.value())))
                .filter(sender -> !shard.span().hasEnded())
                .toList();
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
    public static void catchUp(NodeContext context, Shard shard, Reservations reservations) {
        ColdStart start = new ColdStart(context, shard, reservations);
        shard.awaitIntakes(!start.senders.isEmpty());
        if (!start.senders.isEmpty()) {
            start.attempt();
        }
    }

    static List<Integer> intakesOf(Shard shard) {
        return shard.registers().under(SENDERS).stream()
                .map(ColdStart::intakeOf)
                .toList();
    }

    private static int intakeOf(Register sender) {
        return Integer.parseInt(sender.key().substring(SENDERS.length()));
    }

    private void attempt() {
        if (isOver()) {
            return;
        }
        if (shard.span().hasEnded()) {
            shard.awaitIntakes(false);
            return;
        }
        Futures.whenDone(
                context.loop(),
                Futures.all(senders.stream().map(this::fetch).toList()).thenCompose(this::save),
                saved -> {
                    if (!isOver()) {
                        shard.awaitIntakes(false);
                    }
                },
                refusal -> context.loop().schedule(PAUSE_MICROS, this::attempt));
    }

    private CompletableFuture<Backlog> fetch(Register sender) {
        int intake = intakeOf(sender);
        long patienceMicros =
                Math.max(0, begunAt + PATIENCE_MICROS - context.loop().nowMicros());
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
                    refusal -> context.loop().schedule(PAUSE_MICROS, () -> ask(intake, backlog)));
        }
    }

    /** The oldest go first. The intakes forward the same parts later, and the shard then takes them for repeats. */
    private CompletableFuture<List<Long>> save(List<Backlog> backlogs) {
        if (isOver()) {
            return Futures.refused(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has another leader.");
        }
        boolean hasAll = context.loop().nowMicros() < begunAt + PATIENCE_MICROS;
        List<Dated> parts = new ArrayList<>();
        for (Backlog backlog : backlogs) {
            long stamp = Long.MIN_VALUE;
            for (int i = 0;
                    i < backlog.parts().size()
                            && (hasAll || !reservations.holdUp(backlog.parts().get(i)));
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
                        .map(sender -> shard.update(List.of(new Put(sender.key(), Put.ANY, Bytes.EMPTY))))
                        .toList()));
    }

    private boolean isOver() {
        return !shard.replica().isLeader() || shard.replica().term() != term;
    }
}
