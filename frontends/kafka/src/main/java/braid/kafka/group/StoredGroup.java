package braid.kafka.group;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.kafka.KafkaErrors;
import braid.kafka.admin.Topics;
import braid.kafka.connection.Call;
import braid.kafka.connection.Caller;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Right;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KeepKafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.KafkaChecks.StampBarrier;
import braid.protocol.KafkaProtocol.Goal;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.jspecify.annotations.Nullable;

/**
 * A group and its record in the cluster, where native groups have theirs. Each write names the revision that it
 * replaces, so of two frontends that both take themselves for the coordinator only one can commit.
 */
public final class StoredGroup {
    private static final long WATCH_MICROS = 1_000_000;
    private static final long KEEP_MICROS = 2_000_000;
    private static final long CHECK_MICROS = 10_000_000;
    private static final int TOPICS_A_WATCH = 256;
    private static final long MEMBER_OVERHEAD_BYTES = 1024;

    /** A group looks for dropped feeds when its record has grown by this much, a quarter of what it may have. */
    private static final long TIDY_BYTES = 256 << 10;

    private static final int OFFSET_OVERHEAD_BYTES = 24;

    final Group group;

    private final Loop loop;
    private final Caller opener;
    private final Caller own;
    private final String name;
    private final GroupTicket ticket;
    private final MemoryBudget.Share memory;
    private final Queue<Map.Entry<String, Integer>> unwatched = new ArrayDeque<>();
    private final Map<TopicPartition, KafkaOffset> offsets = new LinkedHashMap<>();

    /** The hashes of the tokens that the cluster has let read the group. */
    private final Set<String> admitted = new HashSet<>();

    private Set<KafkaOffset> movedBySkips = Set.of();
    private boolean exceedsOpener;
    private long revision;
    private List<KafkaMember> members;
    private Bytes state;
    private long nextWatchMicros;
    private long nextKeepMicros;
    private long tidyBytes;

    /** Whatever changes while a write is under way goes into the next one. */
    private @Nullable CompletableFuture<Void> nextWrite;

    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean writing;
    private @Nullable BraidException failure;

    StoredGroup(
            Loop loop,
            Function<Runnable, MemoryBudget.Share> newShare,
            Caller opener,
            Caller own,
            String name,
            KafkaGroup stored,
            GroupTicket ticket) {
        this.ticket = ticket;
        this.loop = loop;
        this.opener = opener;
        this.own = own;
        this.name = name;
        this.revision = stored.revision();
        this.members = stored.members();
        this.state = stored.state();
        stored.offsets().forEach(this::put);
        Generation last = Generation.decode(stored.state());
        this.group = new Group(loop, members.isEmpty() ? last.withoutMembers() : last, this::save);
        this.memory = newShare.apply(this::close);
        this.exceedsOpener = hasTopicsClosedToOpener();
        weigh();
    }

    StoredGroup admit(Caller caller) {
        admitted.add(caller.identity.hash());
        return this;
    }

    boolean hasAdmitted(Caller caller) {
        return admitted.contains(caller.identity.hash());
    }

    CompletableFuture<JoinGroupResponseData> join(
            Member.Profile profile, String type, StampBarrier line, boolean isNew, long arrivedAt) {
        CompletableFuture<JoinGroupResponseData> answer = group.join(profile, type, line, isNew, arrivedAt);
        weigh();
        return answer;
    }

    /** Returns whether the group is yet to be made, and would be stopped then. */
    boolean mayBeALostOne() {
        return !exists() && ticket.stopsKafkaGroup();
    }

    CompletableFuture<Void> keep(List<KafkaOffset> given) {
        given.forEach(offset -> put(asFirstReached(offset)));
        return write();
    }

    /** Returns whether the last write stored an offset as a later one, since it stands before a record that the group skips. */
    boolean wasMovedPastASkip(KafkaOffset asked) {
        return movedBySkips.contains(asked.withReachedAt(0));
    }

    /** Stores where the consumer on a connection has chosen its own start. */
    void keepOwnStarts(Call<?> call) {
        Map<String, BitSet> chosen = call.connection().claims.ownStarts.take(name, group);
        if (chosen.isEmpty()) {
            return;
        }
        Bytes noted = stateWith(group.onOwnStarts(chosen));
        if (!noted.equals(state)) {
            state = noted;
            var unused = write();
        }
    }

    CompletableFuture<Void> delete(List<TopicPartition> partitions) {
        partitions.forEach(offsets::remove);
        state = stateWith(
                group.forget(partitions.stream().map(TopicPartition::topic).toList()));
        return write();
    }

    /** Returns the identity of the feed in which a partition's offset was committed. */
    Optional<Long> identityOf(TopicPartition partition) {
        return offsetIn(partition).map(KafkaOffset::identity);
    }

