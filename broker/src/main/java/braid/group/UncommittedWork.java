package braid.group;

import braid.catalog.Catalog;
import braid.protocol.GroupProtocol.Member;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a group stores about changes that its workers may have processed beyond the checkpoints. If a recovery loses such a change, a
 * running worker finds out by its own cursor. One that has crashed or was fenced has no cursor any more, so the group must remember.
 *
 * @param members for each member, the last recovery that is known to have taken nothing from it, or of which it has been told
 * @param clearedThrough the last recovery that came before the group was made, or before an operator let it go on
 * @param hasOtherReaders whether a consumer that is no member has used the checkpoints. Nobody knows when such a one crashes.
 */
record UncommittedWork(
        List<Checked> members, @Nullable Abandoned abandoned, int clearedThrough, boolean hasOtherReaders) {
    static final UncommittedWork NONE = new UncommittedWork(List.of(), null, 0, false);
    static final long UNBOUNDED = Long.MAX_VALUE;

    /** Recoveries are named by {@link Catalog#checksumOfRecovery}. */
    record Checked(long member, int lastRecovery) {}

    /**
     * All the work that workers have left behind.
     *
     * @param lastRecovery the recoveries up to this one took none of it
     * @param through none of it is above this stamp, which all the feed's shards have closed; {@link #UNBOUNDED} until they have
     * @param leaseMillis how long a worker may go on reading a stream that release 0.7.0 or earlier has taken from it
     * @param times how often work was abandoned. A bound counts only if it was asked for after the last time.
     */
    record Abandoned(int lastRecovery, long through, int leaseMillis, long times) {}

    /** Notes that a member has lost streams without saying how far it had come. */
    UncommittedWork abandonedBy(long member, Catalog catalog) {
        int lastRecovery = members.stream()
                .filter(each -> each.member == member)
                .map(Checked::lastRecovery)
                .findAny()
                .orElseGet(() -> lastRecoveryIn(catalog));
        return with(
                members,
                abandoned == null
                        ? new Abandoned(lastRecovery, UNBOUNDED, 0, 1)
                        : new Abandoned(lastRecovery, UNBOUNDED, abandoned.leaseMillis, abandoned.times + 1));
    }

    /** Forgets the members that have gone. */
    UncommittedWork ofOnly(List<Member> present) {
        Set<Long> ids = present.stream().map(Member::id).collect(Collectors.toSet());
        return with(members.stream().filter(each -> ids.contains(each.member)).toList(), abandoned);
    }

    UncommittedWork boundedBy(long stamp, Abandoned askedFor) {
        return askedFor.equals(abandoned)
                ? with(members, new Abandoned(askedFor.lastRecovery, stamp, 0, askedFor.times))
                : this;
    }

    UncommittedWork with(List<Checked> checked, @Nullable Abandoned left) {
        return new UncommittedWork(checked, left, clearedThrough, hasOtherReaders);
    }

    UncommittedWork withOtherReaders() {
        return new UncommittedWork(members, abandoned, clearedThrough, true);
    }

    UncommittedWork clearedOf(int lastRecovery) {
        return new UncommittedWork(members, abandoned, lastRecovery, hasOtherReaders);
    }

    /** The work of a stopped group's workers stays abandoned, since a shard that is still down may yet lose some more of it. */
    UncommittedWork resumedAfter(int lastRecovery, boolean hadWorkers) {
        long times = abandoned == null ? 1 : abandoned.times + 1;
        return with(List.of(), hadWorkers ? new Abandoned(lastRecovery, UNBOUNDED, 0, times) : null)
                .clearedOf(lastRecovery);
    }

    static int lastRecoveryIn(Catalog catalog) {
        return catalog.checksumOfRecovery(catalog.recoveries().size());
    }
}
