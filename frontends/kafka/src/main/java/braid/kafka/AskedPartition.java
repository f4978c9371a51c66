package braid.kafka;

import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a {@link FetchSession}. One that has been at its end for a while is <em>quiet</em>: fetches pass it over, and its
 * last answer stands. Its {@link Partition} wakes it when a record comes, and a {@link ShardWatch} if that is late.
 */
final class AskedPartition {
    /** A partition that has records more often is cheaper to keep in every fetch. */
    private static final long QUIET_AFTER_MICROS = 100_000;

    final TopicPartition name;
    long offset = -1;
    int maxBytes;

    /** The number of the last request that named it. */
    long namedIn;

    private final FetchSession session;
    private final Map<ShardEnds, ShardWatch> watches = new LinkedHashMap<>();
    private PartitionData answer;
    private boolean isAnswered;
    private long busyAt;
    private @Nullable Partition quietIn;

    /** Where it was when it fell quiet, until a fetch takes it up again. */
    private @Nullable FetchPosition passedOver;

    /** The number of the request during which it woke, if its shards had confirmed it for that by then. */
    private long vouchedForIn;

    AskedPartition(FetchSession session, TopicPartition name) {
        this.session = session;
        this.name = name;
        this.answer = new PartitionData();
    }

    void onNamed(FetchPartition asked, long nowMicros) {
        maxBytes = asked.partitionMaxBytes();
        if (offset != asked.fetchOffset() || !isAnswered) {
            offset = asked.fetchOffset();
            busyAt = nowMicros;
            wake();
        }
    }

    boolean isQuiet() {
        return quietIn != null;
    }

    /** Returns whether its consumer still fetches, and was told this log start. */
    boolean mayStayQuiet(long logStart) {
        return session.isInUse() && answer.logStartOffset() == logStart;
    }

    /** Returns its last answer. That of a quiet one has no records. */
    PartitionData answer() {
        return answer;
    }

    /** Notes a fetch's answer, and returns whether that tells the consumer anything new. */
    boolean onAnswer(PartitionData next, long nowMicros) {
        boolean hasRecords = next.records().sizeInBytes() > 0;
        boolean isNews = !isAnswered
                || hasRecords
                || next.errorCode() != Errors.NONE.code()
                || answer.errorCode() != Errors.NONE.code()
                || next.highWatermark() != answer.highWatermark()
                || next.logStartOffset() != answer.logStartOffset();
        answer = next;
        isAnswered = true;
        passedOver = null;
        busyAt = hasRecords ? nowMicros : busyAt;
        return isNews;
    }

    /** Has the next fetches pass it over, if it has had no records lately. Its end must just have been confirmed. */
    void mayFallQuiet(Partition partition, FetchPosition place) {
        if (partition.cache.loop.nowMicros() - busyAt < QUIET_AFTER_MICROS) {
            return;
        }
        quietIn = partition;
        passedOver = place;
        partition.addQuiet(this);
        partition.endChecks.shards().forEach(ends -> watches.put(ends, partition.cache.watchOf(ends)));
        watches.forEach((ends, watch) -> watch.add(ends, this));
        session.onQuiet(this, watches.values());
    }

    /** Returns whether its shards have confirmed, for the waiting fetch, that it had no news. */
    boolean isVouchedFor() {
        return isQuiet()
                ? watches.values().stream().allMatch(session::isConfirmedBy)
                : vouchedForIn == session.request();
    }

    void wake() {
        if (quietIn == null) {
            return;
        }
        vouchedForIn = session.isWaiting() && isVouchedFor() ? session.request() : 0;
        quietIn.removeQuiet(this);
        quietIn = null;
        watches.forEach((ends, watch) -> watch.remove(ends, this));
        session.onWoken(this, watches.values());
        watches.clear();
    }

    /** Returns its place if it has been passed over since its last fetch, and forgets that. */
    @Nullable
    FetchPosition takePassedOver() {
        FetchPosition place = passedOver;
        passedOver = null;
        return place;
    }
}
