package braid.kafka;

import braid.host.Loop;
import braid.kafka.Claims.Claim;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One fetch, which waits until its partitions together have enough or its time is up. A partition that is not ready
 * gives nothing, and no error. In a {@link FetchSession} it has only the partitions that are due.
 *
 * <p>An answer that is due is still <em>held</em> briefly, for the ends that must be checked (see {@link FetchPosition}), and for
 * the records of partitions that are only being opened. Those would otherwise lose to the same neighbour every time.
 */
final class Fetch {
    private static final int MAX_REPLY_BYTES = 8 << 20;
    private static final int CROWDED_REPLY_BYTES = 256 << 10;
    private static final int MAX_WAIT_MILLIS = 30_000;

    /** A consumer that asks for so much must want batches more than haste. */
    private static final int PATIENT_BYTES = 64 << 10;

    private static final long HOLD_FOR_END_MICROS = 100_000;
    private static final long HOLD_FOR_OPENING_MICROS = 1_000_000;

    private static final class Item {
        final TopicPartition name;
        final FetchPartition asked;
        final PartitionData answer;
        final FetchSession.@Nullable Entry entry;

        Chunks chunks = new Chunks(0, false);
        long position;

        @Nullable
        Partition partition;

        @Nullable
        FetchPosition place;

        @Nullable
        BraidException refusal;

        /** Whether the answer is held for this partition's claim or its watermarks. */
        boolean awaitsEnd;

        Item(TopicPartition name, FetchPartition asked, FetchSession.@Nullable Entry entry) {
            this.entry = entry;
            this.name = name;
            this.asked = asked;
            this.answer = new PartitionData().setPartitionIndex(asked.partition());
        }

        boolean wasPassedOver() {
            return entry != null && entry.wasPassedOver;
        }

        boolean isToldOfEnd() {
            return partition != null
                    && refusal == null
                    && position == partition.end()
                    && answer.highWatermark() != FetchPosition.UNKNOWN;
        }

