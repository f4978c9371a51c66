package braid.http;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.protocol.NamedWriterProtocol.WriterInfo;
import braid.server.Values;
import braid.wire.Bytes;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;

/** Opening, listing and dropping named writers. {@link NamedWrite} has their writes. An epoch is text, since JSON's numbers would round it. */
final class NamedWriterRoutes {
    private NamedWriterRoutes() {}

    static void addTo(Routes routes, Site site) {
        routes.add(HttpMethod.GET, "/v1/writers", NamedWriterRoutes::list);
        routes.add(HttpMethod.POST, "/v1/writers/{name}/open", exchange -> open(exchange, site), "accept_loss");
        routes.add(HttpMethod.DELETE, "/v1/writers/{name}", NamedWriterRoutes::drop);
    }

    private static void open(Exchange exchange, Site site) {
        boolean acceptsLoss = exchange.parameter("accept_loss", Values::flag).orElse(false);
        exchange.reply(
                OK,
                NamedWriterProtocol.open(
                                exchange.name(), site.loop.random().nextLong(), acceptsLoss, exchange.client()::call)
                        .thenApply(NamedWriterRoutes::viewOf));
    }

    private static void list(Exchange exchange) {
        exchange.reply(
                OK,
                exchange.client()
                        .namedWriters()
                        .list()
                        .thenApply(all -> Map.of(
                                "writers",
                                all.stream().map(NamedWriterRoutes::viewOf).toList())));
    }

    private static void drop(Exchange exchange) {
        exchange.reply(
                OK,
                exchange.client()
                        .namedWriters()
                        .drop(exchange.name())
                        .thenApply(done -> Map.of("dropped", exchange.name())));
    }

    private static Map<String, Object> viewOf(WriterFound found) {
        Checkpoint last = found.checkpoint() != null ? found.checkpoint() : new Checkpoint(Bytes.EMPTY, Bytes.EMPTY);
        Map<String, Object> view = new LinkedHashMap<>();
        view.put("epoch", Long.toString(found.epoch()));
        putBytes(view, "position", last.position());
        putBytes(view, "state", last.state());
        view.put("lost_history", found.lostHistory());
        return view;
    }

    private static Map<String, Object> viewOf(WriterInfo writer) {
        Map<String, Object> view = new LinkedHashMap<>();
        view.put("name", writer.name());
        view.put("epoch", Long.toString(writer.epoch()));
        putBytes(view, "position", writer.position());
        view.put("state_bytes", writer.stateBytes());
        return view;
    }

    /** A writer of the library may have saved bytes that are no text. */
    private static void putBytes(Map<String, Object> view, String field, Bytes bytes) {
        String text = bytes.text();
        if (Bytes.utf8(text).equals(bytes)) {
            view.put(field, text);
        } else {
            view.put(field + "_base64", Base64.getEncoder().encodeToString(bytes.copy()));
        }
    }
}
