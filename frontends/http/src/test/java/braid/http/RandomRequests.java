package braid.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.model.BraidException;
import braid.model.Cursor;
import braid.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Makes a request that is nearly right, with damage in one layer or another. Each character stands for a byte. */
final class RandomRequests {
    /** A request whose framing is whole must be answered. Any other may leave the node waiting for more. */
    record Request(String bytes, boolean mustBeAnswered) {}

    private static final List<String> NUMBERS = List.of(
            "0",
            "1",
            "3",
            "-1",
            "00",
            "100",
            "4095",
            "4097",
            "8388609",
            "2147483647",
            "2147483648",
            "9223372036854775807",
            "99999999999999999999",
            "1e9",
            "1.5",
            "0x10",
            "");
    private static final List<String> STARTS = List.of(
            "earliest",
            "latest",
            "snapshot",
            "15m",
            "0s",
            "9999999999d",
            "106751991d",
            "1M",
            "1970-01-01T00:00:00Z",
            "0000-01-01T00:00Z",
            "9999-12-31T23:59:59+18:00",
            "2027-02-30T00:00:00Z");
    private static final List<String> SCRAPS = List.of(
            "\r\n",
            "\n",
            "\r",
            "\0",
            " ",
            "\t",
            "%",
            "%00",
            "%ff",
            "%2F",
            "%0d%0a",
            "+",
            "&",
            "=",
            ";",
            "#",
            "?",
            "/",
            "..",
            ":",
            ",",
            "\"",
            "\\",
            "\\u",
            "\\ud800",
            "{",
            "}",
            "[",
            "]",
            "null",
            "-",
            "\u00ff",
            "\u00c3\u00a9",
            "\u00ef\u00bb\u00bf");
    private static final List<String> HEADERS = List.of(
            "Accept: text/event-stream",
            "Accept: application/x-ndjson",
            "Expect: 100-continue",
            "Origin: null",
            "Origin: " + FrontendFixture.FRIEND,
            "Authorization: Bearer x",
            "Host: [::1]:1",
            "Upgrade: h2c",
            "Sec-Fetch-Site: cross-site",
            "Access-Control-Request-Headers: a",
            "Idempotency-Key: 1",
            "Content-Encoding: identity");
    private static final List<String> FRAMINGS = List.of(
            "Transfer-Encoding: chunked",
            "Transfer-Encoding: gzip",
            "Content-Length: 1, 2",
            "Content-Length: -1",
            "Content-Length: 99999999999999999999",
            "Content-Length: 2147483648",
            " folded");

    /** The table that requests may make, change and drop. The test needs its own afterwards. */
    private static final String OTHER = "other";

    private final SplittableRandom random;
    private final String table;
    private final Cursor cursor;
    private final String writer;

    RandomRequests(long seed, String table, Cursor cursor, String writer) {
        this.random = new SplittableRandom(seed);
        this.table = table;
        this.cursor = cursor;
        this.writer = writer;
    }

