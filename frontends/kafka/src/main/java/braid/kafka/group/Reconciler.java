package braid.kafka.group;

import braid.host.Loop;
import braid.kafka.group.Member.Profile;
import braid.protocol.KafkaChecks.StampBarrier;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/**
 * Runs a {@link Group} under Kafka's consumer protocol, in which the coordinator assigns. Each member is brought to its target
 * by its own heartbeats: it first gives up what is no longer its own, and then gains what nobody else holds. No other member waits.
 *
 * <p>Only the {@linkplain Lease leases} are stored. The next coordinator works the targets out from them.
 */
final class Reconciler {
    private final Loop loop;
    private final Group group;

    /** By member id. */
    private Map<String, Assignment> targets = Map.of();

    private boolean isOutdated = true;

    Reconciler(Loop loop, Group group) {
        this.loop = loop;
        this.group = group;
    }

    void onMembersChanged() {
        isOutdated = true;
    }

    String assignor() {
        return Assignor.chosenBy(group.members().stream().map(Member::lease).toList());
    }

    boolean isSettled() {
        return group.members().stream().allMatch(this::isSettled);
    }

    boolean isSettled(Member member) {
        return member.lease().revoking().isEmpty() && member.lease().assigned().equals(targetOf(member));
    }

    Assignment targetOf(Member member) {
        if (isOutdated) {
            isOutdated = false;
            List<Member> members = group.members().stream()
                    .sorted(Comparator.comparing(
                            each -> Objects.requireNonNullElse(each.profile.instance(), each.id())))
                    .toList();
            List<Assignment> next = Assignor.assign(
                    members.stream().map(Member::lease).toList(),
                    members.stream()
                            .map(each ->
                                    targets.getOrDefault(each.id(), each.lease().assigned()))
                            .toList());
            targets = IntStream.range(0, members.size())
                    .boxed()
                    .collect(Collectors.toMap(place -> members.get(place).id(), next::get));
        }
        return targets.getOrDefault(member.id(), Assignment.NONE);
    }

    /** Takes in a consumer that has no partitions. It gets those that it had under its id, or as a static member. */
    Errors join(Profile profile, Subscription subscription, StampBarrier line) {
        Member former = group.member(profile.id());
        Member holder = profile.instance() == null ? null : group.withInstance(profile.instance());
        if (holder != null && holder != former) {
            if (holder.lease().epoch() != Lease.AWAY || former != null) {
                return Errors.UNRELEASED_INSTANCE_ID;
            }
            former = holder;
        }
        if (!group.hasRoomFor(profile, former)) {
            return Errors.GROUP_MAX_SIZE_REACHED;
        }
        JoinPoint joined = former != null && former.id().equals(profile.id())
                ? former.joined.joinedAgainAt(line)
                : JoinPoint.of(line);
        Member member = new Member(profile, joined, loop);
        Lease lease = Lease.begin(
                subscription,
                group.nextGeneration(),
                former == null ? Assignment.NONE : former.lease().assigned());
        member.lease = lease;
        group.seat(member, former);
        Assignment surplus = lease.assigned().without(targetOf(member));
        group.lease(
                member,
                Lease.begin(subscription, lease.epoch(), lease.assigned().without(surplus)));
        return Errors.NONE;
    }

    /** A member that missed an answer still has the epoch before it. */
    Errors hear(Member member, int epoch) {
        Lease lease = member.lease();
        if (!lease.isCurrent(epoch) && epoch != lease.previousEpoch()) {
            return Errors.FENCED_MEMBER_EPOCH;
        }
        member.heardAt = loop.nowMicros();
        return Errors.NONE;
    }

    /** A static member's partitions wait for it until its session ends. */
    void stepAway(Member member) {
        group.lease(member, member.lease().away());
    }

    void subscribe(Member member, Profile profile, Subscription subscription) {
        member.profile = profile;
        isOutdated = true;
        group.lease(member, member.lease().with(subscription));
    }

    /** Takes note of what a member has given up, and has it give up what is no longer its target. */
    void revoke(Member member, int knownEpoch, Predicate<Assignment.Item> mayStillOwn) {
        noteGivenUp(member, knownEpoch, mayStillOwn);
        if (!member.lease().revoking().isEmpty()) {
            return;
        }
        Assignment surplus =
                isSettled(member) ? Assignment.NONE : member.lease().assigned().without(targetOf(member));
        if (!surplus.isEmpty()) {
            member.revokingSince = loop.nowMicros();
            group.lease(member, member.lease().revoke(surplus));
            // A member that never heard of these has nothing to change, and would not list its partitions again.
            noteGivenUp(member, knownEpoch, mayStillOwn);
        }
    }

    private void noteGivenUp(Member member, int knownEpoch, Predicate<Assignment.Item> mayStillOwn) {
        Assignment asked = member.lease().revoking();
        if (!asked.isEmpty() && asked.items().noneMatch(mayStillOwn)) {
            member.beforeRevoking = member.lease();
            group.lease(member, member.lease().afterRevoking(knownEpoch, group.nextGeneration()));
        }
    }

    /** Returns the part of a member's target that it can be given now. */
    Assignment dueTo(Member member) {
        if (isSettled(member) || !member.lease().revoking().isEmpty()) {
            return Assignment.NONE;
        }
        Set<Assignment.Item> free = targetOf(member).items().collect(Collectors.toCollection(HashSet::new));
        group.members().forEach(holder -> holder.lease().held().items().forEach(free::remove));
        return Assignment.of(free.stream());
    }

    /** Whoever gains a partition starts from its commit, as after a classic join. So this needs a line too. */
    void grant(Member member, int knownEpoch, StampBarrier line) {
        Assignment due = dueTo(member);
        if (!due.isEmpty()) {
            member.joined = knownEpoch == 0 ? member.joined : member.joined.joinedAgainAt(line);
            group.lease(member, member.lease().grant(due, knownEpoch, group.nextGeneration()));
        }
    }
}
