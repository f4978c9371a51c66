package braid.shard.session;

import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.CheckNumber;
import braid.protocol.WriteProtocol.NumberChecked;
import braid.shard.move.InheritedSessions;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToIntFunction;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a shard remembers of writers, so that it saves each batch once and in order, and answers a repeat as it answered
 * the first. Replicated state: it depends on the log alone.
 */
public final class ProducerStates {
    /** Beyond this many, the least recently used session is forgotten. No clock has a say. */
    private static final int MAX_SESSIONS = 10_000;

    /** A log whose terms have no ids also forgot sessions by their stamps, and must replay as it ran. */
    private static final int FEW_SESSIONS = 256;

    private static final long IDLE_STAMPS = Stamps.ofMillis(3_600_000);

    /** For want of memory no session is forgotten sooner after its last batch: its writer may be retrying that, or about to send the next. */
    private static final long AT_WORK_STAMPS = Stamps.ofMillis(30_000);

    /** About what a session takes besides its receipts. */
    private static final int SESSION_BYTES = 160;

    /** A receipt is in an array with room for another, and in the last checkpoint. */
    private static final int COPIES_OF_A_RECEIPT = 3;

    /** So a shard with too many sessions shrinks, but only as far as writers come and go. */
    private static final int FORGOTTEN_FOR_EACH_NEW = 2;

    private static final int MAX_UNACKNOWLEDGED = 4096;

    /**
     * Keeps a checkpoint small: beyond this many numbers in all receipts, the least recently used sessions lose theirs,
     * but only those that have more than their share.
     */
    private static final long MAX_NUMBERS = 1 << 20;

    /** The state in a checkpoint, with the least recently used session first. */
    public record Saved(long forgottenThrough, List<SavedSession> sessions, boolean byCountOnly) {
        public static final Saved NONE = new Saved(Stamps.NONE, List.of(), false);
    }

    record SavedSession(long id, List<Receipt> receipts) {}

    record Receipt(long number, long stamp, int checksum, long[] sequences) {}

    private static final class ProducerSession {
        final long id;
        final Receipts receipts = new Receipts();
        long lastUse;
        long useWhenQueued;

        ProducerSession(long id) {
            this.id = id;
        }
    }

    private final Long2ObjectHashMap<ProducerSession> byId = new Long2ObjectHashMap<>();

    /** The sessions that may be forgotten. A use does not move one; that is made up for when it comes to the front. */
    private final PriorityQueue<ProducerSession> leastUsed =
            new PriorityQueue<>(Comparator.comparingLong(session -> session.useWhenQueued));

    private long uses;
    private boolean byCountOnly;

    /** A mean as of the last window. It is not replicated, and only tells a leader what to put into its blocks. */
    private int bytesOfEach = SESSION_BYTES;

    /** No forgotten session had a batch saved above this stamp. */
    private long forgottenThrough;

    public ProducerStates(Saved saved) {
        forgottenThrough = saved.forgottenThrough;
        byCountOnly = saved.byCountOnly;
        for (SavedSession session : saved.sessions) {
            Receipts receipts = open(session.id).receipts;
            for (Receipt receipt : session.receipts) {
                receipts.add(receipt.number, receipt.stamp, receipt.checksum, receipt.sequences.length);
                receipts.fill(receipt.number, receipt.sequences, 0);
            }
        }
        weigh();
    }

    /** Drops receipts if there are too many. Called at the same entries on every replica. */
    public void limitReceipts() {
        limit(Receipts::numbers, MAX_NUMBERS);
        weigh();
    }

    /** Returns about what the sessions take, without the receipts that {@link #limitReceiptsTo} may drop. */
    long bytes() {
        return (long) byId.size() * bytesOfEach;
    }

    int bytesOfEach() {
        return bytesOfEach;
    }

    private void weigh() {
        long small = 0;
        for (ProducerSession session : byId.values()) {
            small += exceedsShare(session.receipts) ? 0 : session.receipts.bytes();
        }
        bytesOfEach = SESSION_BYTES + (int) (COPIES_OF_A_RECEIPT * small / Math.max(1, byId.size()));
    }

    /** Forgets idle sessions for a new one, if there are so many. Called at the same entries, and with the same number, on every replica. */
    public void makeRoomFor(long id, int most, long now) {
        for (int i = 0; i < FORGOTTEN_FOR_EACH_NEW && isOneTooMany(id, most) && hasIdle(now); i++) {
            forgetLeastUsed();
        }
    }

