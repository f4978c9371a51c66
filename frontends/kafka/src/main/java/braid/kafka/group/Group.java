package braid.kafka.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Loop;
import braid.kafka.group.Generation.Beginning;
import braid.kafka.group.Generation.Seat;
import braid.kafka.group.Member.Profile;
import braid.link.Futures;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.KafkaChecks.StampBarrier;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The members of one group, under Kafka's classic protocol: all of them join, one of them assigns the partitions, and
 * each asks for its share.
 *
 * <pre>
 * EMPTY, ASSIGNING or STABLE -> JOINING    a consumer joins, leaves or falls silent, or a topic appears
 * JOINING   -> ASSIGNING                   all have joined again, or the rest are dropped at the deadline
 * JOINING   -> EMPTY                       nobody is left
 * ASSIGNING -> STABLE                      the leader's assignment is stored
 * </pre>
 *
 * <p>Or all its members have leases, and its {@link Reconciler} assigns. It is then only ever EMPTY or STABLE.
 */
final class Group {
    /** Workers that start together share one rebalance. */
    private static final long GATHER_MICROS = 300_000;

    private static final int MAX_MEMBERS = 4096;
    private static final int MAX_OUTSIDERS = 256;
    private static final int MAX_PROTOCOLS = 32;

    /** A larger group could not be stored. */
    static final int MAX_BYTES = 1 << 20;

    enum Phase {
        EMPTY("Empty"),
        JOINING("PreparingRebalance"),
        ASSIGNING("CompletingRebalance"),
        STABLE("Stable");

        final String kafkaName;

        Phase(String kafkaName) {
            this.kafkaName = kafkaName;
        }
    }

    final Reconciler reconciler;

    private final Loop loop;
    private final Function<Generation, CompletableFuture<Void>> store;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final Map<String, Beginning> beginnings = new LinkedHashMap<>();
    private final List<Long> outsiders;
    private DroppedTopics dropped;
    private Phase phase;
    private long phaseBegan;
    private long gatherUntil;
    private int generation;
    private String protocolType;
    private String protocol;
    private String leader;

    Group(Loop loop, Generation last, Function<Generation, CompletableFuture<Void>> store) {
        this.loop = loop;
        this.store = store;
        this.outsiders = new ArrayList<>(last.outsiders());
        this.reconciler = new Reconciler(loop, this);
        this.generation = last.number();
        this.protocolType = last.protocolType();
        this.protocol = last.protocol();
        this.leader = last.leader();
        for (Seat seat : last.seats()) {
            long joinedAt = seat.joinedAtMillis() > 0 ? seat.joinedAtMillis() : loop.wallMicros() / 1000;
            Member member = new Member(
                    seat.profile(),
                    new JoinPoint(joinedAt, seat.lastJoinMillis(), seat.silentShards(), List.of()),
                    loop);
            member.assignment = seat.assignment();
            member.lease = seat.lease();
            member.storedSilence = seat.silentMicros();
            member.heardAt -= seat.silentMicros();
            members.put(member.id(), member);
        }
        last.beginnings().forEach(beginning -> beginnings.put(beginning.topic(), beginning));
        this.dropped = last.dropped();
        this.phase = members.isEmpty() ? Phase.EMPTY : Phase.STABLE;
    }

    Phase phase() {
        return phase;
    }

    /** Returns whether its members use the consumer protocol. An empty group takes members of either. */
    boolean hasLeases() {
        return !members.isEmpty() && members.values().iterator().next().lease != null;
    }

    /** Returns the state by the name that Kafka's tools show. */
    String state() {
        return hasLeases() && !reconciler.isSettled() ? "Reconciling" : phase.kafkaName;
    }

    @Nullable
    Member member(String id) {
        return members.get(id);
    }

    /** Takes in a member that has a lease, perhaps in the place of another. */
    void seat(Member member, @Nullable Member former) {
        if (former != null) {
            members.remove(former.id());
        }
        members.put(member.id(), member);
        protocolType = ConsumerProtocol.PROTOCOL_TYPE;
        protocol = "";
        leader = "";
        enter(Phase.STABLE);
        reconciler.onMembersChanged();
    }

    int generation() {
        return generation;
    }

    int nextGeneration() {
        return ++generation;
    }

    void save() {
        saveThen(() -> {});
    }

    boolean wasDoubted() {
        return beginnings.values().stream().anyMatch(beginning -> beginning.lostFrom() != 0);
    }

