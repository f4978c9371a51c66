package braid.group;

import static java.util.Objects.requireNonNull;

import braid.model.BraidException;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.Synced;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator knows of its members' liveness, and the request that each keeps open. Time is counted in ticks, so
 * a paused coordinator blames nobody.
 */
final class Sessions {
    static final int TICK_MILLIS = 500;

    private static final int MAX_PARKED_TICKS = 5;

    /** A request that is answered when there is news. */
    private record Parked(Sync sync, CompletableFuture<Synced> reply) {}

    private final Map<Long, Session> byMember = new LinkedHashMap<>();
    private final LongFunction<Synced> replyTo;
    private long requests;

    Sessions(LongFunction<Synced> replyTo) {
        this.replyTo = replyTo;
    }

    boolean isEmpty() {
        return byMember.isEmpty();
    }

    boolean has(long member) {
        return byMember.containsKey(member);
    }

    /** Returns whether this is a member whose cursors {@link Losses} has not checked in this session. */
    boolean isUnchecked(long member) {
        Session session = byMember.get(member);
        return session != null && !session.checked;
    }

    void onChecked(long member) {
        Session session = byMember.get(member);
        if (session != null) {
            session.checked = true;
        }
    }

    /** Starts a session for each new member, and ends those of the members that have gone. */
    void match(@Nullable GroupRecord group, Supplier<BraidException> expelled) {
        for (long member : List.copyOf(byMember.keySet())) {
            if (group == null || group.member(member) == null) {
                requireNonNull(byMember.remove(member)).refuse(expelled.get());
            }
        }
        if (group != null) {
            group.members().forEach(member -> byMember.putIfAbsent(member.id(), new Session(member.sessionMillis())));
        }
    }

    /** Notes a member's request, which ends the one that it had open. */
    void onHeard(long member) {
        Session session = requireNonNull(byMember.get(member));
        session.silentTicks = 0;
        session.lastRequest = ++requests;
        session.answer();
    }

    /**
     * Stops a member's clocks while its cursors are checked for a loss. It is not silent, and a successor would apply newer changes on top
     * of any lost ones that it has processed.
     */
    CompletableFuture<Void> keepWhile(long member, CompletableFuture<Void> check) {
        Session session = byMember.get(member);
        if (session == null || (check.isDone() && !check.isCompletedExceptionally())) {
            return check;
        }
        session.checks++;
        return check.whenComplete((sound, failure) -> {
            session.checks--;
            session.silentTicks = 0;
        });
    }

    /** Returns whether a stream is with a member that may have died before this one came, and so may yet fall to it. */
    boolean mayInherit(GroupRecord group, long member) {
        Session own = byMember.get(member);
        Member joined = group.member(member);
        long since = own == null ? requests : own.requestsBefore; // A join is answered before its session begins.
        return joined != null
                && joined.choice().isAutomatic()
                && group.seats().stream()
                        .flatMap(seat -> Stream.of(seat.holder(), seat.heir()))
                        .map(byMember::get)
                        .anyMatch(other -> other != null && other != own && other.lastRequest <= since);
    }

    CompletableFuture<Synced> park(Sync sync) {
        Parked parked = new Parked(sync, new CompletableFuture<>());
        requireNonNull(byMember.get(sync.member())).parked = parked;
        return parked.reply;
    }

    void answerParked(Predicate<Sync> isDue) {
        for (Session session : byMember.values()) {
            if (session.parked != null && isDue.test(session.parked.sync)) {
                session.answer();
            }
        }
    }

    void refuseParked(BraidException why) {
        byMember.values().forEach(session -> session.refuse(why));
    }

    /** Counts a tick. An answer makes a worker ask again, so answering the quiet ones is the heartbeat. */
    void tick() {
        byMember.forEach((member, session) -> {
            if (session.checks > 0) {
                return;
            }
            if (++session.silentTicks >= Math.min(MAX_PARKED_TICKS, session.allowedTicks / 4)) {
                session.answer();
            }
        });
    }

    /** Returns whether a member has been silent for too long. */
    boolean isAnyOverdue() {
        return byMember.values().stream().anyMatch(Session::isExpired);
    }

    List<Long> expiredIn(GroupRecord group) {
        return byMember.entrySet().stream()
                .filter(each -> each.getValue().isExpired() && group.member(each.getKey()) != null)
                .map(Map.Entry::getKey)
                .toList();
    }

    private final class Session {
        final int allowedTicks;
        final long requestsBefore = requests;
        long lastRequest;
        int silentTicks;
        int checks;
        boolean checked;

        @Nullable
        Parked parked;

        Session(int sessionMillis) {
            // The first tick may come at once, and the worker counts on having the whole time.
            allowedTicks = (sessionMillis + TICK_MILLIS - 1) / TICK_MILLIS + 1;
        }

        boolean isExpired() {
            return silentTicks >= allowedTicks;
        }

        void answer() {
            Parked open = parked;
            parked = null;
            if (open != null) {
                open.reply.complete(replyTo.apply(open.sync.member()));
            }
        }

        void refuse(BraidException why) {
            Parked open = parked;
            parked = null;
            if (open != null) {
                open.reply.completeExceptionally(why);
            }
        }
    }
}
