package braid.host.real;

import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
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

    /** Looks the host up, or throws {@code UNAVAILABLE}. */
    public InetSocketAddress resolve() {
        InetSocketAddress resolved = new InetSocketAddress(host, port);
        if (resolved.isUnresolved()) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The host name " + host + " is unknown");
        }
        return resolved;
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
