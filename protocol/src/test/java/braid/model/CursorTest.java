package braid.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CursorTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void textIsShortAndSafeInAUrlAndComesBackWhole() {
        for (int i = 0; i < 1000; i++) {
            Lineage lineage = new Lineage(
                    random.nextInt(9), random.nextInt(), anyPosition().stamp());
            Cursor cursor = new Cursor(random.nextLong(1L << 48), random.nextInt(-9, 9), anyPosition(), lineage);
            assertThat(cursor.toString()).matches("[A-Z][-_0-9A-Za-z]{63}");
            assertThat(Cursor.parse(cursor.toString())).isEqualTo(cursor);
            assertThat(Cursor.fromBytes(cursor.toBytes())).isEqualTo(cursor);
        }
    }

    @Test
    void textSortsInStreamOrder() {
        for (int i = 0; i < 10_000; i++) {
            Cursor one = new Cursor(5, 3, anyPosition(), 0);
            Cursor other = new Cursor(5, 3, anyPosition(), 0);
            assertThat(Integer.signum(one.toString().compareTo(other.toString())))
                    .isEqualTo(one.compareTo(other));
        }
    }

    @Test
    void anyChangedCharacterIsNoticed() {
        String text = new Cursor(5, 3, anyPosition(), 0).toString();
        for (int at = 0; at < text.length(); at++) {
            for (char replacement : new char[] {text.charAt(at) == 'x' ? 'y' : 'x', ' ', 'é'}) {
                String damaged = text.substring(0, at) + replacement + text.substring(at + 1);
                assertThatThrownBy(() -> Cursor.parse(damaged))
                        .isInstanceOfSatisfying(
                                BraidException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CURSOR_DAMAGED));
            }
        }
    }

    /** Draws from few values, so that positions often agree in their first fields. */
    private Position anyPosition() {
        long stamp = Stamps.ofMillis(1_800_000_000_000L * random.nextInt(3)) + random.nextInt(2);
        return switch (random.nextInt(4)) {
            case 0 -> Position.endOf(stamp);
            case 1 -> Position.passed(stamp);
            default ->
                new Position(
                        stamp,
                        PartitionIds.of(random.nextInt(2) * Limits.TABLES, random.nextInt(2)),
                        1L << random.nextInt(47));
        };
    }
}
