package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class VisibilityTest {
    private final Visibility visibility = new Visibility();

    @Test
    void aCommitThatOvertakesTheFirstMarkerMustBeSeen() {
        visibility.onSent(101);
        visibility.onMarker(100, Snapshot.parse("100:100:"));

        assertThat(allows("101:103:101")).isFalse();
        assertThat(allows("103:103:")).isTrue();
    }

    @Test
    void aCommitThatOvertakesTheMarkerOfACopyMustBeSeen() {
        visibility.onMarker(90, Snapshot.parse("90:90:"));
        visibility.onSent(101);
        visibility.onMarker(100, Snapshot.parse("100:100:"));
        visibility.wantBarrier();
        assertThat(allows("101:101:")).isFalse();

        visibility.onSent(103);
        visibility.onMarker(102, Snapshot.parse("102:102:"));

        assertThat(allows("103:105:103")).isFalse();
        assertThat(allows("105:105:")).isTrue();
    }

    @Test
    void theBarrierRisesToTheHighestOfTooManyTransactionsAlsoWhereTheirNumbersWrapAround() {
        long marker = (1L << 32) - 10;
        long highest = marker + Visibility.MOST_TRACKED + 1;
        visibility.onMarker(marker - 1, Snapshot.parse("5:5:"));
        for (long xid = highest; xid > marker; xid--) {
            visibility.onSent((int) xid);
        }
        assertThat(allows(highest + ":" + highest + ":")).isFalse();

        visibility.onMarker(marker, Snapshot.parse(marker + ":" + marker + ":"));

        assertThat(allows(highest + ":" + highest + ":")).isFalse();
        assertThat(allows((highest + 1) + ":" + (highest + 1) + ":")).isTrue();
    }

    private boolean allows(String snapshot) {
        return visibility.demand().isMetBy(Snapshot.parse(snapshot));
    }
}
