package braid.kafka;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.kafka.Generation.Seat;
import braid.link.Futures;
import braid.model.BraidException;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.jspecify.annotations.Nullable;

/**
 * A group and its record in the cluster, where native groups have theirs. Each write names the revision that it
 * replaces, so of two doors that both take themselves for the coordinator only one can commit.
 */
final class StoredGroup {
    final Group group;

    private final Loop loop;
    private final BraidClient client;
    private final String name;
    private final Map<TopicPartition, KafkaOffset> offsets = new LinkedHashMap<>();
    private long revision;
    private List<KafkaMember> members;
    private Bytes state;

    /** Whatever changes while a write is under way goes into the next one. */
    private @Nullable CompletableFuture<Void> nextWrite;

    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean writing;
    private @Nullable BraidException failure;

    StoredGroup(Loop loop, BraidClient client, String name, KafkaGroup stored) {
        this.loop = loop;
        this.client = client;
        this.name = name;
        this.revision = stored.revision();
        this.members = stored.members();
        this.state = stored.state();
        stored.offsets().forEach(this::put);
        this.group = new Group(loop, Generation.decode(stored.state()), this::save);
    }

    CompletableFuture<Void> commit(List<KafkaOffset> committed) {
        committed.forEach(this::put);
        return write();
    }

    CompletableFuture<Void> delete(List<TopicPartition> partitions) {
        partitions.forEach(offsets::remove);
        return write();
    }

    /** Completes once every change so far is stored. */
    CompletableFuture<Void> settle() {
        return nextWrite != null ? nextWrite : lastWrite;
    }

    boolean exists() {
        return revision != 0;
    }

    /** Returns whether memory may differ from the record, which must then be read again. */
    boolean hasFailed() {
        return failure != null;
    }

    boolean isIdle() {
        return !writing && group.phase() == Group.Phase.EMPTY;
    }

    /** An empty group can be changed from outside, as by {@code group drop}. */
    boolean isOlderThan(KafkaGroup record) {
        return isIdle() && revision != record.revision();
    }

    void close(BraidException why) {
        failure = why;
        group.close(Refusals.ofGroup(why));
    }

    private void put(KafkaOffset offset) {
        offsets.put(new TopicPartition(offset.feed(), offset.stream()), offset);
    }

    private CompletableFuture<Void> save(Generation generation) {
        state = generation.encode();
        members = generation.seats().stream()
                .map(seat -> new KafkaMember(seat.profile().id(), partitionsOf(seat)))
                .toList();
        return write();
    }

    private CompletableFuture<Void> write() {
        CompletableFuture<Void> written = nextWrite != null ? nextWrite : new CompletableFuture<>();
        nextWrite = written;
        writeIfDue();
        return written;
    }

    private void writeIfDue() {
        CompletableFuture<Void> written = nextWrite;
        if (writing || written == null) {
            return;
        }
        nextWrite = null;
        if (failure != null) {
            written.completeExceptionally(failure);
            return;
        }
        writing = true;
        lastWrite = written;
        KafkaGroup record = new KafkaGroup(revision, members, List.copyOf(offsets.values()), state);
        Futures.whenDone(
                loop,
                client.call(new WriteKafkaGroup(name, record)),
                stored -> {
                    revision = stored.revision();
                    writing = false;
                    written.complete(null);
                    writeIfDue();
                },
                refusal -> {
                    writing = false;
                    close(refusal);
                    written.completeExceptionally(refusal);
                    writeIfDue();
                });
    }

    /** Only for {@code group show}. An assignment is the consumers' own affair, and may have any form. */
    private static List<KafkaPartition> partitionsOf(Seat seat) {
        try {
            return ConsumerProtocol.deserializeAssignment(
                            ByteBuffer.wrap(seat.assignment().copy()))
                    .partitions()
                    .stream()
                    .map(partition -> new KafkaPartition(partition.topic(), partition.partition()))
                    .toList();
        } catch (SchemaException otherForm) {
            return List.of();
        }
    }
}
