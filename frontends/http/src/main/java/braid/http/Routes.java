package braid.http;

import static java.util.Objects.requireNonNull;

import braid.model.BraidException;
import braid.model.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Leads each request to the handler of its method and path. */
final class Routes {
    /** Answers a request, now or later, on the loop. It must take the body at once. What it throws becomes the answer. */
    interface Handler {
        void handle(Exchange exchange) throws IOException;
    }

    private record Route(HttpMethod method, String path, Pattern pattern, List<String> parameters, Handler handler) {}

    private final List<Route> routes = new ArrayList<>();

    /**
     * Adds a route.
     *
     * @param path may have one part in braces, which becomes {@link Exchange#name()}
     * @param parameters the query's names; any other is refused, so that a misspelling cannot pass for a default
     */
    void add(HttpMethod method, String path, Handler handler, String... parameters) {
        Pattern pattern = Pattern.compile(path.replace(".", "\\.").replaceAll("\\{\\w+}", "([^/]+)"));
        routes.add(new Route(method, path, pattern, List.of(parameters), handler));
        if (method.equals(HttpMethod.GET)) {
            add(HttpMethod.HEAD, path, handler, parameters); // The codec leaves the body out.
        }
    }

    /** Serves a file of this package. */
    void addResource(String path, String resource, String type) {
        add(HttpMethod.GET, path, exchange -> {
            try (InputStream in = requireNonNull(Routes.class.getResourceAsStream(resource))) {
                exchange.reply(HttpResponseStatus.OK, type, in.readAllBytes());
            }
        });
    }

    void dispatch(Exchange exchange) throws IOException {
        List<Route> atPath = new ArrayList<>();
        for (Route route : routes) {
            Matcher match = route.pattern.matcher(exchange.path());
            if (match.matches() && route.method.equals(exchange.method())) {
                exchange.bind(match.groupCount() > 0 ? match.group(1) : "", route.parameters);
                route.handler.handle(exchange);
                exchange.dropBody();
                return;
            } else if (match.matches()) {
                atPath.add(route);
            }
        }
        if (atPath.isEmpty()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "There is nothing at " + exchange.path() + ". See /v1/openapi.json.");
        }
        String methods = atPath.stream().map(route -> route.method.name()).collect(Collectors.joining(", "));
        exchange.headers().set(HttpHeaderNames.ALLOW, methods);
        if (exchange.method().equals(HttpMethod.OPTIONS)) {
            exchange.headers()
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, methods)
                    .set(
                            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
                            exchange.header(HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS)
                                    .orElse("Authorization, Content-Type, Last-Event-ID"));
            exchange.reply(HttpResponseStatus.OK, Exchange.JSON, new byte[0]);
        } else {
            exchange.refuse(
                    HttpResponseStatus.METHOD_NOT_ALLOWED, Exchange.invalid("This path takes " + methods + "."));
        }
    }
}