        boolean isOpening() {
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
    private final List<Item> items = new ArrayList<>();
    private final FetchSession session;

    /** The session's partitions that have fallen due, and are not yet among the items. */
    private final ArrayDeque<FetchSession.Entry> woken = new ArrayDeque<>();

    private final CompletableFuture<FetchResponseData> done = new CompletableFuture<>();
    private Loop.@Nullable Timer timer;
    private boolean held;
    private boolean holdsForEnds;

    /** Until this much more has come, another attempt is in vain. */
    private long lackingBytes;

    private Fetch(Call<FetchRequestData> call) {
        this.call = call;
        this.session = call.connection().fetchSession;
    }

    static CompletableFuture<FetchResponseData> start(Call<FetchRequestData> call) {
        call.requireFew(call.request().topics(), FetchTopic::partitions);
        Fetch fetch = new Fetch(call);
        Errors error = fetch.session.update(call.request());
        if (error != Errors.NONE) {
            return CompletableFuture.completedFuture(new FetchResponseData().setErrorCode(error.code()));
        }
        call.requireFew(fetch.session.partitions());
        call.connection().weighPartitions();
        if (fetch.session.isOpen()) {
            fetch.session.serve(fetch::onDue);
        } else {
            for (FetchTopic topic : call.request().topics()) {
                for (FetchPartition asked : topic.partitions()) {
                    fetch.add(new Item(new TopicPartition(topic.topic(), asked.partition()), asked, null));
                }
            }
        }
        fetch.attempt();
        if (!fetch.done.isDone() && !fetch.held) {
            fetch.park();
        }
        return fetch.done;
    }

    void attempt() {
        if (done.isDone()) {
            return;
        }
        if (!call.connection().isOpen()) {
            finish();
            return;
        }
        for (FetchSession.Entry entry; (entry = woken.poll()) != null; ) {
            add(new Item(entry.name, entry.asked, entry));
        }
        if (gather(false) || held) {
            finishOrHold();
        }
    }

    void onMore(long bytes) {
        lackingBytes -= bytes;
        if (lackingBytes <= 0 || held) {
            wakeIfParked();
        }
    }

    private void onDue(FetchSession.Entry entry) {
        woken.add(entry);
        wakeIfParked();
    }

    private void add(Item item) {
        items.add(item);
        Claims claims = call.connection().claims;
        Claim granted = claims.granted(item.name);
        if (granted != null) {
            onClaimed(item, granted);
        }
        if (item.partition != null || item.refusal != null) {
            return;
        }
        item.awaitsEnd = !claims.isAsking(item.name); // One that an earlier fetch awaited in vain is slow.
        Futures.whenDone(
                call.broker().loop,
                claims.toFetch(call, item.name, item.asked.fetchOffset()),
                claim -> {
                    onClaimed(item, claim);
                    wakeIfParked();
                },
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
        Partition partition = call.broker().cache.partition(claim);
        try {
            // A claim that an earlier fetch asked for may not reach this one's offset, and must then be made again.
            if (!partition.has(item.asked.fetchOffset())) {
                return;
            }
        } catch (BraidException unsafe) {
            item.refusal = unsafe;
            return;
        }
        item.position = partition.numbering.positionOf(item.asked.fetchOffset());
        item.partition = partition;
        item.place = partition.onAsked(this, call.connection(), item.position, item.wasPassedOver());
        if (holdsForEnds) {
            checkEnd(item);
        }
    }

    /**
     * Patient fetches with the same wait end on a common tick. Threads then wake once for them all, and each partition
     * has one new batch, which is copied to every socket while it is in the processor's cache.
     */
    private void park() {
        Loop loop = call.broker().loop;
        long waitMicros = 1000L * Math.max(0, Math.min(call.request().maxWaitMs(), MAX_WAIT_MILLIS));
        if (call.request().minBytes() >= PATIENT_BYTES && waitMicros > 0) {
            waitMicros -= (loop.nowMicros() - call.broker().startedAt) % waitMicros;
        }
        timer = loop.schedule(waitMicros, () -> {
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
            if (!mustHold()) {
                finish();
                return;
            }
            if (timer != null) {
                timer.cancel();
            }
            timer = call.broker().loop.schedule(HOLD_FOR_END_MICROS, () -> {
                holdsForEnds = false;
                timer = call.broker().loop.schedule(HOLD_FOR_OPENING_MICROS, this::finish);
                attempt();
            });
        } else if (!mustHold()) {
            finish();
        }
    }

    private boolean mustHold() {
        for (Item item : items) {
            if ((holdsForEnds && item.awaitsEnd) || item.isOpening()) {
                return true;
            }
        }
        return false;
    }

    /** A partition whose shards do not answer holds up no others. */
    private void checkEnd(Item item) {
        if (item.partition == null || item.place == null || item.refusal != null || item.wasPassedOver()) {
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

    /** Fills in the answers, in order, and returns whether it should go now. */
    private boolean gather(boolean encodes) {
        int maxBytes = Math.min(
                call.request().maxBytes(), call.broker().budget.isCrowded() ? CROWDED_REPLY_BYTES : MAX_REPLY_BYTES);
        long bytes = 0;
        long leastRoom = maxBytes;
        boolean pressing = false;
        for (Item item : items) {
            int room = (int) Math.min(item.asked.partitionMaxBytes(), maxBytes - bytes);
            item.chunks = new Chunks(room, bytes == 0);
            long start = FetchPosition.UNKNOWN;
            long end = FetchPosition.UNKNOWN;
            if (item.partition != null && item.place != null && item.refusal == null) {
                try {
                    item.partition.read(item.position, item.chunks, encodes);
                    start = item.partition.logStart.offset();
                    end = item.place.endToReport();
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
            leastRoom = Math.min(leastRoom, room - item.chunks.bytesAtHand());
            pressing |= item.refusal != null || item.chunks.isCutShort();
        }
        int minBytes = Math.max(1, call.request().minBytes());
        lackingBytes = Math.min(minBytes - bytes, leastRoom);
        return pressing || bytes >= minBytes;
    }

    private void finish() {
        if (timer != null) {
            timer.cancel();
        }
        if (call.connection().isOpen()) {
            gather(true);
        }
        boolean withRecords = items.stream().anyMatch(item -> item.chunks.sizeInBytes() > 0);
        for (Item item : items) {
            if (item.partition != null && item.place != null) {
                item.place.onAnswered(item.chunks.endOr(item.position), withRecords);
                item.partition.onAnswered(this, call.connection(), item.place);
            }
            if (item.refusal != null) {
                call.connection().claims.forget(item.name);
                item.answer.setErrorCode(refuse(item, item.refusal).code());
            }
        }
        FetchResponseData reply = new FetchResponseData().setSessionId(session.id());
        for (Item item : items) {
            if (isToBeTold(item)) {
                addTo(reply.responses(), item);
            }
            if (withRecords && item.entry != null && item.partition != null && item.isToldOfEnd()) {
                item.entry.fallQuiet(item.partition);
            }
        }
        session.onAnswered();
        done.complete(reply);
    }

    private Errors refuse(Item item, BraidException why) {
        String what = "cannot read " + call.caller().nameOf(item.name.topic()) + "-" + item.name.partition();
        if (why.code() == ErrorCode.CURSOR_EXPIRED
                && (call.isRestoringAStore() || (item.partition != null && item.partition.resetsOnExpiry()))) {
            call.complain(what + ", and may reset: " + why.getMessage());
            return Errors.OFFSET_OUT_OF_RANGE;
        }
        return call.refuseReading(what, why);
    }

    /** librdkafka would store "unknown" over the watermarks that it has. Java's client and sarama need every partition that they name in full. */
    private boolean isToBeTold(Item item) {
        boolean isNews = item.entry != null && item.entry.onAnswer(item.answer);
        return FetchSession.isIncremental(call.request())
                ? isNews
                : item.refusal != null
                        || item.answer.highWatermark() != FetchPosition.UNKNOWN
                        || !call.isFromLibrdkafka();
    }

    private static void addTo(List<FetchableTopicResponse> topics, Item item) {
        if (topics.isEmpty() || !topics.get(topics.size() - 1).topic().equals(item.name.topic())) {
            topics.add(new FetchableTopicResponse().setTopic(item.name.topic()));
        }
        topics.get(topics.size() - 1).partitions().add(item.answer);
    }
}
