package braid.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.BraidException;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TimesTest {
    private static final Instant NOW = Instant.parse("2027-01-05T11:00:00Z");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-05T09:30:00Z",
                "2027-01-05t09:30z",
                "2027-01-05T09:30:00.000Z",
                "2027-01-05T10:30:00+01:00",
                "2027-01-05T15:00:00+0530",
                "2027-01-05 04:30:00-05",
                "2027-01-05 10:30:00 +0100",
                "2027-01-05 09:30:00 UTC",
                "90m",
                "1.5h",
                "1h 30min"
            })
    void everySpellingNamesTheSameMoment(String text) {
        assertThat(Times.<Instant>moment(text, time -> time, NOW::minus)).isEqualTo("2027-01-05T09:30:00Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1M                         | months or minutes
            1799141400                 | seconds or milliseconds
            2027-01-05                 | Z or an offset
            2027-01-05T09:30:00        | Z or an offset
            2027-01-05 09:30:00 CST    | Z or an offset
            01/05/2027 09:30Z          | year, month and day in that order
            05.01.2027                 | year, month and day in that order
            09:30                      | year, month and day in that order
            2027-01-05T10:30:00 01:00  | write + as %2B
            2027-02-30T09:30:00Z       | no such day
            """)
    void whatWouldTakeAGuessIsRefused(String text, String cause) {
        assertThatThrownBy(() -> Times.<Instant>moment(text, time -> time, NOW::minus))
                .isInstanceOf(BraidException.class)
                .hasMessageContaining(cause);
    }
}