    Request next() {
        String feed = "/v1/feeds/" + table;
        String write = "/v1/tables/" + table + "/changes";
        return switch (random.nextInt(22)) {
            case 19, 20 -> aboutAGroup();
            case 21 -> aboutStreams();
            case 13 -> aboutATable();
            case 14, 15 -> aboutANamedWriter();
            case 16 -> aboutASource();
            case 17 ->
                request(
                        "POST",
                        "/v1/feeds/" + OTHER + "/set",
                        someOf("earliest", "\"kept\"", "compression", "\"zstd\"", "headers", "false"));
            case 18 ->
                request(
                        "POST",
                        "/v1/groups/g/skip",
                        someOf(
                                "change",
                                '"' + cursor() + '"',
                                "stream",
                                pick(NUMBERS),
                                "offset",
                                pick(NUMBERS),
                                "dead_letters",
                                '"' + OTHER + '"',
                                "preview",
                                "true"));
            case 12 ->
                request(
                        "POST",
                        feed + "/pages?wait=1ms&group=g",
                        object(
                                "worker",
                                "\"0123456789abcdef\"",
                                "streams",
                                "["
                                        + object(
                                                "stream",
                                                pick(NUMBERS),
                                                "epoch",
                                                '"' + pick(NUMBERS) + '"',
                                                "cursor",
                                                '"' + cursor() + '"')
                                        + "]"));
            case 0, 1, 2 -> request(pick("GET", "GET", "HEAD"), feed + "/changes?wait=1ms" + readParameters(), "");
            case 3, 4, 5 -> request("POST", write, changes());
            case 6 -> request("POST", write + "?writer=" + writer + "&number=" + pick(NUMBERS), changes());
            case 7 ->
                request(
                        "POST",
                        "/v1/groups/g/checkpoints",
                        object("feed", '"' + table + '"', "cursor", '"' + cursor() + '"'));
            case 8 ->
                request(
                        "POST",
                        "/v1/tables",
                        object(
                                "name",
                                '"' + table + '"',
                                "partitions",
                                json(),
                                "streams",
                                json(),
                                "partition_by",
                                pick("\"key\"", "\"prefix:\"", json())));
            case 9 ->
                request(
                        "POST",
                        "/v1/feeds",
                        object("name", "\"f\"", "tables", "[\"" + table + "\"]", "prefixes", "[" + json() + "]"));
            case 10 ->
                request(
                        "POST",
                        feed + "/move",
                        object(
                                "preview",
                                "true",
                                "from",
                                pick(NUMBERS),
                                "to",
                                pick(NUMBERS),
                                "percent",
                                pick(NUMBERS)));
            default ->
                request(
                        pick("GET", "HEAD", "OPTIONS", "PUT", "CONNECT"),
                        pick(
                                "/",
                                "*",
                                "/metrics",
                                "/ready",
                                "/v1/groups/g",
                                "/v1/status",
                                feed,
                                "http://localhost/v1/tables"),
                        "");
        };
    }

    private Request aboutATable() {
        String path = "/v1/tables/" + OTHER;
        return switch (random.nextInt(8)) {
            case 0, 1 ->
                request(
                        "POST",
                        "/v1/tables",
                        object("name", '"' + OTHER + '"', "partitions", "4", "keep", "\"latest\""));
            case 2 -> request("POST", path + "/drop", someOf("force", "true"));
            case 3 ->
                request("POST", path + "/erase", someOf("key", "\"k1\"", "key_base64", "\"/w==\"", "force", "true"));
            case 4 ->
                request("GET", path + "/changes?wait=1ms&from=snapshot&format=" + pick("page", "lines", "events"), "");
            case 5 -> request("POST", path + "/changes", changes());
            default ->
                request(
                        "POST",
                        path + "/set",
                        someOf(
                                "keep",
                                pick("\"latest\"", "\"changes\""),
                                "retention",
                                '"' + pick(STARTS) + '"',
                                "retention_size",
                                '"' + pick(NUMBERS) + pick("", "GB") + '"',
                                "partitioner",
                                "\"any\"",
                                "complete",
                                "true",
                                "force",
                                "true"));
        };
    }

    private Request aboutAGroup() {
        String path = "/v1/groups/" + pick("g", "h");
        String feed = '"' + pick(table, OTHER) + '"';
        String start = '"' + (sometimes(2) ? cursor() : pick(STARTS)) + '"';
        return switch (random.nextInt(5)) {
            case 0 ->
                request("POST", path + "/declare", someOf("feed", feed, "start", sometimes(4) ? "\"client\"" : start));
            case 1 ->
                request(
                        "POST",
                        path + "/seek",
                        someOf(
                                "to",
                                start,
                                "offset",
                                pick(NUMBERS),
                                "stream",
                                pick(NUMBERS),
                                "feed",
                                feed,
                                "preview",
                                "true"));
            case 2 -> request("DELETE", path + "/workers?worker=" + pick("0123456789abcdef", pick(NUMBERS)), "");
            case 3 -> request("GET", pick(path, "/v1/groups", "/v1/overview"), "");
            default ->
                request(
                        "POST",
                        path + "/workers",
                        someOf(
                                "feed",
                                feed,
                                "name",
                                json(),
                                "from",
                                start,
                                "session",
                                '"' + pick(STARTS) + '"',
                                "min_epoch",
                                '"' + pick(NUMBERS) + '"'));
        };
    }

