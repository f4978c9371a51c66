package braid.kafka;

import braid.host.Loop;
import braid.kafka.Claims.Claim;
import braid.link.Futures;
import braid.model.BraidException;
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
import org.jspecify.annotations.Nullable;

/**
 * One fetch, which waits until its partitions together have enough or its time is up. A partition that is not ready
 * gives nothing, and no error. Sessions are declined, so that each request names all that it wants.
 */
final class Fetch {
    private static final int MAX_REPLY_BYTES = 8 << 20;
    private static final int MAX_WAIT_MILLIS = 30_000;

    /** Too early to say where a partition ends. Clients ignore it. */
    private static final long UNKNOWN_END = -1;

    private static final class Item {
        final TopicPartition name;
        final FetchPartition asked;
        final PartitionData answer;

        @Nullable
        Partition partition;

        @Nullable
        BraidException refusal;

        Item(TopicPartition name, FetchPartition asked) {
            this.name = name;
            this.asked = asked;
            this.answer = new PartitionData().setPartitionIndex(asked.partition());
        }
    }

    private final Call<FetchRequestData> call;
    private final List<Item> items = new ArrayList<>();
    private final FetchResponseData reply = new FetchResponseData();
    private final CompletableFuture<FetchResponseData> done = new CompletableFuture<>();
    private Loop.@Nullable Timer timer;

    private Fetch(Call<FetchRequestData> call) {
        this.call = call;
    }

    static CompletableFuture<FetchResponseData> start(Call<FetchRequestData> call) {
        Fetch fetch = new Fetch(call);
        for (FetchTopic topic : call.request().topics()) {
            FetchableTopicResponse answers = new FetchableTopicResponse().setTopic(topic.topic());
            fetch.reply.responses().add(answers);
            for (FetchPartition asked : topic.partitions()) {
                answers.partitions().add(fetch.add(new TopicPartition(topic.topic(), asked.partition()), asked));
            }
        }
        fetch.attempt();
        if (!fetch.done.isDone()) {
            fetch.park();
        }
        return fetch.done;
    }

    void attempt() {
        if (!done.isDone() && (!call.connection().isOpen() || gather())) {
            finish();
        }
    }

    private PartitionData add(TopicPartition name, FetchPartition asked) {
        Item item = new Item(name, asked);
        items.add(item);
        Futures.whenDone(
                call.broker().loop,
                call.connection().claims.of(call, name, asked.fetchOffset()),
                claim -> onClaimed(item, claim),
                refusal -> {
                    item.refusal = refusal;
                    wakeIfParked();
                });
        return item.answer;
    }

    private void onClaimed(Item item, Claim claim) {
        if (done.isDone()) {
            return;
        }
        Partition partition = call.broker().cache.partition(claim.feed(), item.name.partition());
        partition.onEnd(claim.end());
        // A claim that an earlier fetch asked for may not reach this one's offset. The next fetch will ask again.
        if (item.asked.fetchOffset() <= partition.highWatermark()) {
            item.partition = partition;
            partition.waiting.add(this);
            wakeIfParked();
        }
    }

    private void park() {
        long waitMillis = Math.max(0, Math.min(call.request().maxWaitMs(), MAX_WAIT_MILLIS));
        timer = call.broker().loop.schedule(waitMillis * 1000, () -> {
            gather();
            finish();
        });
    }

    private void wakeIfParked() {
        if (timer != null) {
            call.broker().cache.wakeSoon(List.of(this));
        }
    }

    /** Fills in the reply, in the order of the request, and returns whether it should go now. */
    private boolean gather() {
        int maxBytes = Math.min(call.request().maxBytes(), MAX_REPLY_BYTES);
        int bytes = 0;
        boolean pressing = false;
        for (Item item : items) {
            Chunks chunks = new Chunks();
            long end = UNKNOWN_END;
            if (item.partition != null && item.refusal == null) {
                end = item.partition.highWatermark();
                try {
                    int room = Math.min(item.asked.partitionMaxBytes(), maxBytes - bytes);
                    item.partition.read(item.asked.fetchOffset(), chunks, room, bytes == 0);
                } catch (BraidException refusal) {
                    item.refusal = refusal;
                }
            }
            item.answer.setRecords(chunks).setHighWatermark(end).setLastStableOffset(end);
            bytes += chunks.sizeInBytes();
            pressing |= item.refusal != null || chunks.isCutShort();
        }
        return pressing || bytes >= Math.max(1, call.request().minBytes());
    }

    private void finish() {
        if (timer != null) {
            timer.cancel();
        }
        for (Item item : items) {
            if (item.partition != null) {
                item.partition.waiting.remove(this);
            }
            if (item.refusal != null) {
                call.connection().claims.forget(item.name);
                call.complain("cannot read " + item.name + ": " + item.refusal.getMessage());
                item.answer
                        .setErrorCode(Refusals.ofReading(item.refusal).code())
                        .setHighWatermark(UNKNOWN_END);
            }
        }
        done.complete(reply);
    }
}