    String protocolType() {
        return protocolType;
    }

    String protocol() {
        return protocol;
    }

    Collection<Member> members() {
        return members.values();
    }

    /** Returns the member with an id, if it needs the {@link SkipGuard}. */
    Optional<Member> guarded(String id) {
        return Optional.ofNullable(members.get(id)).filter(member -> member.profile.isGuarded());
    }

    boolean isKafkaJs(String id) {
        Member member = members.get(id);
        return member != null && SkipGuard.isKafkaJs(member.profile.protocols());
    }

    /** Returns the size of what its members have sent. */
    long bytes() {
        return members.values().stream()
                .mapToLong(member -> member.profile.bytes() + member.assignment.length())
                .sum();
    }

    /** A leader starts a rebalance when a topic appears. One that has restarted does not know that it leads. */
    boolean lacksLeader() {
        return phase == Phase.STABLE && !members.containsKey(leader) && !hasLeases();
    }

    /** Returns each topic that a member subscribes to, with the number of its partitions that are assigned. */
    Map<String, Integer> assignedByTopic() {
        Map<String, Integer> assigned = new LinkedHashMap<>();
        for (Member member : members.values()) {
            topicsOf(member.profile).forEach(topic -> assigned.putIfAbsent(topic, 0));
            partitionsOf(member).forEach(partition -> assigned.merge(partition.feed(), 1, Integer::sum));
        }
        return assigned;
    }

    boolean hasOtherMembersThanConsumers() {
        return !members.isEmpty() && !protocolType.equals(ConsumerProtocol.PROTOCOL_TYPE);
    }

    /** Returns the topics that a member holds or subscribes to, under any protocol, since a rebalance may be about to choose one. */
    Set<String> topicsInUse() {
        Set<String> topics = new HashSet<>(assignedByTopic().keySet());
        members.values().stream()
                .flatMap(member -> member.profile.protocols().stream())
                .forEach(each -> topics.addAll(ConsumerMetadata.topicsOf(protocolType, each.metadata())));
        return topics;
    }

    /** Makes the group new to topics that it does not use. Returns the other beginnings, which the caller stores. */
    Collection<Beginning> forget(Collection<String> topics) {
        topics.forEach(beginnings::remove);
        return beginnings.values();
    }

    List<String> begun() {
        return List.copyOf(beginnings.keySet());
    }

    List<Long> givenAt(Collection<KafkaOffset> offsets) {
        return Generation.givenAt(protocolType, beginnings.values(), offsets);
    }

    boolean hasBegun(String topic) {
        return beginnings.containsKey(topic);
    }

    /** Notes topics in which a consumer that is no member has committed. */
    void begin(Collection<String> topics, StampBarrier line) {
        topics.forEach(topic -> beginnings.putIfAbsent(topic, Beginning.of(topic, JoinPoint.of(line), generation)));
        save();
    }

    /** Notes the partitions, by topic, in which a consumer has chosen its own start. Returns all beginnings, which the caller stores. */
    Collection<Beginning> onOwnStarts(Map<String, BitSet> chosen) {
        chosen.forEach((topic, partitions) ->
                beginnings.computeIfPresent(topic, (same, beginning) -> beginning.withOwnStarts(partitions)));
        return beginnings.values();
    }

    /** Notes a consumer that uses the group and is no member. */
    void onOutsider(long outsider) {
        if (!outsiders.contains(outsider)) {
            if (outsiders.size() == MAX_OUTSIDERS) {
                outsiders.remove(0);
            }
            outsiders.add(outsider);
            save();
        }
    }

    /** Keeps nothing of dropped feeds but a trace of their names, which it returns. The caller stores that. */
    DroppedTopics forgetDropped(Set<String> topics) {
        topics.forEach(beginnings::remove);
        dropped = dropped.with(topics);
        return dropped;
    }