    /** Returns whether a batch would open a session for which no other can be forgotten yet. */
    boolean lacksRoomFor(Batch batch, int most, long now) {
        return batch.since() >= forgottenThrough && isOneTooMany(batch.session(), most) && !hasIdle(now);
    }

    private boolean isOneTooMany(long id, int most) {
        return most != WriterRoom.NO_LIMIT
                && byId.size() >= Math.max(FEW_SESSIONS, most)
                && !leastUsed.isEmpty()
                && !Batch.isPermanent(id)
                && !byId.containsKey(id);
    }

    private boolean hasIdle(long now) {
        return now - leastUsedSession().receipts.lastStamp() >= AT_WORK_STAMPS;
    }

    /** Drops receipts if those that may be dropped take more memory than this. Called at the same entries, and with the same size, on every replica. */
    public void limitReceiptsTo(long bytes) {
        limit(receipts -> exceedsShare(receipts) ? receipts.bytes() : 0, bytes);
    }

    private static boolean exceedsShare(Receipts receipts) {
        return receipts.numbers() > MAX_NUMBERS / MAX_SESSIONS;
    }

    private void limit(ToIntFunction<Receipts> measure, long most) {
        long total = 0;
        for (ProducerSession session : byId.values()) {
            total += measure.applyAsInt(session.receipts);
        }
        if (total <= most) {
            return;
        }
        for (ProducerSession session : leastUsedFirst()) {
            if (total > most && exceedsShare(session.receipts)) {
                total -= measure.applyAsInt(session.receipts);
                session.receipts.strip();
                total += measure.applyAsInt(session.receipts);
            }
        }
    }

    /** The result may wait long for the disk, so its receipts stay packed, and are unpacked a session at a time. */
    public Saved toCheckpoint() {
        List<ProducerSession> sessions = leastUsedFirst();
        long[] ids = sessions.stream().mapToLong(session -> session.id).toArray();
        List<Receipts> copies =
                sessions.stream().map(session -> session.receipts.copy()).toList();
        List<SavedSession> saved = new AbstractList<>() {
            @Override
            public SavedSession get(int index) {
                return new SavedSession(ids[index], copies.get(index).all());
            }

            @Override
            public int size() {
                return ids.length;
            }
        };
        return new Saved(forgottenThrough, saved, byCountOnly);
    }

    /** Returns the number of a session's last saved batch, or 0 if the session is unknown. */
    public long lastNumberOf(long id) {
        ProducerSession session = byId.get(id);
        return session == null ? 0 : session.receipts.lastNumber();
    }

    /** Returns the last batch of each session that is not permanent. */
    public List<InheritedSessions.Last> lastBatches() {
        return leastUsedFirst().stream()
                .filter(session -> !Batch.isPermanent(session.id))
                .map(session -> new InheritedSessions.Last(
                        session.id,
                        session.receipts.lastNumber(),
                        session.receipts.all().get(0).stamp,
                        session.receipts.lastStamp()))
                .toList();
    }

    public long forgottenThrough() {
        return forgottenThrough;
    }

    public void forgetByCountOnly() {
        byCountOnly = true;
    }

    /** Returns the answer to a batch that must not be saved, being a repeat or out of turn; null if it is the next. */
    public @Nullable Ack answerWithoutSaving(Batch batch) {
        ProducerSession session = byId.get(batch.session());
        if (session == null) {
            return batch.since() < forgottenThrough
                    ? refusal(
                            batch,
                            ErrorCode.WRITER_FORGOTTEN,
                            "The shard has forgotten this writer, so it cannot tell whether the write was saved before.")
                    : refusalUnlessNext(batch, 0);
        }
        Receipts receipts = session.receipts;
        if (batch.number() <= receipts.lastNumber()) {
            return answerRepeat(batch, receipts);
        }
        Ack refusal = refusalUnlessNext(batch, receipts.lastNumber());
        if (refusal == null && hasTooManyInFlight(batch, receipts)) {
            return refusal(
                    batch,
                    ErrorCode.OVERLOADED,
                    "A producer session may have " + MAX_UNACKNOWLEDGED + " batches in flight.");
        }
        return refusal;
    }

    /** Such a refusal stays true, so a leader that is behind can only miss one. */
    public NumberChecked check(CheckNumber check) {
        Batch batch = check.empty();
        ProducerSession session = byId.get(batch.session());
        Receipt receipt = session == null ? null : session.receipts.find(batch.number());
        boolean isRepeat = receipt != null && receipt.checksum == check.checksum();
        Ack answer = isRepeat || Batch.isPermanent(batch.session()) ? null : answerWithoutSaving(batch);
        Failure refusal = answer == null ? null : answer.failure();
        return new NumberChecked(refusal == null || refusal.toException().isRetryable() ? null : refusal);
    }

