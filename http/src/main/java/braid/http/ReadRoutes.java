package braid.http;

import braid.client.Reader;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;

/** Reading a feed or a table. */
final class ReadRoutes {
    private final Site site;

    ReadRoutes(Site site) {
        this.site = site;
    }

    void addTo(Routes routes) {
        routes.add(HttpMethod.GET, "/v1/feeds/{feed}/changes", this::read, Query.parameters());
        routes.add(HttpMethod.GET, "/v1/tables/{table}/changes", this::read, Query.parameters());
    }

    private void read(Exchange exchange) throws IOException {
        Query query = Query.of(exchange);
        Readout readout = new Readout(site, exchange, query);
        readout.when(exchange.client().openReader(query.readOptions()), (Reader reader) -> {
            exchange.onEnd(reader::close);
            readout.start(reader, reader.feed(), reader.start().get(0));
        });
    }
}
