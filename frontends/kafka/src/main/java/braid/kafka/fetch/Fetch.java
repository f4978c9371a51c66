package braid.kafka.fetch;

import braid.host.Loop;
import braid.kafka.KafkaErrors;
import braid.kafka.admin.TopicIds;
import braid.kafka.connection.Call;
import braid.kafka.fetch.Claims.Claim;
import braid.link.RequestBoundary;
import braid.model.BraidException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One fetch, which waits until its partitions together have enough or its time is up. A partition that is not ready
 * gives nothing, and no error. It looks only at the partitions that its {@link FetchSession} hands it.
 *
 * <p>An answer that is due is still <em>held</em> briefly, for the ends that must be checked (see {@link FetchPosition}), and for
 * the records of partitions that are only being opened. Those would otherwise lose to the same neighbour every time.
 * It is held longer for {@link SlowOpenings}.
 */
public final class Fetch {
    private static final int MAX_REPLY_BYTES = 8 << 20;
    private static final int CROWDED_REPLY_BYTES = 256 << 10;
    private static final int MAX_WAIT_MILLIS = 30_000;

    /** A consumer that asks for so much must want batches more than haste. */
    private static final int PATIENT_BYTES = 64 << 10;

    private static final long HOLD_FOR_END_MICROS = 100_000;
    private static final long HOLD_FOR_OPENING_MICROS = 1_000_000;

    /** Well below the 30 s after which stock clients give up a request, and with it the other partitions. */
    private static final long HOLD_FOR_SLOW_MICROS = 8_000_000;

    private static final class Item {
        final TopicPartition name;
        final AskedPartition asked;
        final PartitionData answer;

        Chunks chunks = new Chunks();
        long position;

        @Nullable
        Partition partition;

        @Nullable
        FetchPosition place;

        @Nullable
        BraidException refusal;

        /** Whether the answer is held for this partition's claim or its watermarks. */
        boolean awaitsEnd;

        CompletableFuture<?> claiming = CompletableFuture.completedFuture(null);
        /** Whether it has records that wait for its end. */
        boolean isWithheld;

        /** Whether its offset lies before a gap, so that each fetch must be admitted. */
        boolean isBeforeAGap;

        boolean isSlow;
        long lastTurn;
        long nextStamp;

        Item(AskedPartition asked) {
            this.name = asked.name;
            this.asked = asked;
            this.answer =
                    new PartitionData().setPartitionIndex(name.partition()).setRecords(chunks);
        }

        boolean isOpening() {
            return (isSlow && !claiming.isDone()) || (isWithheld ? awaitsSlowEnd() : awaitsRecords());
        }

        boolean awaitsSlowEnd() {
            return isSlow && place != null && place.isBeingChecked();
        }

        boolean awaitsRecords() {
            return partition != null
                    && place != null
                    && place.isNew()
                    && refusal == null
                    && position < partition.end()
                    && chunks.bytesAtHand() == 0
                    && !chunks.isCutShort();
        }
    }

    private final Call<FetchRequestData> call;
    private final long client;
    private final List<Item> items = new ArrayList<>();
    private final FetchSession session;

    /** Quiet partitions wake in the midst of others' work, so they are taken up in this fetch's next step. */
    private final List<AskedPartition> woken = new ArrayList<>();

    private final CompletableFuture<FetchResponseData> done = new CompletableFuture<>();
    private Loop.@Nullable Timer timer;
    private boolean hasRecords;
    private boolean held;
    private boolean holdsForEnds;
    private CompletableFuture<Void> quietEnds = CompletableFuture.completedFuture(null);
    private boolean holdsOnlyForSlow;

    /** Until this much more has come, another attempt is in vain. */
    private long lackingBytes;

    private Fetch(Call<FetchRequestData> call) {
        this.call = call;
        this.client = call.client();
        this.session = call.connection().fetchSession;
    }

