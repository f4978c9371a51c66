package braid.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.BraidException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SalvagedLimitTest {
    private static final int MOST_HEADERS = 32_768;

    @Test
    void theErrorNamesARemedyIfOnlyTheIdTakesAChangePastALimit() {
        String change = "{\"key\": \"a\", \"value\": \"b\", \"headers\": {\"h\": [%s]}"
                .formatted(String.join(",", Collections.nCopies(MOST_HEADERS, "null")));

        assertThatThrownBy(() -> ChangeParser.parse(change + ", \"salvaged\": \"0/7/1/0/0/0/0/0/1\"}", null))
                .isInstanceOf(BraidException.class)
                .hasMessageContaining("remove its field \"salvaged\"");
        assertThat(ChangeParser.parse(change + "}", null).decode().headers()).hasSize(MOST_HEADERS);
    }
}
