package braid.kafka.group;

/**
 * What a member of the consumer protocol has been given. It is stored before the member hears of it.
 *
 * @param epoch rises when the member is given partitions, or has given some up; {@link #AWAY} while a static member restarts
 * @param oldestEpoch the member has lost no partition since this epoch, so a request that has any since is not stale
 * @param revoking the partitions that it has been told to give up, and that nobody else may have yet
 */
record Lease(
        Subscription subscription,
        int epoch,
        int previousEpoch,
        int oldestEpoch,
        Assignment assigned,
        Assignment revoking) {
    static final int AWAY = -2;

    static Lease begin(Subscription subscription, int epoch, Assignment assigned) {
        return new Lease(subscription, epoch, epoch, epoch, assigned, Assignment.NONE);
    }

    Assignment held() {
        return revoking.isEmpty() ? assigned : assigned.and(revoking);
    }

    boolean isCurrent(int claimed) {
        return claimed >= oldestEpoch && claimed <= epoch;
    }

    Lease with(Subscription other) {
        return new Lease(other, epoch, previousEpoch, oldestEpoch, assigned, revoking);
    }

    Lease away() {
        return begin(subscription, AWAY, assigned);
    }

    Lease revoke(Assignment some) {
        return new Lease(subscription, epoch, previousEpoch, oldestEpoch, assigned.without(some), some);
    }

    Lease afterRevoking(int known, int next) {
        return new Lease(subscription, next, known, next, assigned, Assignment.NONE);
    }

    /** The previous epoch is the one that the member knows, should it miss this answer. */
    Lease grant(Assignment more, int known, int next) {
        return new Lease(subscription, next, known, oldestEpoch, assigned.and(more), revoking);
    }
}
