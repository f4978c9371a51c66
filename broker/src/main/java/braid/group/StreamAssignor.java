package braid.group;

import static braid.group.GroupRecord.NOBODY;

import braid.group.GroupRecord.Seat;
import braid.model.Feed;
import braid.protocol.GroupProtocol.Choice;
import braid.protocol.GroupProtocol.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which member should have which stream. A chosen stream goes to the last member that chose it. The others are
 * spread evenly over the automatic members, moving as few as possible. Streams that have no partition, or are retired, count toward no share.
 */
final class StreamAssignor {
    private @Nullable Feed known;
    private BitSet withPartitions = new BitSet();

    /** Returns the group with a seat for each of the feed's streams, the heirs named, and the free seats granted. */
    @SuppressWarnings("ReferenceEquality") // This runs for every write to the group.
    GroupRecord apply(GroupRecord group, Feed feed, long epoch) {
        if (feed != known) {
            known = feed;
            withPartitions = feed.streamsWithPartitions();
        }
        List<Seat> seats = group.seatsFor(feed);
        long[] heirs = heirs(
                group.members(), seats.stream().mapToLong(Seat::heir).toArray(), feed.streams(), withPartitions::get);
        for (int stream = 0; stream < heirs.length; stream++) {
            seats.set(stream, seats.get(stream).leftTo(heirs[stream], epoch));
        }
        return group.withSeats(seats);
    }

    /** Returns each stream's heir, given those so far. Streams from {@code active} on are retired. */
    static long[] heirs(List<Member> members, long[] before, int active, IntPredicate hasPartitions) {
        long[] heirs = new long[before.length];
        List<Integer> live = new ArrayList<>();
        List<Integer> empty = new ArrayList<>();
        List<Integer> retired = new ArrayList<>();
        for (Member member : members) {
            chosenBy(member.choice(), heirs.length).forEach(stream -> heirs[stream] = member.id());
        }
        for (int stream = 0; stream < heirs.length; stream++) {
            if (heirs[stream] == NOBODY) {
                (stream >= active ? retired : hasPartitions.test(stream) ? live : empty).add(stream);
            }
        }
        List<Member> automatic =
                members.stream().filter(member -> member.choice().isAutomatic()).toList();
        if (!automatic.isEmpty()) {
            spread(live, automatic, before, heirs);
            spread(empty, automatic, before, heirs);
            spread(retired, automatic, before, heirs);
        }
        return heirs;
    }

    private static IntStream chosenBy(Choice choice, int streams) {
        return choice.of() > 0
                ? IntStream.range(0, streams).filter(choice::includes)
                : choice.streams().stream()
                        .mapToInt(Integer::intValue)
                        .filter(stream -> stream >= 0 && stream < streams);
    }

    private static void spread(List<Integer> streams, List<Member> members, long[] before, long[] heirs) {
        Quotas quotas = new Quotas(members, streams.size());
        List<Integer> loose = new ArrayList<>();
        for (int stream : streams) {
            if (quotas.take(before[stream])) {
                heirs[stream] = before[stream];
            } else {
                loose.add(stream);
            }
        }
        int next = 0;
        for (Member member : members) {
            while (next < loose.size() && quotas.take(member.id())) {
                heirs[loose.get(next++)] = member.id();
            }
        }
    }

    /** Each member may take an equal number of streams, and the first few to ask one more. */
    private static final class Quotas {
        private final Map<Long, Integer> left = new LinkedHashMap<>();
        private int extras;

        Quotas(List<Member> members, int streams) {
            members.forEach(member -> left.put(member.id(), streams / members.size()));
            extras = streams % members.size();
        }

        boolean take(long member) {
            int quota = left.getOrDefault(member, -1);
            if (quota < 0 || (quota == 0 && extras == 0)) {
                return false;
            }
            if (quota == 0) {
                extras--;
            }
            left.put(member, quota - 1);
            return true;
        }
    }
}
