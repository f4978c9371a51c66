package braid.shard;

import braid.link.Futures;
import braid.link.Gather;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Written;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What the leaders on one node share: the moment at which they propose, which comes when all proxies have been heard, the
 * stamp of that moment, and their answers.
 */
final class LeaderRounds {
    /** A block of at least this part of a window is made off the loop. For less, the trip costs more. */
    private static final int OFF_LOOP_DIVISOR = 16;

    final WriteGate gate;
    final StampClock clock;

    final NodeContext context;
    private final Gather gather;

    private final Set<Proposer> due = new LinkedHashSet<>();
    private final Map<Link, List<Ack>> answers = new LinkedHashMap<>();

    private boolean encoding;
    private boolean flushAfterEncoding;

    LeaderRounds(NodeContext context) {
        this.context = context;
        this.clock = new StampClock(context);
        this.gate = WriteGate.of(context);
        this.gather = new Gather(context.loop(), context::tickMicros, this::flush);
    }

    /** Flushes a proposer along with what the other proxies bring. */
    void flushAfterProxies(Proposer proposer, Link proxy) {
        due.add(proposer);
        gather.heard(proxy);
    }

    /** Flushes a proposer that has enough for an entry. */
    void flushNow(Proposer proposer) {
        due.add(proposer);
        gather.flushSoon();
    }

    BatchValidator admission(Shard shard) {
        return new BatchValidator(
                context.catalog().tables(),
                context.catalog().droppedTables(),
                DropNotes.aheadOf(context.catalog(), shard));
    }

    /** Returns the size from which a piece compresses well alone. Less is compressed with its neighbours, in a page or a window. */
    int compressFrom() {
        return context.config().tuning().windowBytes() / 256;
    }

    /** Flushes a proposer with the batches now being gathered, or at once if there are none. */
    void flushSoon(Proposer proposer) {
        due.add(proposer);
        if (!gather.isPending()) {
            gather.flushSoon();
        }
    }

    /**
     * Returns the stamp of the end of the present tick. Leaders that propose in one tick then use one stamp, and a
     * merger can emit their changes without asking any of them to close.
     */
    long tickStamp() {
        long tick = context.tickMicros();
        Dates dates = context.catalog().dates();
        return Math.max(dates.lastBoundary() + 1, dates.presentStampAt((clock.micros() / tick + 1) * tick / 1000));
    }

    void answer(Link proxy, Ack ack) {
        if (answers.isEmpty()) {
            context.loop().execute(this::sendAnswers);
        }
        answers.computeIfAbsent(proxy, key -> new ArrayList<>()).add(ack);
    }

    BraidException notLeader(int shard) {
        return new BraidException(
                ErrorCode.NOT_LEADER, "Node " + context.self() + " does not lead shard " + shard + ".", 10);
    }

    private void flush() {
        if (encoding) {
            flushAfterEncoding = true;
            return;
        }
        List<Proposer> proposers = List.copyOf(due);
        due.clear();
        Map<Proposer, PendingEntry> drafts = new LinkedHashMap<>();
        List<CompletableFuture<PendingEntry>> jobs = new ArrayList<>();
        for (Proposer proposer : proposers) {
            PendingEntry draft = proposer.draft();
            if (draft == null) {
                continue;
            }
            drafts.put(proposer, draft);
            if (draft.bytes < context.config().tuning().windowBytes() / OFF_LOOP_DIVISOR) {
                draft.encode();
            } else {
                jobs.add(context.host().calculator().submit(draft::encode));
            }
        }
        encoding = true;
        Futures.whenDone(context.loop(), Futures.all(jobs), all -> propose(drafts), context.loop()::fail);
    }

    /** Proposes all together, so that they share their messages and their sync. */
    private void propose(Map<Proposer, PendingEntry> drafts) {
        encoding = false;
        drafts.forEach(Proposer::propose);
        if (flushAfterEncoding) {
            flushAfterEncoding = false;
            gather.flushSoon();
        }
    }

    private void sendAnswers() {
        answers.forEach((proxy, acks) -> proxy.send(new Written(acks)));
        answers.clear();
    }
}
