package braid.client;

import static braid.protocol.Arguments.require;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists of nodes as users write them. */
final class Addresses {
    private static final Pattern ADDRESS = Pattern.compile("[^\\s/]+:([0-9]{1,5})");

    private Addresses() {}

    static List<String> parse(String text) {
        List<String> addresses =
                Arrays.stream(text.split(",", -1)).map(String::strip).distinct().toList();
        for (String address : addresses) {
            Matcher parts = ADDRESS.matcher(address);
            require(
                    parts.matches() && Integer.parseInt(parts.group(1)) <= 0xFFFF,
                    "'%s' is not a node's address. Write HOST:PORT, with commas between several.",
                    address);
        }
        return addresses;
    }
}
