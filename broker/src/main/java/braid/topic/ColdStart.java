package braid.topic;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.Command.Append;
import braid.shard.Inheritance;
import braid.shard.MoveProtocol.CloseLog;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.topic.TopicProtocol.ReadBacklog;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a shard whose replicas have all started from their disks save what the intakes still hold for it, before any other
 * write. The disks may be a backup. Those parts may then have been acknowledged since, and must not follow newer writes.
 *
 * <p>An intake leaves a register in a shard before it first commits a part for it. The shard's leader fetches the parts
 * of each intake whose register is older than the cold start, and then writes the register again. Successors inherit the
 * registers, since they get the parts that an ended shard has not saved.
 */
final class ColdStart {
    private static final Logger LOG = LoggerFactory.getLogger(ColdStart.class);
    private static final String SENDERS = "intake/from/";

    /** An intake whose shard is lost must not stop all others. Its parts are then saved late, if ever. */
    private static final long PATIENCE_MICROS = 30_000_000;

    private static final long PAUSE_MICROS = 50_000;

    /** Says that a register is older than the shard, whatever its stamp. */
    private static final Bytes INHERITED = Bytes.utf8("inherited");

    /** Passes the registers on, and has a successor catch up that begins after its cold start. */
    record Senders(NodeContext context) implements Inheritance.Part {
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
                catchUp(context, shard);
            }
        }
    }

    private final NodeContext context;
    private final Shard shard;
    private final long term;
    private final long begunAt;
    private int awaited;

    private ColdStart(NodeContext context, Shard shard) {
        this.context = context;
        this.shard = shard;
        this.term = shard.replica().term();
        this.begunAt = context.loop().nowMicros();
    }

    /**
     * Tells a shard that an intake may have parts for it from now on. It waits until the shard has all older ones, or a
     * second cold start would take the new parts for as old as those.
     */
    static CompletableFuture<?> introduce(NodeContext context, int intake, int shard) {
        Put put = new Put(SENDERS + intake, Put.KEEP_FIRST, Bytes.EMPTY);
        return context.leaders()
                .call(new CloseLog(shard, Stamps.NONE))
                .thenCompose(ready -> context.leaders().call(new UpdateRegisters(shard, List.of(put))));
    }

    /** To be called when this node begins to lead a shard. */
    static void catchUp(NodeContext context, Shard shard) {
        long startedAfter = shard.marks().coldStartAfter();
        List<Integer> intakes = shard.registers().under(SENDERS).stream()
                .filter(sender -> !shard.span().hasEnded()
                        && (sender.stamp() <= startedAfter
                                || (startedAfter != Stamps.NONE && INHERITED.equals(sender.value()))))
                .map(sender -> Integer.valueOf(sender.key().substring(SENDERS.length())))
                .toList();
        ColdStart start = new ColdStart(context, shard);
        start.awaited = intakes.size();
        shard.awaitIntakes(!intakes.isEmpty());
        intakes.forEach(start::fetch);
    }

    private void fetch(int intake) {
        if (isOver()) {
            return;
        }
        Futures.whenDone(
                context.loop(),
                backlogSaved(intake)
                        .thenCompose(saved -> shard.update(List.of(new Put(SENDERS + intake, Put.ANY, Bytes.EMPTY)))),
                stamp -> {
                    if (--awaited == 0 && !isOver()) {
                        shard.awaitIntakes(false);
                    }
                },
                refusal -> context.loop().schedule(PAUSE_MICROS, () -> fetch(intake)));
    }

    /** The intake forwards the same parts later, and the shard then takes them for repeats. */
    private CompletableFuture<?> backlogSaved(int intake) {
        if (shard.span().hasEnded()) {
            return CompletableFuture.completedFuture(null);
        }
        if (context.loop().nowMicros() - begunAt > PATIENCE_MICROS) {
            LOG.warn("Shard {} takes writes again, though it has not heard from shard {}", shard.id(), intake);
            return CompletableFuture.completedFuture(null);
        }
        int recoveries = context.catalog().recoveries().size();
        return context.leaders()
                .callOnce(new ReadBacklog(intake, shard.id(), recoveries))
                .thenCompose(backlog -> isOver()
                        ? Futures.refused(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has another leader.")
                        : Futures.all(backlog.parts().stream()
                                .map(part -> shard.submit(new Append(List.of(part))))
                                .toList()));
    }

    private boolean isOver() {
        return !shard.replica().isLeader() || shard.replica().term() != term;
    }
}