    Optional<KafkaOffset> offsetIn(TopicPartition partition) {
        return Optional.ofNullable(offsets.get(partition));
    }

    /** Does a missing leader's job: starts a rebalance if a topic has partitions that nobody was given. */
    void watchTopics(Caller caller) {
        if (!group.lacksLeader() || loop.nowMicros() < nextWatchMicros) {
            return;
        }
        nextWatchMicros = loop.nowMicros() + WATCH_MICROS;
        if (unwatched.isEmpty()) {
            unwatched.addAll(group.assignedByTopic().entrySet());
        }
        for (int i = 0; i < TOPICS_A_WATCH && !unwatched.isEmpty(); i++) {
            Map.Entry<String, Integer> assigned = unwatched.remove();
            Futures.whenDone(
                    loop,
                    caller.topic(assigned.getKey()),
                    feed -> {
                        if (Topics.partitionsOf(feed) > assigned.getValue() && group.lacksLeader()) {
                            group.rebalance();
                        }
                    },
                    missing -> {});
        }
    }

    /**
     * Starts a rebalance if a guarded member's offset is gone, so that it asks for that and gets the error. sarama would retry
     * its fetch for ever, and tell only its logger.
     * kafka-go reports its fetch's error, and a rebalance would leave its program waiting in a commit.
     */
    void watchOffsets(Call<?> call, String memberId) {
        Member member = group.guarded(memberId).orElse(null);
        if (member == null) {
            return;
        }
        member.uncommittedStarts.onHeartbeat(
                call,
                member.joined,
                () -> group.partitionsOf(member).stream()
                        .map(each -> new TopicPartition(each.feed(), each.stream()))
                        .filter(each -> !offsets.containsKey(each))
                        .toList());
        if (member.profile.isKafkaGo() || loop.nowMicros() - member.checkedAt < CHECK_MICROS) {
            return;
        }
        member.checkedAt = loop.nowMicros();
        List<KafkaOffset> own = group.partitionsOf(member).stream()
                .flatMap(each -> offsetIn(new TopicPartition(each.feed(), each.stream())).stream())
                .toList();
        var unused = rebalanceIfAnyIsGone(call, member, own, Goal.RECENT_GIVEN_EARLIEST);
    }