    /** Takes in a consumer. Unless it is new, its id must be a member's. */
    CompletableFuture<JoinGroupResponseData> join(
            Profile profile, String type, StampBarrier line, boolean isNew, long arrivedAt) {
        if (isNew && type.equals(ConsumerProtocol.PROTOCOL_TYPE) && mustAwaitOtherProtocol(profile, false)) {
            return completedFuture(Member.joinRefusal(profile.id(), Errors.COORDINATOR_LOAD_IN_PROGRESS));
        }
        Member member =
                isNew && profile.instance() != null ? withInstance(profile.instance()) : members.get(profile.id());
        Errors error = isNew ? Errors.NONE : identify(profile.id(), profile.instance());
        if (isNew && member != null && member.arrivedAt > arrivedAt) {
            error = Errors.FENCED_INSTANCE_ID; // Its successor's join has overtaken it.
        }
        if (error == Errors.NONE && !hasRoomFor(profile, member)) {
            error = Errors.GROUP_MAX_SIZE_REACHED;
        }
        if (error == Errors.NONE && !fitsIn(profile, type, member)) {
            error = Errors.INCONSISTENT_GROUP_PROTOCOL;
        }
        if (error != Errors.NONE) {
            return completedFuture(Member.joinRefusal(profile.id(), error));
        }

        boolean restarted = member != null && !member.id().equals(profile.id());
        boolean sameTopics = member != null && topicsOf(member.profile).equals(topicsOf(profile));
        boolean owedARebalance = member != null && wasGivingUpPartitions(member);
        Member joiner = new Member(
                profile,
                isNew ? JoinPoint.of(line) : requireNonNull(member).joined.joinedAgainAt(line),
                loop);
        joiner.arrivedAt = isNew ? arrivedAt : requireNonNull(member).arrivedAt;
        if (member != null) {
            joiner.assignment = member.assignment;
            members.remove(member.id());
            member.refuse(restarted ? Errors.FENCED_INSTANCE_ID : Errors.REBALANCE_IN_PROGRESS);
        }
        members.put(profile.id(), joiner);
        protocolType = type;
        CompletableFuture<JoinGroupResponseData> answer = new CompletableFuture<>();
        joiner.joining = answer;
        if (restarted
                && sameTopics
                && !owedARebalance
                && phase == Phase.STABLE
                && profile.metadataFor(protocol).isPresent()) {
            partitionsOf(joiner)
                    .forEach(partition ->
                            beginnings.computeIfPresent(partition.feed(), (topic, first) -> first.ended()));
            // The answer names the leader by its old id, so even a restarted leader only asks for its share.
            saveThen(() -> joiner.answerJoin(joined(joiner)));
        } else {
            rebalance();
        }
        return answer;
    }

    /**
     * Static members do not leave when they stop. So if only such are left of the other protocol, this drops those that have stepped away
     * and the joiner's classic predecessor, and returns whether others remain, which may have stopped too.
     */
    boolean mustAwaitOtherProtocol(Profile joiner, boolean wantsLease) {
        if (members.isEmpty()
                || hasLeases() == wantsLease
                || hasOtherMembersThanConsumers()
                || members.values().stream().anyMatch(member -> member.profile.instance() == null)) {
            return false;
        }
        List<Member> gone = members.values().stream()
                .filter(member -> member.lease != null
                        ? member.lease.epoch() == Lease.AWAY
                        : Objects.equals(member.profile.instance(), joiner.instance()))
                .toList();
        if (!gone.isEmpty()) {
            expel(gone);
        }
        return phase != Phase.EMPTY;
    }

    CompletableFuture<SyncGroupResponseData> sync(
            String id, @Nullable String instance, int ofGeneration, Map<String, Bytes> assignments) {
        Errors error = heartbeat(id, instance, ofGeneration);
        Member member = members.get(id);
        if (error != Errors.NONE || member == null) {
            return completedFuture(Member.syncRefusal(error));
        }
        if (phase == Phase.STABLE) {
            return completedFuture(synced(member));
        }
        member.refuse(Errors.REBALANCE_IN_PROGRESS);
        CompletableFuture<SyncGroupResponseData> answer = new CompletableFuture<>();
        member.syncing = answer;
        if (id.equals(leader)) {
            members.values().forEach(each -> assign(each, assignments.getOrDefault(each.id(), Bytes.EMPTY)));
            noteLeftTopics();
            saveThen(() -> {
                phase = Phase.STABLE;
                for (Member each : List.copyOf(members.values())) {
                    each.heardAt = loop.nowMicros();
                    each.answerSync(synced(each));
                }
            });
        }
        return answer;
    }

    Errors heartbeat(String id, @Nullable String instance, int ofGeneration) {
        Errors error = hear(id, instance, ofGeneration);
        return error == Errors.NONE && phase == Phase.JOINING ? Errors.REBALANCE_IN_PROGRESS : error;
    }

