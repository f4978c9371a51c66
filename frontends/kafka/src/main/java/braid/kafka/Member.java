package braid.kafka;

import braid.host.Loop;
import braid.protocol.KafkaChecks.StampBarrier;
import braid.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One consumer of a group. */
final class Member {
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

    final Profile profile;
    Bytes assignment = Bytes.EMPTY;

    final JoinPoint joined;

    /** When a static member's first join reached this coordinator. One that was read from the record came before all others. */
    long arrivedAt = Long.MIN_VALUE;

    long heardAt;

    /** When its offsets were last {@linkplain StoredGroup#watchOffsets checked}. */
    long checkedAt;

    @Nullable
    CompletableFuture<JoinGroupResponseData> joining;

    @Nullable
    CompletableFuture<SyncGroupResponseData> syncing;

    Member(Profile profile, JoinPoint joined, Loop loop) {
        this.profile = profile;
        this.joined = joined;
        this.heardAt = loop.nowMicros();
        this.checkedAt = heardAt;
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
}