    /** Returns whether a guarded member would commit past records that are gone. A step of one passes none. */
    CompletableFuture<Boolean> wouldSkip(Call<?> call, String memberId, KafkaOffset next) {
        Member member = group.guarded(memberId).orElse(null);
        if (member == null) {
            return CompletableFuture.completedFuture(false);
        }
        return offsetIn(Commits.partitionOf(next))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> member.uncommittedStarts.lowestStand(call, next))
                .thenCompose(last -> next.offset() - last.offset() <= 1
                        ? CompletableFuture.completedFuture(false)
                        : rebalanceIfAnyIsGone(call, member, List.of(last), Goal.GIVEN_EARLIEST));
    }

    private CompletableFuture<Boolean> rebalanceIfAnyIsGone(
            Call<?> call, Member member, List<KafkaOffset> stored, Goal goal) {
        return SkipGuard.isAnyGone(call, name, member.joined, stored, goal).thenApply(isGone -> {
            if (isGone && !stored.stream().map(Commits::partitionOf).allMatch(offsets::containsKey)) {
                var unused = keep(stored.stream()
                        .filter(start -> !offsets.containsKey(Commits.partitionOf(start)))
                        .toList());
            }
            if (isGone && failure == null && group.phase() == Group.Phase.STABLE) {
                group.rebalance();
            }
            return isGone;
        });
    }

    /** Drops silent members, and tells the cluster that it need not. If it has done so, the group is read again. */
    void sweep() {
        group.sweep();
        if (writing || members.isEmpty() || loop.nowMicros() < nextKeepMicros) {
            return;
        }
        nextKeepMicros = loop.nowMicros() + KEEP_MICROS;
        long kept = revision;
        Futures.whenDone(loop, storer().call(new KeepKafkaGroup(name)), done -> {}, refusal -> {
            if (!refusal.isRetryable() && revision == kept && !writing && failure == null) {
                close();
            }
        });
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

    /** An empty group can be changed from outside, as by {@code group drop}, which also voids the ticket of one that is yet to be made. */
    boolean isOlderThan(KafkaGroup record) {
        return isIdle() && (revision != record.revision() || !exists());
    }

    /** Lets the group go. Its members look for their coordinator again, which reads the record anew. */
    void close() {
        close(KafkaCoordinator.elsewhere());
    }

    Optional<String> whyClosed() {
        return Optional.ofNullable(failure).map(BraidException::getMessage);
    }

    /** Once a group has had topics that the token which opened it may not read, the frontend stores it in its own name. */
    private BraidClient storer() {
        exceedsOpener = exceedsOpener || hasTopicsClosedToOpener();
        return exceedsOpener && exists() ? own.client : opener.client;
    }

    private boolean hasTopicsClosedToOpener() {
        return !opener.mayRead(Right.EVERY_NAME)
                && !Stream.concat(offsets.keySet().stream().map(TopicPartition::topic), group.begun().stream())
                        .allMatch(opener::mayRead);
    }

    private void weigh() {
        memory.set(group.bytes() + MEMBER_OVERHEAD_BYTES * group.members().size());
    }

    private void close(BraidException why) {
        failure = why;
        memory.close();
        group.close(KafkaErrors.ofGroup(why));
    }

    /** A rebalance may be under way, of which nothing may be stored. */
    private Bytes stateWith(Collection<Generation.Beginning> beginnings) {
        return Generation.decode(state).with(beginnings).encode();
    }

    /** A consumer that is stuck commits its offset again and again. */
    private KafkaOffset asFirstReached(KafkaOffset offset) {
        return offsetIn(Commits.partitionOf(offset))
                .filter(last -> last.reachedAt() != 0
                        && last.offset() == offset.offset()
                        && last.identity() == offset.identity())
                .map(last -> offset.withReachedAt(last.reachedAt()))
                .orElse(offset);
    }

    private void put(KafkaOffset offset) {
        offsets.put(new TopicPartition(offset.feed(), offset.stream()), offset);
    }

    private CompletableFuture<Void> save(Generation generation) {
        weigh();
        unwatched.clear();
        state = generation.encode();
        members = generation.seats().stream()
                .map(seat -> new KafkaMember(
                        seat.profile().id(),
                        ConsumerMetadata.partitionsOf(generation.protocolType(), seat.assignment()),
                        seat.profile().sessionMillis()))
                .toList();
        return write();
    }

    private CompletableFuture<Void> write() {
        CompletableFuture<Void> written = nextWrite != null ? nextWrite : new CompletableFuture<>();
        nextWrite = written;
        writeIfDue();
        return written;
    }

    private KafkaGroup toRecord() {
        return new KafkaGroup(
                revision,
                members,
                List.copyOf(offsets.values()),
                state,
                0,
                group.begun(),
                false,
                0,
                group.wasDoubted() && offsets.values().stream().noneMatch(KafkaOffset::isProgress),
                group.givenAt(offsets.values()));
    }

    private long bytes() {
        return state.length()
                + offsets.values().stream()
                        .mapToLong(each -> OFFSET_OVERHEAD_BYTES
                                + each.feed().length()
                                + each.metadata().length())
                        .sum();
    }

    /** The frontend asks in its own name, since a caller may not be told of another's feeds. */
    private CompletableFuture<Void> forgetDroppedIfLarge() {
        if (bytes() < tidyBytes + TIDY_BYTES) {
            return CompletableFuture.completedFuture(null);
        }
        Map<TopicPartition, KafkaOffset> before = new LinkedHashMap<>(offsets);
        Set<String> topics = new LinkedHashSet<>();
        before.keySet().forEach(partition -> topics.add(partition.topic()));
        Generation.decode(state).beginnings().forEach(beginning -> topics.add(beginning.topic()));
        return DroppedTopics.findAmong(List.copyOf(topics), own.client, loop).thenAccept(dropped -> {
            forgetDropped(dropped, before);
            tidyBytes = bytes();
        });
    }

    /** An offset that has been committed meanwhile is of a new feed. */
    private void forgetDropped(Set<String> topics, Map<TopicPartition, KafkaOffset> before) {
        if (!topics.isEmpty()) {
            offsets.entrySet()
                    .removeIf(each -> topics.contains(each.getKey().topic())
                            && each.getValue().equals(before.get(each.getKey())));
            state = Generation.decode(state)
                    .without(topics, group.forgetDropped(topics))
                    .encode();
        }
    }

    private CompletableFuture<KafkaGroup> store(KafkaGroup record) {
        return storer().call(new WriteKafkaGroup(name, record, ticket)).thenApply(stored -> {
            movedBySkips = new HashSet<>();
            if (!stored.offsets().equals(record.offsets())) {
                record.offsets().forEach(sent -> movedBySkips.add(sent.withReachedAt(0)));
                stored.offsets().forEach(kept -> movedBySkips.remove(kept.withReachedAt(0)));
            }
            return stored;
        });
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
        Futures.whenDone(
                loop,
                forgetDroppedIfLarge().thenCompose(tidy -> store(toRecord())),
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
}
