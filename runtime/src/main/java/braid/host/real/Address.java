package braid.host.real;

import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a port, written {@code host:port}, or {@code [host]:port} for an IPv6 number. */
public record Address(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([\\w.-]+)):(\\d{1,5})");

    /** Reads an address, or throws {@code INVALID_ARGUMENT}. */
    public static Address parse(String text) {
        Matcher parts = FORM.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
        if (port < 1 || port > 65_535) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "'" + text + "' is not an address. Write HOST:PORT with a port from 1 to 65535, as in"
                            + " 127.0.0.1:7400.");
        }
        return new Address(parts.group(1) != null ? parts.group(1) : parts.group(2), port);
    }

    /** Returns whether the host is an IP number, so that {@link #resolve()} does not block. */
    public boolean isNumeric() {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    /** Returns whether the host stands for every address of the machine, as 0.0.0.0 does. */
    public boolean isWildcard() {
        return isNumeric() && resolve().getAddress().isAnyLocalAddress();
    }

    /**
     * Has the JVM keep the name service's answers for a second, where it would for 30 and a failure for 10. A program
     * calls it before its first look-up. The client library does not, since the setting is the whole JVM's.
     */
    public static void lookUpAfresh() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    /** Looks the host up and returns its first address, or throws {@code UNAVAILABLE}. */
    public InetSocketAddress resolve() {
        return resolveAll().get(0);
    }

    /** Looks the host up and returns all its addresses, or throws {@code UNAVAILABLE}. */
    public List<InetSocketAddress> resolveAll() {
        try {
            return Arrays.stream(InetAddress.getAllByName(host))
                    .map(address -> new InetSocketAddress(address, port))
                    .toList();
        } catch (UnknownHostException e) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The host name " + host + " is unknown");
        }
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
