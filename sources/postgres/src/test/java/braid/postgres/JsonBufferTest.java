package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JsonBufferTest {
    /** Otherwise a row would get a second key. */
    @Test
    void textHasTheBytesThatAPlainGeneratorGivesIt() throws IOException {
        List<String> texts = new ArrayList<>(List.of("", "🙂", "€", "x".repeat(40_000), "🙂é".repeat(9_000)));
        for (char each = 0; each < 300; each++) {
            texts.add("a" + each);
        }
        JsonBuffer buffer = new JsonBuffer();
        for (String text : texts) {
            ByteArrayOutputStream expected = new ByteArrayOutputStream();
            try (JsonGenerator out = new JsonFactory().createGenerator(expected)) {
                out.writeStartObject();
                out.writeStringField(text, text);
                out.writeEndObject();
            }

            assertThat(buffer.add('{')
                            .addString(text)
                            .add(':')
                            .addString(text)
                            .add('}')
                            .take())
                    .isEqualTo(expected.toByteArray());
        }
    }
}