    private Request aboutStreams() {
        String path = "/v1/feeds/" + pick("f", OTHER);
        return switch (random.nextInt(4)) {
            case 0 -> request("POST", path + "/resize", someOf("streams", pick(NUMBERS), "preview", "true"));
            case 1 -> request("POST", path + "/rebalance", object("window_seconds", pick("1", "0", "-1", "1e9")));
            case 2 -> request("POST", "/v1/tables/" + OTHER + "/writers", "");
            default -> request(pick("GET", "DELETE"), path, "");
        };
    }

    private Request aboutANamedWriter() {
        String name = pick("outbox", "outbox", "another");
        return switch (random.nextInt(6)) {
            case 0 -> request("POST", "/v1/writers/" + name + "/open" + pick("", "?accept_loss=true"), "");
            case 1 -> request(pick("DELETE", "GET"), "/v1/writers" + pick("", "/" + name), "");
            default ->
                request(
                        "POST",
                        "/v1/tables/%s/changes?as=%s&epoch=%s&after=%s&state=%s%s"
                                .formatted(
                                        table,
                                        name,
                                        pick(NUMBERS),
                                        pick(NUMBERS),
                                        pick(NUMBERS),
                                        pick("", "&ignore_table=" + OTHER)),
                        object("position", json(), "key", json(), "value", json()));
        };
    }

    /** No URL is well-formed, since damage could make it another server's. */
    private Request aboutASource() {
        String tables = "[" + json() + "]";
        return switch (random.nextInt(3)) {
            case 0 ->
                request(
                        "POST",
                        "/v1/sources",
                        object(
                                "name",
                                "\"shop\"",
                                "postgres",
                                json(),
                                "tables",
                                tables,
                                "exclude",
                                tables,
                                "partitions",
                                json()));
            case 1 -> request("GET", pick("/v1/sources", "/v1/sources/shop"), "");
            default ->
                request(
                        "POST",
                        "/v1/sources/shop/" + pick("pause", "resume", "repair", "backfill", "drop"),
                        someOf("tables", tables, "force", "true"));
        };
    }

