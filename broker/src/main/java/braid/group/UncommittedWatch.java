package braid.group;

import braid.catalog.Catalog;
import braid.group.UncommittedWork.Abandoned;
import braid.group.UncommittedWork.Checked;
import braid.host.Loop;
import braid.link.Futures;
import braid.protocol.GroupProtocol.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Keeps one group's {@link UncommittedWork} up to date, for the {@link StopRule}. */
final class UncommittedWatch {
    private final Loop loop;
    private final Catalog catalog;
    private final FeedEnds ends;
    private final StopRule stops;

    /** How many recoveries there had been when each member was last heard. */
    private final Map<Long, Integer> heardAfter = new HashMap<>();

    private @Nullable Abandoned unbounded;
    private int ticksUnbounded;
    private boolean bounding;

    UncommittedWatch(Loop loop, Catalog catalog, FeedEnds ends, StopRule stops) {
        this.stops = stops;
        this.loop = loop;
        this.catalog = catalog;
        this.ends = ends;
    }

    void onHeard(long member) {
        heardAfter.put(member, catalog.recoveries().size());
    }

    void onStored(@Nullable GroupRecord group, Sessions sessions) {
        heardAfter.keySet().removeIf(member -> !sessions.has(member));
        Abandoned work = group == null ? null : group.uncommitted().abandoned();
        if (work == null || work.through() != UncommittedWork.UNBOUNDED) {
            unbounded = null;
        } else if (!work.equals(unbounded)) {
            unbounded = work;
            ticksUnbounded = 0;
        }
    }

    /** Returns whether the coordinator is still needed, to find where abandoned work ends. */
    boolean isBusy() {
        return unbounded != null;
    }

    /** Once no worker can add to the abandoned work, the feed's present end bounds it. That takes all the feed's shards. */
    void tick(GroupRegister register) {
        Abandoned work = unbounded;
        if (work == null || (long) ticksUnbounded++ * Sessions.TICK_MILLIS < work.leaseMillis() || bounding) {
            return;
        }
        bounding = true;
        var bounded = ends.of(register.feed())
                .thenCompose(end -> register.edit(group -> group == null || group.kind() != Kind.CHECKPOINTS
                        ? group
                        : group.with(group.uncommitted().boundedBy(end, work))));
        Futures.whenDone(loop, bounded, written -> bounding = false, down -> bounding = false);
    }

    /** Lists new members, and counts those as checked whose streams have all been read since the last recovery. */
    GroupRecord withMembersChecked(GroupRecord group, Reports reports) {
        int recoveries = catalog.recoveries().size();
        Set<Long> behind = recoveries == 0 ? Set.of() : reports.holdersNotReadAfter(recoveries, group);
        return withChecked(
                group, member -> heardAfter.getOrDefault(member, -1) == recoveries && !behind.contains(member));
    }

    /** Notes that a member has had {@code CURSOR_UNSAFE} for the recoveries so far. */
    GroupRecord withTold(GroupRecord group, long told) {
        return withChecked(group, member -> member == told);
    }

    GroupRecord abandonedBy(GroupRecord group, long member) {
        return group.kind() != Kind.CHECKPOINTS || stops.isStopped(group)
                ? group
                : group.with(group.uncommitted().abandonedBy(member, catalog));
    }

    private GroupRecord withChecked(GroupRecord group, LongPredicate isChecked) {
        if (group.kind() != Kind.CHECKPOINTS) {
            return group;
        }
        int last = UncommittedWork.lastRecoveryIn(catalog);
        UncommittedWork work = group.uncommitted();
        Map<Long, Integer> before = new HashMap<>();
        work.members().forEach(each -> before.put(each.member(), each.lastRecovery()));
        List<Checked> members = group.members().stream()
                .map(each ->
                        new Checked(each.id(), isChecked.test(each.id()) ? last : before.getOrDefault(each.id(), last)))
                .toList();
        return group.with(work.with(members, work.abandoned()));
    }
}