    public static CompletableFuture<FetchResponseData> start(Call<FetchRequestData> call) {
        Errors error = call.connection().fetchSession.update(call);
        if (error != Errors.NONE) {
            return CompletableFuture.completedFuture(new FetchResponseData().setErrorCode(error.code()));
        }
        Fetch fetch = new Fetch(call);
        fetch.session.begin(fetch::onWoken).forEach(fetch::add);
        fetch.sortByTurn();
        fetch.attempt();
        if (!fetch.done.isDone() && !fetch.held) {
            fetch.park();
        }
        return fetch.done;
    }

    void attempt() {
        step(() -> {
            if (!call.connection().isOpen()) {
                finish();
            } else if (gather(false) || held) {
                finishOrHold();
            }
        });
    }

    /** Most steps run in a timer or another's task, which a bug in this one fetch must not fail. */
    private void step(Runnable work) {
        try {
            if (!done.isDone()) {
                work.run();
            }
        } catch (RuntimeException bug) {
            session.onAnswered();
            release();
            done.completeExceptionally(bug);
        }
    }

    private Loop.Timer after(long micros, Runnable work) {
        return call.loop().schedule(micros, () -> step(work));
    }

    void onMore(long bytes) {
        lackingBytes -= bytes;
        if (lackingBytes <= 0 || held) {
            wakeIfParked();
        }
    }

    private void onWoken(AskedPartition asked) {
        woken.add(asked);
        wakeIfParked();
    }

    private void takeUpWoken() {
        while (!woken.isEmpty()) {
            add(woken.remove(woken.size() - 1));
        }
    }

    private void add(AskedPartition asked) {
        TopicPartition name = asked.name;
        Item item = new Item(asked);
        items.add(item);
        item.awaitsEnd = !call.connection().claims.isAsking(name); // One that an earlier fetch awaited in vain is slow.
        item.isSlow = call.broker().cache.slowOpenings.take(client, name);
        item.lastTurn = call.connection().fetchTurns.lastTurnOf(name);
        RequestBoundary.run(
                call.loop(),
                () -> item.claiming = call.connection()
                        .claims
                        .toFetch(call, name, asked.offset)
                        .thenCompose(claim -> call.caller().stoppedReaders.admit(call, claim, asked.offset))
                        .thenAccept(claim -> onClaimed(item, claim)),
                claimed -> wakeIfParked(),
                refusal -> {
                    item.refusal = refusal;
                    item.awaitsEnd = false;
                    wakeIfParked();
                });
    }

    private void onClaimed(Item item, Claim claim) {
        if (done.isDone()) {
            return;
        }
        item.awaitsEnd = false;
        item.isBeforeAGap = claim.hasGapAfter(item.asked.offset);
        Partition partition = call.broker().cache.partition(claim);
        partition.dropErased();
        // A claim that an earlier fetch asked for may not reach this one's offset. The next fetch will ask again.
        if (partition.has(item.asked.offset)) {
            item.position = partition.numbering.positionOf(claim.servedFrom(item.asked.offset));
            item.partition = partition;
            item.place = partition.onAsked(this, call.connection(), item.asked, item.position);
            if (holdsForEnds) {
                checkEnd(item);
            }
        }
    }

    /**
     * Patient fetches with the same wait end on a common tick. Threads then wake once for them all, and each partition
     * has one new batch, which is copied to every socket while it is in the processor's cache.
     */
    private void park() {
        Loop loop = call.loop();
        long waitMicros = 1000L * Math.max(0, Math.min(call.request().maxWaitMs(), MAX_WAIT_MILLIS));
        if (call.request().minBytes() >= PATIENT_BYTES && waitMicros > 0) {
            waitMicros -= (loop.nowMicros() - call.broker().startedAt) % waitMicros;
        }
        timer = after(waitMicros, () -> {
            gather(false);
            finishOrHold();
        });
        call.connection().whenClosed(this::attempt);
    }

