package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.Assignment.Topic;
import braid.kafka.Subscription.Sized;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AssignorTest {
    @Test
    void eachNewMemberTakesItsShareAndNothingElseMoves() {
        List<Assignment> last = new ArrayList<>();
        for (int members = 1; members <= 40; members++) {
            last.add(Assignment.NONE);
            List<Assignment> next =
                    Assignor.assign(Collections.nCopies(members, wanting("", topic("a", 25), topic("b", 9))), last);

            assertThat(next.stream().flatMap(Assignment::items)).hasSize(34).doesNotHaveDuplicates();
            for (int member = 0; member < members; member++) {
                assertThat(next.get(member).items().count()).isBetween(34L / members, 33L / members + 1);
            }
            for (int older = 0; older < members - 1; older++) {
                assertThat(next.get(older).without(last.get(older))).isEqualTo(Assignment.NONE);
            }
            last = new ArrayList<>(next);
        }
    }

    @Test
    void aMemberGetsOnlyItsOwnTopics() {
        List<Assignment> all =
                Assignor.assign(List.of(wanting("", topic("a", 6), topic("b", 2))), List.of(Assignment.NONE));

        List<Assignment> next = Assignor.assign(
                List.of(wanting("", topic("b", 2)), wanting("", topic("a", 6), topic("b", 2))),
                List.of(all.get(0), Assignment.NONE));

        assertThat(next.get(0).items().map(item -> item.topic().name())).containsExactly("b", "b");
        assertThat(next.get(1).items()).hasSize(6);
    }

    @Test
    void rangesCutEqualTopicsAlike() {
        List<Assignment> next = Assignor.assign(
                Collections.nCopies(3, wanting("range", topic("a", 7), topic("b", 7))),
                Collections.nCopies(3, Assignment.NONE));

        for (int topic = 0; topic < 2; topic++) {
            int which = topic;
            assertThat(next.stream()
                            .map(each -> each.shares().get(which).partitions())
                            .toList())
                    .isEqualTo(List.of(List.of(0, 1, 2), List.of(3, 4), List.of(5, 6)));
        }
    }

    private static Sized topic(String name, int partitions) {
        return new Sized(new Topic(name, 1, 1), partitions);
    }

    private static Lease wanting(String assignor, Sized... topics) {
        return Lease.begin(new Subscription(List.of(), "", assignor, null, List.of(topics)), 1, Assignment.NONE);
    }
}
