package braid.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT_LANGUAGE;
import static io.netty.handler.codec.http.HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.ORIGIN;
import static io.netty.handler.codec.http.HttpHeaderNames.REFERER;
import static io.netty.handler.codec.http.HttpHeaderNames.USER_AGENT;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.server.FrontendContext;
import braid.server.Settings;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.NetUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages from using their visitor's browser to reach the frontend. A browser names the page in {@code Origin}
 * or {@code Sec-Fetch-Site}. A page can also point its own host name at this machine, which {@code Host} then shows.
 */
final class OriginGuard {
    private final List<String> hosts = new ArrayList<>();
    private final List<String> origins;

    OriginGuard(FrontendContext context) {
        hosts.addAll(List.of(
                "localhost",
                Settings.HTTP.listenIn(context.configuration()).orElseThrow().host(),
                Settings.HTTP
                        .advertisedIn(context.configuration())
                        .orElseThrow()
                        .host()));
        hosts.addAll(context.configuration().get(Settings.HTTP_HOSTS).orElse(List.of()));
        origins = context.configuration().get(Settings.HTTP_ORIGINS).orElse(List.of());
    }

    /** Returns the other origin that the request is allowed to come from, if any, or throws {@code FORBIDDEN}. */
    @Nullable
    String admit(HttpRequest request) {
        String host = request.headers().get(HOST, "localhost");
        String name = host.replaceFirst(":\\d*$", "").toLowerCase(Locale.ROOT);
        if (!NetUtil.isValidIpV4Address(name)
                && !NetUtil.isValidIpV6Address(name)
                && hosts.stream().noneMatch(name::equalsIgnoreCase)) {
            throw forbidden("This node does not answer to the name '" + name + "'. Use its address, or add the name to "
                    + Settings.HTTP_HOSTS.name() + ".");
        }
        String origin = request.headers().get(ORIGIN);
        if (isListed(origin)) {
            return origin;
        }
        boolean own = origin != null
                ? origin.equalsIgnoreCase("http://" + host) || origin.equalsIgnoreCase("https://" + host)
                : request.headers().contains("Sec-Fetch-Site")
                        ? !request.headers().get("Sec-Fetch-Site").endsWith("-site") || isLinkToPage(request)
                        : !isGroupReadOfUnknownPage(request, host);
        if (!own) {
            throw forbidden("A page of another origin may not use this node, unless the origin is listed in "
                    + Settings.HTTP_ORIGINS.name() + ".");
        }
        return null;
    }

    /** Lets a page of a listed origin see a refusal that comes before {@link #admit}. */
    void share(HttpRequest request, HttpResponse refusal) {
        String origin = request.headers().get(ORIGIN);
        if (isListed(origin)) {
            refusal.headers().set(ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        }
    }

    private boolean isListed(@Nullable String origin) {
        return origin != null && origins.contains(origin);
    }

    /**
     * To a plain HTTP host, a browser sends neither header with an image or a script. The page cannot see the answer, but a
     * read in a group may make that group. It can hide its {@code Referer}, but not that a browser asks.
     */
    private static boolean isGroupReadOfUnknownPage(HttpRequest request, String host) {
        String page = request.headers().get(REFERER, "");
        return request.headers().get(USER_AGENT, "").startsWith("Mozilla/")
                && request.headers().contains(ACCEPT_LANGUAGE)
                && !page.startsWith("http://" + host + "/")
                && RequestTarget.parse(request.uri()).query().containsKey("group");
    }

    private static boolean isLinkToPage(HttpRequest request) {
        return request.uri().equals("/") && "document".equals(request.headers().get("Sec-Fetch-Dest"));
    }

    private static BraidException forbidden(String message) {
        return new BraidException(ErrorCode.FORBIDDEN, message);
    }
}