    private void finishOrHold() {
        if (!held) {
            held = true;
            holdsForEnds = true;
            items.forEach(this::checkEnd);
            quietEnds = session.confirmation(HOLD_FOR_END_MICROS);
            var unused = quietEnds.thenRun(this::wakeIfParked);
            if (timer != null) {
                timer.cancel();
            }
            timer = after(HOLD_FOR_END_MICROS, () -> {
                holdsForEnds = false;
                timer = after(HOLD_FOR_OPENING_MICROS, () -> {
                    holdsOnlyForSlow = true;
                    timer = after(HOLD_FOR_SLOW_MICROS - HOLD_FOR_OPENING_MICROS, this::finish);
                    attempt();
                });
                attempt();
            });
        }
        if (woken.isEmpty()
                && (!holdsForEnds || quietEnds.isDone())
                && items.stream().noneMatch(this::isAwaited)) {
            finish();
        }
    }

    /** A partition that waits for its turn may be waiting for this very answer, which ends the turns of others. */
    private boolean isAwaited(Item item) {
        return holdsOnlyForSlow
                ? item.isSlow
                        && item.isOpening()
                        && !(hasRecords && item.partition != null && item.partition.waitsForATurn())
                : (holdsForEnds && item.awaitsEnd) || item.isOpening() || item.awaitsSlowEnd();
    }

    /** A partition whose shards do not answer holds up no others. */
    private void checkEnd(Item item) {
        if (item.partition == null || item.place == null || item.refusal != null) {
            return;
        }
        CompletableFuture<Void> check = item.place.awaited();
        if (check != null && !check.isDone() && !item.partition.endChecks.isOverdue(HOLD_FOR_END_MICROS)) {
            item.awaitsEnd = true;
            var unused = check.whenComplete((checked, failure) -> {
                item.awaitsEnd = false;
                wakeIfParked();
            });
        }
    }

    private void wakeIfParked() {
        if (timer != null) {
            call.broker().cache.wakeSoon(this);
        }
    }

    /** Of the partitions that have had no turn on this connection, as on a new one, that with the oldest record goes first. */
    private void sortByTurn() {
        for (Item item : items) {
            item.nextStamp = item.partition == null || item.lastTurn > 0 ? 0 : item.partition.stampNear(item.position);
        }
        items.sort(Comparator.<Item>comparingLong(item -> item.lastTurn).thenComparingLong(item -> item.nextStamp));
    }

    /** Fills in the reply, and returns whether it should go now. */
    private boolean gather(boolean encodes) {
        takeUpWoken();
        int maxPlainBytes = call.broker().budget.isCrowded() ? CROWDED_REPLY_BYTES : MAX_REPLY_BYTES;
        int maxBytes = Math.min(call.request().maxBytes(), maxPlainBytes);
        long bytes = 0;
        int plainBytes = 0;
        long leastRoom = maxBytes;
        boolean pressing = false;
        boolean takesBare = call.isFromJava() || call.isFromLibrdkafka();
        for (Item item : items) {
            int room = (int) Math.min(item.asked.maxBytes, maxBytes - bytes);
            BatchCodec.Choice compression = encodes && item.partition != null
                    ? BatchCodec.choiceFor(call, item.partition.format().compression())
                    : null;
            int most =
                    compression == null ? maxPlainBytes : Math.min(maxPlainBytes, compression.codec().mostBytesAtOnce);
            item.chunks = new Chunks(room, most - plainBytes, bytes == 0, takesBare, compression);
            long start = FetchPosition.UNKNOWN;
            long end = FetchPosition.UNKNOWN;
            if (item.partition != null && item.place != null && item.refusal == null) {
                try {
                    item.isWithheld = false;
                    item.partition.read(item.position, item.chunks, encodes);
                    start = item.partition.logStart.offset();
                    end = item.place.endToReport();
                    if (end == FetchPosition.UNKNOWN && (item.chunks.bytesAtHand() > 0 || item.chunks.isCutShort())) {
                        item.chunks = new Chunks();
                        item.partition.endChecks.holdRecords();
                        item.isWithheld = true;
                    }
                } catch (BraidException refusal) {
                    item.refusal = refusal;
                }
            }
            item.answer
                    .setRecords(item.chunks)
                    .setLogStartOffset(start)
                    .setHighWatermark(end)
                    .setLastStableOffset(end);
            bytes += item.chunks.bytesAtHand();
            plainBytes += item.chunks.plainBytes();
            leastRoom = Math.min(leastRoom, room - item.chunks.bytesAtHand());
            pressing |= item.refusal != null || item.chunks.isCutShort();
        }
        hasRecords = bytes > 0;
        int minBytes = Math.max(1, call.request().minBytes());
        lackingBytes = Math.min(minBytes - bytes, leastRoom);
        return pressing || bytes >= minBytes;
    }