    /** Returns the stamp at which a repeated batch was saved, if only its sequence numbers are forgotten. */
    public long stampOfStripped(Batch batch) {
        ProducerSession session = byId.get(batch.session());
        Receipt receipt = session == null ? null : session.receipts.find(batch.number());
        boolean isStripped = receipt != null
                && receipt.sequences.length == 0
                && receipt.checksum == batch.changes().checksum();
        return receipt != null && isStripped && !Batch.isPermanent(batch.session()) ? receipt.stamp : Stamps.NONE;
    }

    /**
     * Returns whether a batch follows one of its session that is in the log but not yet applied, and may be saved too.
     * After a handover that was called off, that one may be applied after all, and later parts of an intake with it.
     */
    public boolean follows(Batch batch, long pending) {
        ProducerSession session = byId.get(batch.session());
        return batch.number() > Math.max(pending, lastNumberOf(batch.session()))
                && refusalUnlessNext(batch, pending) == null
                && (session == null || !hasTooManyInFlight(batch, session.receipts));
    }

    /** Counts a use of a session, if it is known. */
    public void touch(long id) {
        ProducerSession session = byId.get(id);
        if (session != null) {
            session.lastUse = ++uses;
        }
    }

    /** Records a batch as saved. The caller {@linkplain Receipts#fill fills in} its receipt before the entry is done. */
    public Receipts save(long id, long number, long acknowledged, long stamp, int checksum, int changes) {
        ProducerSession session = byId.get(id);
        if (session == null) {
            forgetIdle(stamp);
            session = open(id);
        }
        session.lastUse = ++uses;
        session.receipts.dropThrough(acknowledged);
        session.receipts.add(number, stamp, checksum, changes);
        return session.receipts;
    }

    private List<ProducerSession> leastUsedFirst() {
        List<ProducerSession> sessions = new ArrayList<>(byId.values());
        sessions.sort(Comparator.comparingLong(session -> session.lastUse));
        return sessions;
    }

    private static boolean hasTooManyInFlight(Batch batch, Receipts receipts) {
        return receipts.size() >= MAX_UNACKNOWLEDGED && receipts.firstNumber() > batch.acknowledged();
    }

    private ProducerSession open(long id) {
        ProducerSession session = new ProducerSession(id);
        session.lastUse = ++uses;
        byId.put(id, session);
        if (!Batch.isPermanent(id)) {
            queue(session);
        }
        return session;
    }

    private void queue(ProducerSession session) {
        session.useWhenQueued = session.lastUse;
        leastUsed.add(session);
    }

    private void forgetIdle(long now) {
        while (byId.size() >= FEW_SESSIONS && !leastUsed.isEmpty()) {
            if (byId.size() < MAX_SESSIONS
                    && (byCountOnly || now - leastUsedSession().receipts.lastStamp() < IDLE_STAMPS)) {
                return;
            }
            forgetLeastUsed();
        }
    }

    private ProducerSession leastUsedSession() {
        while (leastUsed.element().useWhenQueued < leastUsed.element().lastUse) {
            queue(leastUsed.remove());
        }
        return leastUsed.element();
    }

    private void forgetLeastUsed() {
        forgottenThrough =
                Math.max(forgottenThrough, leastUsedSession().receipts.lastStamp());
        byId.remove(leastUsed.remove().id);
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
            long[] sequences = receipt.checksum == batch.changes().checksum()
                    ? Receipts.sequencesOf(receipt, batch.changes())
                    : null;
            return sequences != null
                    ? new Ack(batch.shard(), batch.session(), receipt.number, receipt.stamp, sequences, null)
                    : refusal(batch, ErrorCode.CONFLICT, "Number " + batch.number() + " was used for other changes.");
        }
        if (receipts.isStripped() && batch.number() > batch.acknowledged()) {
            return refusal(
                    batch, ErrorCode.WRITER_FORGOTTEN, "The shard no longer has its answer to this writer's batch.");
        }
        // A dense session's writer has had this answer, and only a delayed copy of the batch can get here.
        return refusal(
                batch,
                batch.sparse() ? ErrorCode.CONFLICT : ErrorCode.OUT_OF_ORDER,
                "Number " + batch.number() + " came after number " + receipts.lastNumber() + ".");
    }

    private static Ack refusal(Batch batch, ErrorCode code, String why) {
        return Ack.refusing(batch, new BraidException(code, why));
    }
}