    /** A consumer commits just before it joins again, and one that is no member may commit to an empty group. */
    Errors mayCommit(String id, @Nullable String instance, int ofGeneration, List<KafkaOffset> offsets) {
        if (ofGeneration < 0 && phase == Phase.EMPTY) {
            return Errors.NONE;
        }
        Errors error = hear(id, instance, ofGeneration);
        Member member = members.get(id);
        if (error == Errors.STALE_MEMBER_EPOCH && member != null && member.hasKeptSince(ofGeneration, offsets)) {
            return Errors.NONE;
        }
        return error == Errors.NONE && phase == Phase.ASSIGNING ? Errors.REBALANCE_IN_PROGRESS : error;
    }

    Errors leave(String id, @Nullable String instance) {
        Member member = id.isEmpty() && instance != null ? withInstance(instance) : members.get(id);
        Errors error = identify(member == null ? id : member.id(), instance);
        if (error == Errors.NONE && member != null) {
            expel(List.of(member));
        }
        return error;
    }

    /** Drops the consumers that are silent, or have held up a rebalance for too long. */
    void sweep() {
        long now = loop.nowMicros();
        int patience = members.values().stream()
                .mapToInt(member -> member.profile.rebalanceMillis())
                .max()
                .orElse(0);
        boolean overdue = phase != Phase.STABLE && now - phaseBegan > patience * 1000L;
        List<Member> gone = members.values().stream()
                .filter(member -> member.hasTimedOut(now)
                        || member.isLateToRevoke(now)
                        || (overdue && member.joining == null && member.syncing == null))
                .toList();
        if (!gone.isEmpty()) {
            expel(gone);
        } else if (!members.values().stream()
                .filter(member -> member.noteSilence(now))
                .toList()
                .isEmpty()) {
            save();
        }
    }

    void close(Errors why) {
        List.copyOf(members.values()).forEach(member -> member.refuse(why));
    }

    private Errors hear(String id, @Nullable String instance, int ofGeneration) {
        Errors error = identify(id, instance);
        Member member = members.get(id);
        if (error != Errors.NONE || member == null) {
            return error;
        }
        member.heardAt = loop.nowMicros();
        if (member.lease != null) {
            return member.lease.isCurrent(ofGeneration) ? Errors.NONE : Errors.STALE_MEMBER_EPOCH;
        }
        return ofGeneration == generation ? Errors.NONE : Errors.ILLEGAL_GENERATION;
    }

    Errors identify(String id, @Nullable String instance) {
        Member holder = instance == null ? null : withInstance(instance);
        // librdkafka commits without an id once its own session has timed out.
        boolean wasAdmitted = !id.isEmpty() && !Member.isOffered(id);
        if (holder != null && wasAdmitted && !holder.id().equals(id) && !holder.isOlderThan(id)) {
            return Errors.FENCED_INSTANCE_ID;
        }
        return members.containsKey(id) ? Errors.NONE : Errors.UNKNOWN_MEMBER_ID;
    }

    @Nullable
    Member withInstance(String instance) {
        return members.values().stream()
                .filter(member -> instance.equals(member.profile.instance()))
                .findAny()
                .orElse(null);
    }

    boolean hasRoomFor(Profile profile, @Nullable Member replaced) {
        return (replaced != null || members.size() < MAX_MEMBERS)
                && profile.protocols().size() <= MAX_PROTOCOLS
                && bytes() - (replaced == null ? 0 : replaced.profile.bytes()) + profile.bytes() <= MAX_BYTES;
    }

    /** Returns whether a consumer knows a protocol that all the others know. */
    private boolean fitsIn(Profile profile, String type, @Nullable Member replaced) {
        List<Member> others =
                members.values().stream().filter(member -> member != replaced).toList();
        return !type.isEmpty()
                && !hasLeases()
                && (others.isEmpty() || type.equals(protocolType))
                && commonProtocol(profile, others) != null;
    }

    private static @Nullable String commonProtocol(Profile preferring, Collection<Member> with) {
        return preferring.protocols().stream()
                .map(Member.Protocol::name)
                .filter(name -> with.stream()
                        .allMatch(member -> member.profile.metadataFor(name).isPresent()))
                .findFirst()
                .orElse(null);
    }

    private Set<String> topicsOf(Profile profile) {
        return new TreeSet<>(ConsumerMetadata.topicsOf(
                protocolType, profile.metadataFor(protocol).orElse(Bytes.EMPTY)));
    }

