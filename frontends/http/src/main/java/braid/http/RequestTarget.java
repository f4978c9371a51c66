package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The path and the query of a request. A {@code +} is a space in the query, as forms and URL libraries write it, and is
 * itself in the path.
 *
 * @param path still has its escapes, since a group's name may have a slash
 */
record RequestTarget(String path, Map<String, List<String>> query) {
    static final RequestTarget NONE = new RequestTarget("", Map.of());

    /** A client that takes the node for a proxy sends the whole URL. */
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*");

    /** curl sends a query's UTF-8 without escapes, and Netty makes one character of each byte. */
    private static final Pattern UNESCAPED_BYTE = Pattern.compile("[\\x80-\\xff]");

    /** What the decoder makes of bytes that are not UTF-8. Two different names would become one. */
    private static final String UNDECODABLE = "\uFFFD";

    static RequestTarget parse(String uri) {
        String escaped = UNESCAPED_BYTE
                .matcher(SCHEME_AND_HOST.matcher(uri).replaceFirst(""))
                .replaceAll(found -> "%" + Integer.toHexString(found.group().charAt(0)));
        try {
            if (decode(escaped).contains(UNDECODABLE)) {
                throw Exchange.invalid("The address is not UTF-8 text.");
            }
        } catch (IllegalArgumentException e) {
            throw Exchange.invalid("The address has a % that two hexadecimal digits do not follow.");
        }
        QueryStringDecoder parts = QueryStringDecoder.builder()
                .semicolonIsNormalChar(true)
                .maxParams(Integer.MAX_VALUE)
                .build(escaped);
        return new RequestTarget(parts.rawPath(), parts.parameters());
    }

    /** Replaces the escapes of a part of the path. */
    static String decode(String part) {
        return QueryStringDecoder.decodeComponent(part.replace("+", "%2B"), UTF_8);
    }
}
