package braid.http;

import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Limits;
import braid.server.Values;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** What a request to read asks for. */
record Query(
        String feed,
        String from,
        Optional<String> group,
        Optional<WorkerId> worker,
        Optional<Integer> stream,
        Optional<Integer> partition,
        boolean untilNow,
        long limit,
        long patienceMicros,
        Format format,
        boolean progress) {

    private static final int DEFAULT_PAGE = 1000;
    private static final Duration DEFAULT_WAIT = Duration.ofSeconds(25);
    private static final Duration MAX_WAIT = Duration.ofMinutes(5);
    /** A long poll throws away what it has buffered, and a stalled stream keeps it. */
    private static final int PAGE_BUFFER_BYTES = 128 << 10;

    /** With less, each part of a long page would be asked for only once the last is used, and wait its turn on every loop. */
    private static final int LONG_PAGE_BUFFER_BYTES = 1 << 20;

    private static final int STREAM_BUFFER_BYTES = 512 << 10;

    enum Format {
        PAGE(Exchange.JSON),
        LINES("application/x-ndjson"),
        EVENTS("text/event-stream");

        final String type;

        Format(String type) {
            this.type = type;
        }

        /** Some libraries take any {@code text/} type for Latin-1, unless they are told. */
        String contentType() {
            return this == EVENTS ? type + "; charset=utf-8" : type;
        }

        static Format named(String name) {
            return switch (name) {
                case "page" -> PAGE;
                case "lines" -> LINES;
                case "events" -> EVENTS;
                default -> throw Exchange.invalid("'" + name + "' is not page, lines or events.");
            };
        }

        static Format accepted(String accept) {
            return accept.contains(EVENTS.type) ? EVENTS : accept.contains(LINES.type) ? LINES : PAGE;
        }
    }

    static String[] parameters() {
        return new String[] {
            "from", "group", "worker", "stream", "partition", "until_now", "limit", "wait", "format", "progress"
        };
    }

    /** Says whether a request reads events. It may be asked before the request has been checked. */
    static boolean isForEvents(HttpRequest request) {
        try {
            RequestTarget target = RequestTarget.parse(request.uri());
            List<String> named = target.query().get("format");
            Format format = named != null
                    ? Format.named(named.get(0))
                    : Format.accepted(request.headers().get(HttpHeaderNames.ACCEPT, ""));
            return format == Format.EVENTS
                    && request.method().equals(HttpMethod.GET)
                    && target.path().endsWith("/changes");
        } catch (BraidException malformed) {
            return false;
        }
    }

    static Query of(Exchange exchange) {
        return of(exchange, exchange.parameter("worker", WorkerId::parse));
    }

    static Query of(Exchange exchange, Optional<WorkerId> worker) {
        Format format = exchange.parameter("format", Format::named)
                .or(() -> exchange.header(HttpHeaderNames.ACCEPT).map(Format::accepted))
                .orElse(Format.PAGE);
        Duration wait = exchange.parameter("wait", Values::duration).orElse(DEFAULT_WAIT);
        if (wait.compareTo(MAX_WAIT) > 0) {
            throw Exchange.invalid("A request may wait " + MAX_WAIT.toMinutes() + "m at most.");
        }
        Query query = new Query(
                exchange.name(),
                exchange.header("Last-Event-ID")
                        .or(() -> exchange.parameter("from", Query::withZoneSign))
                        .orElse("earliest"),
                exchange.parameter("group", text -> text),
                worker,
                exchange.parameter("stream", Values.between(0, Limits.STREAMS - 1)),
                exchange.parameter("partition", Values.between(0, Limits.PARTITIONS - 1)),
                exchange.parameter("until_now", Values::flag).orElse(wait.isZero()),
                exchange.parameter("limit", Values.between(1, Integer.MAX_VALUE))
                        .map(Integer::longValue)
                        .orElse(format == Format.PAGE ? DEFAULT_PAGE : Long.MAX_VALUE),
                (wait.isZero() ? Site.PATIENCE : wait).toMillis() * 1000,
                format,
                exchange.parameter("progress", Values::flag).orElse(false));
        if (query.stream.isPresent() && query.partition.isPresent()) {
            throw Exchange.invalid("Give stream or partition, not both.");
        }
        if (query.worker.isPresent() && (query.group.isEmpty() || !query.isPage() || query.hasOwnStart())) {
            throw Exchange.invalid(
                    "A worker reads pages of its streams from their checkpoints. Give its group, and no from, stream, partition or other format.");
        }
        return query;
    }

    /** People type a time's zone without escaping its plus sign, which then arrives as a space. */
    private static String withZoneSign(String from) {
        return from.replaceFirst("(:[\\d.]+) (\\d\\d(:?\\d\\d)?)$", "$1+$2");
    }

    private boolean hasOwnStart() {
        return !from.equals("earliest") || stream.isPresent() || partition.isPresent();
    }

    boolean isPage() {
        return format == Format.PAGE;
    }

    int bufferBytes() {
        if (!isPage()) {
            return STREAM_BUFFER_BYTES;
        }
        return worker.isEmpty() && limit > DEFAULT_PAGE ? LONG_PAGE_BUFFER_BYTES : PAGE_BUFFER_BYTES;
    }

    /** Reads through one node, the frontend's own, so that its readers share each page that comes to it. */
    ReadOptions readOptions(Start start, Site site) {
        ReadOptions options = ReadOptions.feed(feed)
                .from(start)
                .via(site.context.nodeAddress())
                .bufferBytes(bufferBytes());
        worker.ifPresent(id -> options.cachedFeed());
        stream.ifPresent(options::streams);
        partition.ifPresent(options::partition);
        return untilNow ? options.untilNow() : options;
    }
}
