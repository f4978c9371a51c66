package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers in gzip, as Python and Node.js expand them. */
final class CompressionTest extends FrontendFixture {
    @ParameterizedTest
    @ValueSource(strings = {"page", "lines", "events"})
    void anAnswerIsOneSoundGzipMemberOfTheSameChanges(String format) throws Exception {
        curl.post(changes, lines(0, 3_000)).ok();
        String program = """
                import re, urllib.request, zlib
                def read(encoding):
                    request = urllib.request.Request("%s", headers={"Accept-Encoding": encoding})
                    with urllib.request.urlopen(request) as response:
                        return response.headers["Content-Encoding"], response.read()
                (none, plain), (gzip, packed) = read("identity"), read("deflate, gzip")
                member = zlib.decompressobj(31)
                changes = [re.findall(rb'{"table".*?"cursor":"[^"]*"}', text) for text in (plain, member.decompress(packed))]
                print(none, gzip, member.eof, member.unused_data, len(changes[0]), changes[0] == changes[1], 4 * len(packed) < len(plain))
                """.formatted(address("until_now=true&limit=5000&format=" + format));

        try (Script python = Script.start("python", program, folder)) {
            assertThat(python.nextLine()).isEqualTo("None gzip True b'' 3000 True True");
        }
    }

    @Test
    void eachChangeOfAnOpenAnswerCanBeExpandedAtOnce() throws Exception {
        String program = """
                const response = await fetch("%s");
                console.log(response.headers.get("content-encoding"));
                for await (const text of response.body.pipeThrough(new TextDecoderStream())) {
                  if (text.trim()) console.log(JSON.parse(text).value);
                }
                """.formatted(address("format=lines"));

        try (Script node = Script.start("js", program, folder)) {
            assertThat(node.nextLine()).isEqualTo("gzip");
            for (int i = 0; i < 3; i++) {
                curl.post(changes, lines(i, i + 1)).ok();
                assertThat(node.nextLine()).isEqualTo("" + i);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "gzip|true",
                "br, GZIP;q=0.05|true",
                "gzip ; q=1.0, br|true",
                "gzip;q=0|false",
                "gzip;q=0.000, br;q=1|false",
                "br|false"
            })
    void onlyAClientThatAcceptsGzipGetsIt(String header, boolean gzip) {
        Curl.Reply reply = curl.get(changes + "?until_now=true", "Accept-Encoding", header);

        assertThat(reply.headers().firstValue("Content-Encoding").isPresent()).isEqualTo(gzip);
    }

    private String address(String query) {
        return "http://" + curl.address() + changes + "?" + query;
    }
}