    private void finish() {
        if (timer != null) {
            timer.cancel();
        }
        if (call.connection().isOpen()) {
            session.wakeUnconfirmed();
            takeUpWoken();
            sortByTurn();
            gather(true);
            items.forEach(this::noteTurn);
        }
        session.onAnswered();
        List<AskedPartition> news = new ArrayList<>();
        for (Item item : items) {
            if (item.refusal != null) {
                refuse(item, item.refusal);
            }
            if (item.asked.onAnswer(item.answer, call.loop().nowMicros())) {
                news.add(item.asked);
            }
            letFallQuiet(item);
        }
        release();
        FetchResponseData reply = session.replyWith(news);
        if (call.isFromLibrdkafka()) {
            leaveOutUnknownEnds(reply);
        }
        done.complete(reply);
    }

    private void refuse(Item item, BraidException why) {
        String topic = item.name.topic();
        call.connection().claims.forget(item.name);
        call.complain("cannot read %s-%d: %s"
                .formatted(call.caller().nameOf(topic), item.name.partition(), why.getMessage()));
        Errors error = KafkaErrors.ofFetching(why, call);
        item.answer.setErrorCode((TopicIds.idIn(topic) == null ? error : KafkaErrors.byId(error)).code());
    }

    private void letFallQuiet(Item item) {
        Partition partition = item.partition;
        if (partition != null
                && item.place != null
                && item.refusal == null
                && !item.isBeforeAGap
                && item.answer.highWatermark() == partition.numbering.offsetAt(item.position)
                && partition.isLiveAt(item.position)
                && call.connection().isOpen()) {
            item.asked.mayFallQuiet(partition, item.place);
        }
    }

    private void noteTurn(Item item) {
        if (item.chunks.sizeInBytes() > 0) {
            call.connection().fetchTurns.onServed(item.name);
        } else if (!item.claiming.isDone()) {
            call.broker().cache.slowOpenings.onMissed(client, item.name, item.claiming);
        } else if (item.partition != null && !item.isWithheld && item.awaitsRecords()) {
            call.broker().cache.slowOpenings.onMissed(client, item.name, item.partition.nextRecords());
        } else if (item.place != null) {
            CompletableFuture<Void> check = item.place.takeMissedCheck();
            if (check != null) {
                call.broker().cache.slowOpenings.onMissed(client, item.name, check);
            }
        }
    }

    private void release() {
        for (Item item : items) {
            Partition partition = item.partition;
            item.partition = null;
            if (partition != null && item.place != null) {
                item.place.onAnswered(item.chunks.endOr(item.position));
                partition.onAnswered(this, call.connection(), item.place);
            }
        }
    }

    /** librdkafka would store "unknown" over the watermarks that it has. Java's client and sarama need every partition. */
    private static void leaveOutUnknownEnds(FetchResponseData reply) {
        for (FetchableTopicResponse topic : reply.responses()) {
            topic.partitions()
                    .removeIf(answer -> answer.errorCode() == Errors.NONE.code()
                            && answer.highWatermark() == FetchPosition.UNKNOWN);
        }
        // It demands more bytes for each topic than an empty one with a short name has.
        reply.responses().removeIf(topic -> topic.partitions().isEmpty());
    }
}
