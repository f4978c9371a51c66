package braid.shard.write;

import braid.link.Futures;
import braid.link.Gather;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Written;
import braid.shard.DropNotes;
import braid.shard.Shard;
import braid.shard.time.StampClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * What the leaders on one node share: the moment at which they propose, which comes when all proxies have been heard, the
 * stamp of that moment, and their answers.
 */
public final class LeaderRounds {
    /** So many rounds may be encoded at once, which lets one busy shard use as many cores. */
    private static final int MOST_ROUNDS = 8;

    /** A shard that a merger has asked to close takes part in every round for so long. */
    private static final long CLOSE_AHEAD_MICROS = 10_000_000;

    private static final int COPIES = 3;

    /** Behind two levels of proxies every round has stragglers. At so long a tick cores are too short for them, so they wait for the next. */
    private static final long ONE_ROUND_FROM_MICROS = 20_000;

    private record Round(Map<Proposer, PendingEntry> drafts, CompletableFuture<?> encoded) {}

    final WriteGate gate;
    public final StampClock clock;
    final BlockFormats formats;

    final NodeContext context;
    private final Gather gather;

    private final Set<Proposer> due = new LinkedHashSet<>();
    private final Map<Link, List<Ack>> answers = new LinkedHashMap<>();

    /** The rounds that are being encoded, oldest first. */
    private final ArrayDeque<Round> encoding = new ArrayDeque<>();

    /** When each shard was last asked to close. */
    private final Map<Shard, Long> asked = new LinkedHashMap<>();

    private long lastStamp = Stamps.NONE;
    private boolean isStartingRound;
    private boolean flushAfterEncoding;

    public LeaderRounds(NodeContext context, LongSupplier syncMicros) {
        this.context = context;
        this.clock = new StampClock(context);
        this.formats = new BlockFormats(context.loop(), context.config().tuning(), context::tickMicros);
        this.gate = WriteGate.of(context, syncMicros);
        this.gather = new Gather(context.loop(), context::tickMicros, this::paceMicros, this::flush);
    }

    /** Flushes a proposer along with what the other proxies bring. */
    void flushAfterProxies(Proposer proposer, Link proxy) {
        due.add(proposer);
        gather.heard(proxy);
        if (gather.hasOneSource()) {
            gather.flushSoon(); // That proxy keeps to a budget of its own.
        }
    }

    /** Flushes a proposer that has enough for an entry. */
    void flushNow(Proposer proposer) {
        due.add(proposer);
        gather.flushSoon();
    }

    /** Says that any replica here has ended a window with an entry of some size. Outsize writes wait until history has it. */
    public void onSealing(int entryBytes, CompletableFuture<?> sealed) {
        if (entryBytes > Limits.OUTSIZE_BYTES) {
            gate.addSealing(entryBytes);
            var unused = sealed.whenComplete((durable, outdated) -> gate.addSealing(-entryBytes));
        }
    }

    BatchValidator admission(Shard shard) {
        return new BatchValidator(
                context.catalog().tables(),
                context.catalog().shardMap().range(shard.id()),
                context.catalog().droppedTables(),
                DropNotes.aheadOf(context.catalog(), shard));
    }

    /** Flushes a proposer with the batches now being gathered, or at once if there are none. */
    void flushSoon(Proposer proposer) {
        due.add(proposer);
        if (!gather.isPending() && !isStartingRound) {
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

    public void onAskedToClose(Shard shard) {
        asked.put(shard, context.loop().nowMicros());
    }

    public void answer(Link proxy, Ack ack) {
        if (answers.isEmpty()) {
            context.loop().execute(this::sendAnswers);
        }
        List<Ack> acks = answers.get(proxy);
        if (acks == null) {
            acks = new ArrayList<>();
            answers.put(proxy, acks);
        }
        acks.add(ack);
    }

    public BraidException notLeader(int shard) {
        return new BraidException(
                ErrorCode.NOT_LEADER, "Node " + context.self() + " does not lead shard " + shard + ".", 10);
    }

    private long paceMicros() {
        boolean straggles =
                context.catalog().nodes() > COPIES * context.config().tuning().fanOut();
        boolean isPaced = context.rounds().isFull() || (straggles && context.tickMicros() >= ONE_ROUND_FROM_MICROS);
        return isPaced ? context.rounds().paceMicros() : 0;
    }

    private void flush() {
        if (!encoding.isEmpty() && !mayOverlap()) {
            flushAfterEncoding = true;
            return;
        }
        long stamp = hasChanges() ? startRound() : tickStamp();
        List<Proposer> proposers = List.copyOf(due);
        due.clear();
        Map<Proposer, PendingEntry> drafts = new LinkedHashMap<>();
        List<CompletableFuture<PendingEntry>> jobs = new ArrayList<>();
        for (Proposer proposer : proposers) {
            PendingEntry draft = proposer.draft(stamp);
            if (draft == null) {
                continue;
            }
            drafts.put(proposer, draft);
            if (draft.isQuickToEncode()) {
                draft.encode();
            } else {
                jobs.add(context.host().calculator().submit(draft::encode));
            }
        }
        Round round = new Round(drafts, Futures.all(jobs));
        encoding.add(round);
        Futures.whenDone(context.loop(), round.encoded, all -> propose(), context.loop()::fail);
    }

    /**
     * Returns one stamp for all entries of a round with changes, also if it is not the tick's first. Shards that have none, and that share
     * a stream with others, join it. Their merger would otherwise ask them once the round is committed, and wait for a second commit.
     */
    private long startRound() {
        long ofTick = tickStamp();
        lastStamp = Stamps.toMillis(ofTick) == Stamps.toMillis(lastStamp) ? Math.max(ofTick, lastStamp + 1) : ofTick;
        long since = context.loop().nowMicros() - CLOSE_AHEAD_MICROS;
        asked.values().removeIf(at -> at < since);
        isStartingRound = true;
        asked.keySet().forEach(shard -> shard.closeAhead(lastStamp));
        isStartingRound = false;
        return lastStamp;
    }

    private boolean hasChanges() {
        for (Proposer proposer : due) {
            if (proposer.gatheredBytes() > 0) {
                return true;
            }
        }
        return false;
    }

    /** Only a shard that fills whole entries gains by it. Otherwise it is better to wait, and make fewer entries. */
    private boolean mayOverlap() {
        int full = context.config().tuning().windowBytes();
        return encoding.size() < MOST_ROUNDS
                && (encoding.getLast().drafts.values().stream().anyMatch(draft -> draft.bytes >= full)
                        || due.stream().anyMatch(proposer -> proposer.gatheredBytes() >= full));
    }

    /** Proposes the rounds in order, and the entries of each together, so that they share their messages and their sync. */
    private void propose() {
        while (!encoding.isEmpty() && encoding.element().encoded.isDone()) {
            encoding.remove().drafts.forEach(Proposer::propose);
        }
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
