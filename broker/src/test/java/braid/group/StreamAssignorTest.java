package braid.group;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Feed;
import braid.model.SlotShards;
import braid.model.Table;
import braid.protocol.GroupProtocol.Choice;
import braid.protocol.GroupProtocol.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StreamAssignorTest {
    @Test
    void sharesStayEvenAndOnlyTheStreamsOfWhoeverComesOrGoesMove() {
        SplittableRandom random = new SplittableRandom(1);
        List<Member> members = new ArrayList<>(List.of(member(1, Choice.AUTOMATIC)));
        long[] before = StreamAssignor.heirs(members, new long[32], 32, stream -> true);
        for (long id = 2; id < 500; id++) {
            boolean joins = members.size() == 1 || (members.size() < 40 && random.nextInt(5) < 3);
            long cause =
                    joins ? id : members.remove(random.nextInt(members.size())).id();
            if (joins) {
                members.add(member(id, Choice.AUTOMATIC));
            }
            long[] after = StreamAssignor.heirs(members, before, 32, stream -> true);

            for (int stream = 0; stream < 32; stream++) {
                assertThat(after[stream] == before[stream] || (joins ? after : before)[stream] == cause)
                        .isTrue();
            }
            for (Member member : members) {
                long share =
                        Arrays.stream(after).filter(heir -> heir == member.id()).count();
                assertThat((int) share).isBetween(32 / members.size(), (32 + members.size() - 1) / members.size());
            }
            before = after;
        }
    }

    @Test
    void theLastToChooseAStreamGetsItAndTheRestAreShared() {
        List<Member> members = List.of(
                member(1, new Choice(List.of(), 0, 2)),
                member(2, Choice.AUTOMATIC),
                member(3, new Choice(List.of(2, 3), 0, 0)));

        assertThat(StreamAssignor.heirs(members, new long[6], 6, stream -> true))
                .containsExactly(1, 2, 3, 3, 1, 2);
    }

    @Test
    void retiredStreamsDoNotCountTowardAShare() {
        List<Member> members = List.of(member(1, Choice.AUTOMATIC), member(2, Choice.AUTOMATIC));

        assertThat(StreamAssignor.heirs(members, new long[] {1, 1, 2, 2}, 2, stream -> true))
                .containsExactly(1, 2, 2, 1);
    }

    @Test
    void eachWorkerGetsOneOfTheFewStreamsThatHavePartitions() {
        List<Member> members = List.of(member(1, Choice.AUTOMATIC), member(2, Choice.AUTOMATIC));

        long[] heirs = StreamAssignor.heirs(members, new long[] {1, 1, 1, 1, 1, 1}, 6, stream -> stream < 2);

        assertThat(Arrays.copyOf(heirs, 2)).containsExactly(1, 2);
        assertThat(heirs).containsOnly(1, 2);
    }

    @Test
    void aFeedKnowsWhichOfItsStreamsHavePartitions() {
        Table table = Table.create(1, "t", 3, "/", 12, 32);
        for (List<String> prefixes : List.of(List.<String>of(), List.of("a/"))) {
            Feed feed = Feed.create(2, 7, "f", List.of(table), prefixes, 32);

            assertThat(feed.streamsWithPartitions().stream())
                    .hasSize(prefixes.isEmpty() ? 3 : 1)
                    .allMatch(stream -> !feed.partitionsOf(stream, feed.layout(), SlotShards.FOUNDING)
                            .isEmpty());
        }
    }

    private static Member member(long id, Choice choice) {
        return new Member(id, "worker", choice, 10_000);
    }
}
