package braid.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.model.Limits;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChangeLinesTest {
    private static final String GOOD = "{\"key\":\"a\",\"value\":\"b\"}\n";

    @Test
    void aValueInWhichANameRepeatsIsSavedAsWritten() {
        String value = "{\"tag\": \"a\", \"tag\": \"b\"}";
        assertThat(ChangeParser.parse("{\"key\": \"k\", \"value\": " + value + "}", null)
                        .value()
                        .text())
                .isEqualTo(value);
    }

    @Test
    void aFileAsPeopleSaveItMeansTheSame() throws IOException {
        String clean = "{\"key\":\"café\",\"value\":\"crème 🥐\"}\n{\"key\":\"b\",\"op\":\"delete\"}\n";
        assertThat(read(clean))
                .containsExactly(put("café", "crème 🥐"), new ChangeInput(Bytes.utf8("b"), null, List.of()));
        assertThat(read("\uFEFF" + clean.replace("\n", " \r\n\r\n").stripTrailing()))
                .isEqualTo(read(clean));
    }

    @Test
    void aValueThatIsJsonKeepsItsExactText() throws IOException {
        String value = "{\"né\": [1.10, 12345678901234567890], \"x\":\"}\"}";
        assertThat(read("{\"key\": 17, \"value\": " + value + " }")).containsExactly(put("17", value));
        assertThat(read("{\"key\": \"a\", \"value\": 1.10}")).containsExactly(put("a", "1.10"));
        String longValue = "[" + "1,".repeat(50_000) + "1]";
        assertThat(read("{\"key\": \"a\", \"value\": " + longValue + "}")).containsExactly(put("a", longValue));
    }

    @Test
    void aRequestWithASalvagedChangeIsRefusedSinceNothingComparesIt() {
        String line = "{\"key\": \"a\", \"value\": \"b\", \"salvaged\": \"0/7/2/0/1/0/1/0/1\"}\n";
        for (String body : List.of(line, GOOD + line)) {
            assertThatThrownBy(() -> ChangeLines.readAll(Bytes.utf8(body), null, 10))
                    .hasMessageContaining("braid put --file");
        }
    }

    @Test
    void oneChangeMaySpreadOverLines() throws IOException {
        assertThat(read("{\n  \"key\": \"a\",\n  \"value\": \"b\"\n}\n")).containsExactly(put("a", "b"));
    }

    @Test
    void headersMayRepeatAndHoldAnyBytes() throws IOException {
        String line =
                "{\"key_base64\":\"/w==\",\"value\":\"\",\"headers\":{\"h\":[\"1\",{\"base64\":\"/w==\"}],\"n\":2}}";
        Bytes binary = Bytes.of(new byte[] {-1});
        List<Header> headers =
                List.of(new Header("h", Bytes.utf8("1")), new Header("h", binary), new Header("n", Bytes.utf8("2")));
        assertThat(read(line)).containsExactly(new ChangeInput(binary, Bytes.EMPTY, headers));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"key":"a","value":"b"                      | Not valid JSON
            a,b                                         | Not valid JSON
            [{"key":"a","value":"b"}]                   | This is a list
            "a"                                         | one object a line
            // Orders                                   | comment?).
            {"key":"a","value":"b","vaule":null}        | There is no field "vaule"
            {"key":"a","value":"b"}{"key":"c"}          | a line of its own
            {"key":"","value":"b"}                      | The key is empty
            {"value":"b"}                               | There is no "key"
            {"key":"a","value":null}                    | There is no "value"
            {"key":"a","vaule":"b"}                     | There is no field "vaule"
            {"key":"a","key":"b","value":"c"}           | Duplicate field
            {"key":"a","key_base64":"YQ==","value":"c"} | not both
            {"key":"a","op":"delete","value":"b"}       | A delete has no "value"
            {"key":"a","op":"remove"}                   | must be "put" or "delete"
            {"key":"a","value_base64":"!"}              | is not base64
            {"key":"\\ud800","value":"b"}               | surrogate
            {"key":"a","value":"b","headers":["h"]}     | must be an object
            {"key":"a","value":"b","headers":{"h":{}}}  | The header "h" must be
            """)
    void aBadLineIsNamedWithItsCause(String line, String cause) {
        assertThatThrownBy(() -> read(GOOD + "\n" + line + "\n" + GOOD))
                .isInstanceOf(BraidException.class)
                .hasMessageStartingWith("Line 3: ")
                .hasMessageContaining(cause);
    }

    @Test
    void anotherEncodingIsRefusedRatherThanMisread() {
        Bytes latin = Bytes.of((GOOD + "{\"key\":\"café\",\"value\":\"\"}").getBytes(ISO_8859_1));
        assertThatThrownBy(() -> ChangeLines.readAll(latin, null, 10)).hasMessageStartingWith("Line 2: Not UTF-8");
    }

    @Test
    void utf16IsNamedWithOrWithoutItsMark() {
        for (Charset charset : List.of(UTF_16, UTF_16LE, UTF_16BE)) {
            assertThatThrownBy(() -> ChangeLines.readAll(Bytes.of(GOOD.getBytes(charset)), null, 10))
                    .hasMessageContaining("Save it as UTF-8");
        }
    }

    @Test
    void theLargestValuePassesEvenIfEveryByteIsEscaped() throws IOException {
        String line = GOOD + "{\"key\":\"a\",\"value\":\"%s\"}";
        assertThat(read(line.formatted("\\u0001".repeat(Limits.VALUE_BYTES)))
                        .get(1)
                        .value()
                        .length())
                .isEqualTo(Limits.VALUE_BYTES);
        for (int length : List.of(Limits.VALUE_BYTES + 1, ChangeLines.LINE_BYTES)) {
            assertThatThrownBy(() -> read(line.formatted("x".repeat(length))))
                    .isInstanceOfSatisfying(
                            BraidException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
        }
    }

    private static List<ChangeInput> read(String text) throws IOException {
        return ChangeLines.readAll(Bytes.utf8(text), null, 10);
    }

    private static ChangeInput put(String key, String value) {
        return new ChangeInput(Bytes.utf8(key), Bytes.utf8(value), List.of());
    }
}
