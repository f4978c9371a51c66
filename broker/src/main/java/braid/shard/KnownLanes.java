package braid.shard;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a shard remembers of writers, so that it saves each batch once and in order, and answers a repeat as it answered
 * the first. Replicated state: it depends on the log alone.
 */
final class KnownLanes {
    /** Beyond this many, the least recently used lane is forgotten. No clock has a say. */
    private static final int MAX_LANES = 10_000;

    /** A log whose terms have no ids also forgot lanes by their stamps, and must replay as it ran. */
    private static final int FEW_LANES = 256;

    private static final long IDLE_STAMPS = Stamps.ofMillis(3_600_000);
    private static final int MAX_UNACKNOWLEDGED = 4096;

    /** Keeps a checkpoint small: beyond this many numbers in all receipts, the least recently used lanes lose theirs. */
    private static final long MAX_NUMBERS = 1 << 20;

    /** The state in a checkpoint, with the least recently used lane first. */
    record Saved(long forgottenThrough, List<SavedLane> lanes, boolean byCountOnly) {
        static final Saved NONE = new Saved(Stamps.NONE, List.of(), false);
    }

    record SavedLane(long id, List<Receipt> receipts) {}

    record Receipt(long number, long stamp, int checksum, long[] sequences) {}

    private static final class Lane {
        final long id;
        final Receipts receipts = new Receipts();
        long lastUse;
        long useWhenQueued;

        Lane(long id) {
            this.id = id;
        }
    }

    private final Long2ObjectHashMap<Lane> byId = new Long2ObjectHashMap<>();

    /** The lanes that may be forgotten. A use does not move one; that is made up for when it comes to the front. */
    private final PriorityQueue<Lane> leastUsed =
            new PriorityQueue<>(Comparator.comparingLong(lane -> lane.useWhenQueued));

    private long uses;
    private boolean byCountOnly;

    /** No forgotten lane had a batch saved above this stamp. */
    private long forgottenThrough;

    KnownLanes(Saved saved) {
        forgottenThrough = saved.forgottenThrough;
        byCountOnly = saved.byCountOnly;
        for (SavedLane lane : saved.lanes) {
            Receipts receipts = open(lane.id).receipts;
            for (Receipt receipt : lane.receipts) {
                receipts.add(receipt.number, receipt.stamp, receipt.checksum, receipt.sequences.length);
                receipts.fill(receipt.number, receipt.sequences, 0);
            }
        }
    }

    /** Returns the state for a checkpoint. Called at the same entries on every replica, as it may drop receipts. */
    Saved toCheckpoint() {
        List<Lane> lanes = new ArrayList<>(byId.values());
        lanes.sort(Comparator.comparingLong(lane -> lane.lastUse));
        long numbers = lanes.stream().mapToLong(lane -> lane.receipts.numbers()).sum();
        List<SavedLane> saved = new ArrayList<>(lanes.size());
        for (Lane lane : lanes) {
            if (numbers > MAX_NUMBERS) {
                numbers -= lane.receipts.numbers();
                lane.receipts.strip();
            }
            saved.add(new SavedLane(lane.id, lane.receipts.all()));
        }
        return new Saved(forgottenThrough, saved, byCountOnly);
    }

    void forgetByCountOnly() {
        byCountOnly = true;
    }

    /** Returns the answer to a batch that must not be saved, being a repeat or out of turn; null if it is the next. */
    @Nullable
    Ack answerWithoutSaving(Batch batch) {
        Lane lane = byId.get(batch.lane());
        if (lane == null) {
            return batch.since() < forgottenThrough
                    ? refusal(
                            batch,
                            ErrorCode.WRITER_FORGOTTEN,
                            "The shard has forgotten this writer, so it cannot tell whether the write was saved before.")
                    : refusalUnlessNext(batch, 0);
        }
        lane.lastUse = ++uses;
        Receipts receipts = lane.receipts;
        if (batch.number() <= receipts.lastNumber()) {
            return answerRepeat(batch, receipts);
        }
        Ack refusal = refusalUnlessNext(batch, receipts.lastNumber());
        if (refusal == null && receipts.size() >= MAX_UNACKNOWLEDGED && receipts.firstNumber() > batch.acknowledged()) {
            return refusal(
                    batch, ErrorCode.OVERLOADED, "A lane may have " + MAX_UNACKNOWLEDGED + " batches in flight.");
        }
        return refusal;
    }

    /** Records a batch as saved. The caller {@linkplain Receipts#fill fills in} its receipt before the entry is done. */
    Receipts save(Batch batch, long stamp, int checksum, int changes) {
        Lane lane = byId.get(batch.lane());
        if (lane == null) {
            forgetIdle(stamp);
            lane = open(batch.lane());
        }
        lane.receipts.dropThrough(batch.acknowledged());
        lane.receipts.add(batch.number(), stamp, checksum, changes);
        return lane.receipts;
    }

    private Lane open(long id) {
        Lane lane = new Lane(id);
        lane.lastUse = ++uses;
        byId.put(id, lane);
        if (!Batch.isPermanent(id)) {
            queue(lane);
        }
        return lane;
    }

    private void queue(Lane lane) {
        lane.useWhenQueued = lane.lastUse;
        leastUsed.add(lane);
    }

    private void forgetIdle(long now) {
        while (byId.size() >= FEW_LANES && !leastUsed.isEmpty()) {
            Lane lane = leastUsed.element();
            if (lane.useWhenQueued < lane.lastUse) {
                queue(leastUsed.remove());
            } else if (byId.size() < MAX_LANES && (byCountOnly || now - lane.receipts.lastStamp() < IDLE_STAMPS)) {
                return;
            } else {
                forgottenThrough = Math.max(forgottenThrough, lane.receipts.lastStamp());
                byId.remove(leastUsed.remove().id);
            }
        }
    }

    private static @Nullable Ack refusalUnlessNext(Batch batch, long last) {
        if (!batch.sparse() && batch.acknowledged() > last) {
            return refusal(
                    batch,
                    ErrorCode.WRITER_FORGOTTEN,
                    "The shard was restored or recovered by force, and has lost writes that it had acknowledged to this writer.");
        }
        if (!batch.sparse() && batch.number() != last + 1) {
            return refusal(
                    batch,
                    ErrorCode.OUT_OF_ORDER,
                    "Batch " + batch.number() + " came before batch " + (last + 1) + ".");
        }
        return null;
    }

    private static Ack answerRepeat(Batch batch, Receipts receipts) {
        Receipt receipt = receipts.find(batch.number());
        if (receipt != null && receipt.sequences.length > 0) {
            return receipt.checksum == batch.changes().checksum()
                    ? new Ack(batch.shard(), batch.lane(), receipt.number, receipt.stamp, receipt.sequences, null)
                    : refusal(batch, ErrorCode.CONFLICT, "Number " + batch.number() + " was used for other changes.");
        }
        if (receipts.isStripped() && batch.number() > batch.acknowledged()) {
            return refusal(
                    batch, ErrorCode.WRITER_FORGOTTEN, "The shard no longer has its answer to this writer's batch.");
        }
        // A dense lane's writer has had this answer, and only a delayed copy of the batch can get here.
        return refusal(
                batch,
                batch.sparse() ? ErrorCode.CONFLICT : ErrorCode.OUT_OF_ORDER,
                "Number " + batch.number() + " came after number " + receipts.lastNumber() + ".");
    }

    private static Ack refusal(Batch batch, ErrorCode code, String why) {
        return Ack.refusing(batch, new BraidException(code, why));
    }
}