    /** Returns an object with about half of these fields, a few of them with any value. */
    private String someOf(String... namesAndValues) {
        List<String> chosen = new ArrayList<>();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            if (sometimes(2)) {
                chosen.addAll(List.of(namesAndValues[i], sometimes(8) ? json() : namesAndValues[i + 1]));
            }
        }
        return chosen.isEmpty() ? "{}" : object(chosen.toArray(String[]::new));
    }

    private Request request(String method, String target, String content) {
        String body = sometimes(3) ? damage(content) : content;
        boolean oddTarget = sometimes(5);
        boolean oddFraming = sometimes(20);
        StringBuilder request = new StringBuilder(method + " " + (oddTarget ? damage(target) : target));
        request.append(sometimes(10) ? " HTTP/1.0\r\n" : " HTTP/1.1\r\n");
        while (sometimes(4)) {
            request.append(sometimes(5) ? "Last-Event-ID: " + cursor() : pick(HEADERS))
                    .append("\r\n");
        }
        request.append(oddFraming ? pick(FRAMINGS) + "\r\n" : "");
        request.append(sometimes(3) ? chunked(body) : "Content-Length: " + body.length() + "\r\n\r\n" + body);
        String whole = request.toString().repeat(sometimes(20) ? random.nextInt(2, 20) : 1);
        // A damaged address may have lost its wait, and so be a long poll.
        return sometimes(8) ? new Request(damage(whole), false) : new Request(whole, !oddTarget && !oddFraming);
    }

    private String chunked(String body) {
        StringBuilder chunks = new StringBuilder("Transfer-Encoding: chunked\r\n\r\n");
        for (int at = 0; at < body.length(); ) {
            int size = random.nextInt(1, body.length() - at + 1);
            chunks.append(Integer.toHexString(size)).append(sometimes(5) ? ";a=b\r\n" : "\r\n");
            chunks.append(body, at, at + size).append("\r\n");
            at += size;
        }
        return chunks.append(sometimes(5) ? "0\r\nTrailing: 1\r\n\r\n" : "0\r\n\r\n")
                .toString();
    }

    private String readParameters() {
        return (sometimes(4) ? "" : "&from=" + (sometimes(2) ? cursor() : pick(STARTS)))
                + (sometimes(2) ? "&format=" + pick("page", "lines", "events") : "")
                + (sometimes(3) ? "&group=g" + (sometimes(2) ? "&stream=0" : "") : "")
                + (sometimes(2) ? "&" + pick("stream", "partition", "limit") + "=" + pick(NUMBERS) : "")
                + (sometimes(2) ? "&" + pick("until_now", "progress") + "=true" : "");
    }

    /** Changes a real cursor's bytes and mends its checksum, so that the fields behind the checksum are reached. */
    private String cursor() {
        byte[] bytes = cursor.toBytes();
        int checked = bytes.length - Integer.BYTES;
        while (!sometimes(3)) {
            int from = random.nextInt(1, checked);
            byte fill = (byte) (sometimes(2) ? random.nextInt() : random.nextInt(-1, 1));
            for (int at = Math.min(checked, from + random.nextInt(1, 9)) - 1; at >= from; at--) {
                bytes[at] = fill;
            }
        }
        ByteBuffer.wrap(bytes).putInt(checked, new Bytes(bytes, 0, checked).checksum());
        try {
            return Cursor.fromBytes(bytes).toString();
        } catch (BraidException impossible) {
            return "B";
        }
    }

    private String changes() {
        StringBuilder lines = new StringBuilder();
        do {
            String other = pick("headers", "headers", "op", "key_base64", "value_base64", "cursor");
            String headers = object("h", json(), "i", object("base64", "\"/w==\""));
            lines.append(object("key", json(), "value", json(), other, other.equals("headers") ? headers : json()));
            lines.append(pick("\n", "\r\n", "\n\n"));
        } while (sometimes(3));
        return lines.toString();
    }

    private String json() {
        return switch (random.nextInt(8)) {
            case 0 -> pick(NUMBERS);
            case 1 -> pick("true", "null", "\"delete\"", "\"\"", "[]", "{}");
            case 2 -> "[" + json() + "," + json() + "]";
            case 3 -> object("a", json());
            case 4 -> '"' + pick(SCRAPS) + '"';
            default -> "\"k" + random.nextInt(100) + '"';
        };
    }

    private static String object(String... namesAndValues) {
        StringBuilder object = new StringBuilder();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            object.append(i == 0 ? "{\"" : ",\"")
                    .append(namesAndValues[i])
                    .append("\":")
                    .append(namesAndValues[i + 1]);
        }
        return object.append('}').toString();
    }

    private String damage(String text) {
        StringBuilder damaged = new StringBuilder(text);
        do {
            int from = random.nextInt(damaged.length() + 1);
            int to = Math.min(damaged.length(), from + random.nextInt(8));
            damaged.replace(
                    from,
                    to,
                    switch (random.nextInt(5)) {
                        case 0 -> "";
                        case 1 -> noise();
                        case 2 -> pick(NUMBERS);
                        case 3 -> damaged.substring(from, to).repeat(1 << random.nextInt(15));
                        default -> pick(SCRAPS);
                    });
        } while (sometimes(3));
        return damaged.toString();
    }

    private String noise() {
        byte[] noise = new byte[random.nextInt(1, 5)];
        random.nextBytes(noise);
        return new String(noise, ISO_8859_1);
    }

    private boolean sometimes(int oneIn) {
        return random.nextInt(oneIn) == 0;
    }

    private String pick(String... choices) {
        return pick(List.of(choices));
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
