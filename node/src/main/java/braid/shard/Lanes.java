package braid.shard;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a shard remembers of writers, so that it saves each batch once and in order, and answers a repeat as it answered
 * the first. Replicated state: it depends on the log alone.
 */
final class Lanes {
    /** Up to this many lanes are remembered however long they idle. */
    private static final int FEW_LANES = 256;

    private static final int MAX_LANES = 10_000;
    private static final long IDLE_STAMPS = Stamps.ofMillis(3_600_000);
    private static final int MAX_UNACKNOWLEDGED = 4096;

    /** Keeps a checkpoint small: beyond this many numbers in all receipts, the least recently used lanes lose theirs. */
    private static final long MAX_NUMBERS = 1 << 20;

    record Saved(long forgottenThrough, List<SavedLane> lanes) {}

    record SavedLane(long id, List<Receipt> receipts) {}

    record Receipt(long number, long stamp, int checksum, long[] sequences) {
        int numbers() {
            return 4 + sequences.length;
        }
    }

    /** For each lane, least recently used first, the receipts that its writer may lack, and always the last. */
    private final LinkedHashMap<Long, ArrayDeque<Receipt>> lanes = new LinkedHashMap<>(16, 0.75f, true);
    /** No forgotten lane had a batch saved above this stamp. */
    private long forgottenThrough;

    Lanes(Saved saved) {
        forgottenThrough = saved.forgottenThrough;
        saved.lanes.forEach(lane -> lanes.put(lane.id, new ArrayDeque<>(lane.receipts)));
    }

    /** Returns the state for a checkpoint. Called at the same entries on every replica, as it may drop receipts. */
    Saved save() {
        long numbers = lanes.values().stream()
                .flatMap(ArrayDeque::stream)
                .mapToLong(Receipt::numbers)
                .sum();
        for (Iterator<ArrayDeque<Receipt>> oldestFirst = lanes.values().iterator();
                numbers > MAX_NUMBERS && oldestFirst.hasNext(); ) {
            ArrayDeque<Receipt> receipts = oldestFirst.next();
            Receipt last = receipts.getLast();
            numbers -= receipts.stream().mapToLong(Receipt::numbers).sum();
            receipts.clear();
            receipts.add(new Receipt(last.number, last.stamp, last.checksum, new long[0]));
        }
        List<SavedLane> saved = new ArrayList<>();
        lanes.forEach((id, receipts) -> saved.add(new SavedLane(id, List.copyOf(receipts))));
        return new Saved(forgottenThrough, saved);
    }

    /** Returns the answer to a batch that must not be saved, being a repeat or out of turn; null if it is the next. */
    @Nullable
    Ack answerWithoutSaving(Batch batch) {
        ArrayDeque<Receipt> receipts = lanes.get(batch.lane());
        if (receipts == null && batch.since() < forgottenThrough) {
            return refusal(
                    batch,
                    ErrorCode.WRITER_FORGOTTEN,
                    "The shard has forgotten this writer, so it cannot tell whether the write was saved before.");
        }
        long last = receipts == null ? 0 : receipts.getLast().number;
        if (receipts != null && batch.number() <= last) {
            return answerRepeat(batch, receipts);
        }
        if (!batch.sparse() && batch.acknowledged() > last) {
            return refusal(
                    batch,
                    ErrorCode.WRITER_FORGOTTEN,
                    "The shard was recovered by force, and has lost writes that it had acknowledged to this writer.");
        }
        if (!batch.sparse() && batch.number() != last + 1) {
            return refusal(
                    batch,
                    ErrorCode.OUT_OF_ORDER,
                    "Batch " + batch.number() + " came before batch " + (last + 1) + ".");
        }
        if (receipts != null
                && receipts.size() >= MAX_UNACKNOWLEDGED
                && receipts.getFirst().number > batch.acknowledged()) {
            return refusal(
                    batch, ErrorCode.OVERLOADED, "A lane may have " + MAX_UNACKNOWLEDGED + " batches in flight.");
        }
        return null;
    }

    /** Records a batch as saved. The caller fills in {@code sequences} before the entry is done. */
    Ack save(Batch batch, long stamp, long[] sequences) {
        ArrayDeque<Receipt> receipts = lanes.get(batch.lane());
        if (receipts == null) {
            receipts = new ArrayDeque<>(4);
            forgetIdle(stamp);
            lanes.put(batch.lane(), receipts);
        }
        while (!receipts.isEmpty() && receipts.getFirst().number <= batch.acknowledged()) {
            receipts.removeFirst();
        }
        receipts.add(new Receipt(batch.number(), stamp, batch.changes().checksum(), sequences));
        return new Ack(batch.shard(), batch.lane(), batch.number(), stamp, sequences, null);
    }

    private static Ack answerRepeat(Batch batch, ArrayDeque<Receipt> receipts) {
        for (Receipt receipt : receipts) {
            if (receipt.number == batch.number() && receipt.sequences.length > 0) {
                return receipt.checksum == batch.changes().checksum()
                        ? new Ack(batch.shard(), batch.lane(), receipt.number, receipt.stamp, receipt.sequences, null)
                        : refusal(
                                batch, ErrorCode.CONFLICT, "Number " + batch.number() + " was used for other changes.");
            }
        }
        if (receipts.getFirst().sequences.length == 0 && batch.number() > batch.acknowledged()) {
            return refusal(
                    batch, ErrorCode.WRITER_FORGOTTEN, "The shard no longer has its answer to this writer's batch.");
        }
        // A dense lane's writer has had this answer, and only a delayed copy of the batch can get here.
        return refusal(
                batch,
                batch.sparse() ? ErrorCode.CONFLICT : ErrorCode.OUT_OF_ORDER,
                "Number " + batch.number() + " came after number " + receipts.getLast().number + ".");
    }

    private void forgetIdle(long now) {
        Iterator<Map.Entry<Long, ArrayDeque<Receipt>>> oldestFirst =
                lanes.entrySet().iterator();
        while (lanes.size() >= FEW_LANES && oldestFirst.hasNext()) {
            Map.Entry<Long, ArrayDeque<Receipt>> lane = oldestFirst.next();
            if (Batch.isPermanent(lane.getKey())) {
                continue;
            }
            long lastUsed = lane.getValue().getLast().stamp;
            if (lanes.size() < MAX_LANES && now - lastUsed < IDLE_STAMPS) {
                return;
            }
            forgottenThrough = Math.max(forgottenThrough, lastUsed);
            oldestFirst.remove();
        }
    }

    private static Ack refusal(Batch batch, ErrorCode code, String why) {
        return Ack.refusing(batch, new BraidException(code, why));
    }
}