    /** In a cooperative rebalance nobody gets those until this member has joined again. */
    private boolean wasGivingUpPartitions(Member member) {
        return !Set.copyOf(partitionsOf(member))
                .containsAll(ConsumerMetadata.ownedPartitionsOf(
                        protocolType, member.profile.metadataFor(protocol).orElse(Bytes.EMPTY)));
    }

    List<KafkaPartition> partitionsOf(Member member) {
        return ConsumerMetadata.partitionsOf(protocolType, member.assignment);
    }

    /** Gives a member another lease, and stores the group. */
    void lease(Member member, Lease lease) {
        member.lease = lease;
        member.hasNews = true;
        assign(member, lease.held().encode());
        noteLeftTopics();
        save();
    }

    private void noteLeftTopics() {
        Set<String> topics = assignedByTopic().keySet();
        beginnings.replaceAll((topic, beginning) -> beginning.left(!topics.contains(topic)));
    }

    private void assign(Member member, Bytes assignment) {
        member.assignment = assignment;
        for (KafkaPartition partition : partitionsOf(member)) {
            beginnings.computeIfAbsent(partition.feed(), topic -> Beginning.of(topic, member.joined, generation));
        }
    }

    private void expel(List<Member> gone) {
        boolean hadLeases = hasLeases();
        for (Member member : gone) {
            members.remove(member.id());
            member.refuse(Errors.UNKNOWN_MEMBER_ID);
        }
        if (hadLeases) {
            generation++;
            enter(members.isEmpty() ? Phase.EMPTY : Phase.STABLE);
            reconciler.onMembersChanged();
            save();
        } else {
            rebalance();
        }
    }

    /** Makes every member join again. */
    void rebalance() {
        if (hasLeases()) {
            expel(List.copyOf(members.values()));
            return;
        }
        if (phase == Phase.EMPTY) {
            gatherUntil = loop.nowMicros() + GATHER_MICROS;
            loop.schedule(GATHER_MICROS, this::finishJoining);
        }
        if (phase != Phase.JOINING) {
            enter(Phase.JOINING);
            List.copyOf(members.values())
                    .forEach(member -> member.answerSync(Member.syncRefusal(Errors.REBALANCE_IN_PROGRESS)));
        }
        finishJoining();
    }

    private void finishJoining() {
        if (phase != Phase.JOINING
                || loop.nowMicros() < gatherUntil
                || members.values().stream().anyMatch(member -> member.joining == null)) {
            return;
        }
        generation++;
        if (members.isEmpty()) {
            enter(Phase.EMPTY);
            save();
            return;
        }
        enter(Phase.ASSIGNING);
        Member chosen = members.getOrDefault(leader, members.values().iterator().next());
        leader = chosen.id();
        protocol = String.valueOf(commonProtocol(chosen.profile, members.values()));
        for (Member member : List.copyOf(members.values())) {
            member.heardAt = loop.nowMicros();
            member.answerJoin(joined(member));
        }
    }

    private void enter(Phase next) {
        phase = next;
        phaseBegan = loop.nowMicros();
    }

    /** Stores the generation, and goes on unless a rebalance has begun meanwhile. A failure closes the group. */
    private void saveThen(Runnable next) {
        int saved = generation;
        List<Seat> seats = members.values().stream().map(Seat::of).toList();
        Futures.whenDone(
                loop,
                store.apply(new Generation(
                        generation,
                        protocolType,
                        protocol,
                        leader,
                        seats,
                        List.copyOf(beginnings.values()),
                        dropped.bits(),
                        List.copyOf(outsiders))),
                done -> {
                    if (generation == saved && phase != Phase.JOINING) {
                        next.run();
                    }
                },
                closing -> {});
    }

    private JoinGroupResponseData joined(Member member) {
        JoinGroupResponseData answer = new JoinGroupResponseData()
                .setGenerationId(generation)
                .setProtocolType(protocolType)
                .setProtocolName(protocol)
                .setLeader(leader)
                .setMemberId(member.id());
        for (Member each : member.id().equals(leader) ? members.values() : List.<Member>of()) {
            answer.members()
                    .add(new JoinGroupResponseMember()
                            .setMemberId(each.id())
                            .setGroupInstanceId(each.profile.instance())
                            .setMetadata(each.profile
                                    .metadataFor(protocol)
                                    .orElseThrow()
                                    .copy()));
        }
        return answer;
    }

    private SyncGroupResponseData synced(Member member) {
        return new SyncGroupResponseData()
                .setProtocolType(protocolType)
                .setProtocolName(protocol)
                .setAssignment(member.assignment.copy());
    }
}
