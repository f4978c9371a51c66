package braid.kafka.group;

import static java.util.Objects.requireNonNull;

import braid.host.Loop;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.KafkaChecks.StampBarrier;
import braid.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One consumer of a group. */
final class Member {
    private static final long SILENCE_STEP_MICROS = 3_000_000;

    /** A way of assigning partitions that a consumer knows, and what it says for it. Only consumers read that. */
    record Protocol(String name, Bytes metadata) {}

    /**
     * What a consumer says when it joins.
     *
     * @param instance its {@code group.instance.id}, under which it can restart without a rebalance
     * @param isGuarded see {@link SkipGuard}
     */
    record Profile(
            String id,
            @Nullable String instance,
            String clientId,
            String host,
            int sessionMillis,
            int rebalanceMillis,
            List<Protocol> protocols,
            boolean isGuarded) {
        long bytes() {
            return id.length()
                    + clientId.length()
                    + (instance == null ? 0 : instance.length())
                    + protocols.stream()
                            .mapToLong(each -> each.name.length() + each.metadata.length())
                            .sum();
        }

        boolean isKafkaGo() {
            return clientId.endsWith("kafka-go)")
                    || protocols.stream().anyMatch(each -> ConsumerMetadata.isOfKafkaGo(each.metadata));
        }

        Optional<Bytes> metadataFor(String protocol) {
            return protocols.stream()
                    .filter(each -> each.name.equals(protocol))
                    .map(Protocol::metadata)
                    .findFirst();
        }
    }

    private static final Pattern ID_DATE = Pattern.compile("@(\\d{1,18})$");

    private static final String OFFERED = "@offered";

    Profile profile;
    Bytes assignment = Bytes.EMPTY;

    JoinPoint joined;

    /** When a static member's first join reached this coordinator. One that was read from the record came before all others. */
    long arrivedAt = Long.MIN_VALUE;

    long heardAt;

    final UncommittedStarts uncommittedStarts = new UncommittedStarts();

    /** When its offsets were last {@linkplain StoredGroup#watchOffsets checked}. */
    long checkedAt;

    /** Null under the classic protocol, which uses none of the next fields either. */
    @Nullable
    Lease lease;

    /** The lease under which it last gave up partitions. It is not stored. */
    @Nullable
    Lease beforeRevoking;

    /** Whether its lease has changed since its last answer. */
    boolean hasNews = true;

    long revokingSince;

    /** Finds what its subscription stands for by now. */
    @Nullable
    CompletableFuture<Subscription> lookup;

    long lookedUpAt;

    /** For how long the stored group says that it has been silent. */
    long storedSilence;

    @Nullable
    CompletableFuture<JoinGroupResponseData> joining;

    @Nullable
    CompletableFuture<SyncGroupResponseData> syncing;

    Member(Profile profile, JoinPoint joined, Loop loop) {
        this.profile = profile;
        this.joined = joined;
        this.heardAt = loop.nowMicros();
        this.checkedAt = heardAt;
        this.revokingSince = heardAt;
        this.lookedUpAt = heardAt;
    }

    static JoinGroupResponseData joinRefusal(String id, Errors why) {
        return new JoinGroupResponseData().setMemberId(id).setErrorCode(why.code());
    }

    static SyncGroupResponseData syncRefusal(Errors why) {
        return new SyncGroupResponseData().setErrorCode(why.code());
    }

    /** A static consumer joins with such an id, and is given a dated one for it. */
    static String offeredId(String id) {
        return id + OFFERED;
    }

    static boolean isOffered(String id) {
        return id.endsWith(OFFERED);
    }

    /** A static member's id says when it was given, since the group's record may not have come that far. */
    static String datedId(String offered, StampBarrier line) {
        return offered.replace(OFFERED, "") + "@" + line.millis();
    }

    /** Returns whether another id of its instance was given after its own. */
    boolean isOlderThan(String otherId) {
        Matcher date = ID_DATE.matcher(otherId);
        return date.find() && Long.parseLong(date.group(1)) > joined.millis();
    }

    String id() {
        return profile.id;
    }

    Lease lease() {
        return requireNonNull(lease);
    }

    /** Returns whether its silence has changed, and must be stored. A session this long must not begin anew with each coordinator. */
    boolean noteSilence(long now) {
        long before = storedSilence;
        storedSilence = lease == null ? 0 : (now - heardAt) / SILENCE_STEP_MICROS * SILENCE_STEP_MICROS;
        return storedSilence != before;
    }

    /** Returns whether it has had all its time to give partitions up. */
    boolean isLateToRevoke(long now) {
        return lease != null && !lease.revoking().isEmpty() && now - revokingSince > profile.rebalanceMillis * 1000L;
    }

    /** A consumer sends no heartbeats while it waits for an answer. */
    boolean hasTimedOut(long now) {
        return joining == null && syncing == null && now - heardAt > profile.sessionMillis * 1000L;
    }

    void answerJoin(JoinGroupResponseData answer) {
        CompletableFuture<JoinGroupResponseData> waiting = joining;
        joining = null;
        if (waiting != null) {
            waiting.complete(answer);
        }
    }

    void answerSync(SyncGroupResponseData answer) {
        CompletableFuture<SyncGroupResponseData> waiting = syncing;
        syncing = null;
        if (waiting != null) {
            waiting.complete(answer);
        }
    }

    /** Ends whatever the consumer waits for. */
    void refuse(Errors why) {
        answerJoin(joinRefusal(id(), why));
        answerSync(syncRefusal(why));
    }

    /** A commit can cross the heartbeat that gives up other partitions. Its epoch is then stale only for those. */
    boolean hasKeptSince(int epoch, List<KafkaOffset> offsets) {
        if (beforeRevoking == null || !beforeRevoking.isCurrent(epoch) || lease().epoch() == Lease.AWAY) {
            return false;
        }
        Set<TopicPartition> kept = beforeRevoking
                .assigned()
                .items()
                .map(item -> new TopicPartition(item.topic().name(), item.partition()))
                .collect(Collectors.toSet());
        return offsets.stream().allMatch(offset -> kept.contains(new TopicPartition(offset.feed(), offset.stream())));
    }
}
