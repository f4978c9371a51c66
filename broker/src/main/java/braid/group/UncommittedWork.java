package braid.group;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.model.Feed;
import braid.protocol.GroupProtocol.Member;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a group stores about changes that its workers may have processed beyond the checkpoints. If a recovery loses such a change, a
 * running worker finds out by its own cursor. One that has crashed or was fenced has no cursor any more, so the group must remember.
 *
 * @param members for each member, the last recovery that is known to have taken nothing from it, or of which it has been told
 */
record UncommittedWork(List<Checked> members, @Nullable Abandoned abandoned) {
    static final UncommittedWork NONE = new UncommittedWork(List.of(), null);
    static final long UNBOUNDED = Long.MAX_VALUE;

    /** Recoveries are named by {@link Catalog#checksumOfRecovery}. */
    record Checked(long member, int lastRecovery) {}

    /**
     * All the work that workers have left behind.
     *
     * @param lastRecovery the recoveries up to this one took none of it
     * @param through none of it is above this stamp, which all the feed's shards have closed; {@link #UNBOUNDED} until they have
     * @param leaseMillis how long a worker may go on reading a stream that was taken from it
     * @param times how often work was abandoned. A bound counts only if it was asked for after the last time.
     */
    record Abandoned(int lastRecovery, long through, int leaseMillis, long times) {}

    /** Notes that a member has lost streams without saying how far it had come. */
    UncommittedWork abandonedBy(long member, int leaseMillis, @Nullable Feed feed, Catalog catalog) {
        if (lostIn(feed, catalog) != null) {
            return this;
        }
        int lastRecovery = members.stream()
                .filter(each -> each.member == member)
                .map(Checked::lastRecovery)
                .findAny()
                .orElseGet(() -> lastRecoveryIn(catalog));
        return new UncommittedWork(
                members,
                abandoned == null
                        ? new Abandoned(lastRecovery, UNBOUNDED, leaseMillis, 1)
                        : new Abandoned(
                                lastRecovery,
                                UNBOUNDED,
                                Math.max(leaseMillis, abandoned.leaseMillis),
                                abandoned.times + 1));
    }

    /** Forgets the members that have gone. */
    UncommittedWork ofOnly(List<Member> present) {
        Set<Long> ids = present.stream().map(Member::id).collect(Collectors.toSet());
        return new UncommittedWork(
                members.stream().filter(each -> ids.contains(each.member)).toList(), abandoned);
    }

    UncommittedWork boundedBy(long stamp, Abandoned askedFor) {
        return askedFor.equals(abandoned)
                ? new UncommittedWork(members, new Abandoned(askedFor.lastRecovery, stamp, 0, askedFor.times))
                : this;
    }

    /** Returns the first restore or forced recovery that may have lost some of the abandoned work. */
    @Nullable
    Recovery lostIn(@Nullable Feed feed, Catalog catalog) {
        Abandoned work = abandoned;
        if (work == null || feed == null || work.lastRecovery == lastRecoveryIn(catalog)) {
            return null;
        }
        BitSet shards = new BitSet();
        feed.markShards(feed.layout(), stream -> shards);
        return catalog.recoveries().stream()
                .skip(Math.max(0, catalog.recoveriesThrough(work.lastRecovery)))
                .filter(recovery -> shards.stream()
                        .anyMatch(shard -> recovery.concerns(shard) && recovery.keptIn(shard) < work.through))
                .findFirst()
                .orElse(null);
    }

    static int lastRecoveryIn(Catalog catalog) {
        return catalog.checksumOfRecovery(catalog.recoveries().size());
    }
}
