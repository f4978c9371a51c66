package braid.simulation;

import static braid.model.Invariants.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import braid.host.Loop;
import braid.json.Json;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpContentDecompressor;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A program's HTTP library. It sends one request at a time, on its last connection or to any node, and gives up on one that
 * is silent. The node may then still be at work on it.
 *
 * <p>A machine that is off does not even take the connection. Having waited for one in vain, the library leaves it out
 * until it is back, as a load balancer would. It does return to a running node that kept it waiting.
 */
public final class SimHttp {
    /** The bound that Braid states for a client that gives up by itself. */
    static final long LONG_PAUSE_MICROS = 2_000_000;

    private static final long RETRY_MICROS = 150_000;

    /** Hears of one answer. */
    interface Listener {
        default void onHead(HttpResponse head) {}

        /** Takes a line of the body. Every body ends with a line's end. */
        void onLine(String line);

        void onEnd(boolean whole);
    }

    public final SimHost host;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final long patienceMicros;
    private final String headers;
    private final StringBuilder line = new StringBuilder();
    private final Set<SimNode> foundOff = new HashSet<>();
    private Supplier<SimNode> nodes;
    private @Nullable SimNode dialled;
    private @Nullable SimSocket socket;
    private @Nullable Listener listener;
    private boolean leftInLongPause;
    private Loop.Timer silence = () -> {};

    public SimHttp(SimCluster cluster, String name) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.host = cluster.newHost(name);
        this.patienceMicros = cluster.pick(List.of(2_500_000L, 4_000_000L, 12_000_000L));
        this.headers = "Host: localhost\r\n" + (random.nextInt(3) == 0 ? "Accept-Encoding: gzip\r\n" : "");
        this.nodes = () -> cluster.pick(cluster.members());
    }

    /** Makes half of its connections go to one node, while that is a member. */
    public SimHttp preferring(SimNode node) {
        nodes = () -> random.nextBoolean() && !node.leaving ? node : cluster.pick(cluster.members());
        return this;
    }

    public SimHttp only(SimNode node) {
        nodes = () -> node;
        return this;
    }

    /** Sends a request such as {@code GET /path}. */
    void send(String request, String body, Listener next) {
        if (socket == null || listener != null || random.nextInt(3) == 0) {
            dial();
        }
        listener = next;
        leftInLongPause = false;
        onHeard();
        String head = "%s HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n".formatted(request, headers, body.length());
        if (socket != null) {
            socket.send(Bytes.utf8(head + body));
        }
    }

    /** Sends a request once. The answer is null if none came. */
    void attempt(String request, String body, Consumer<@Nullable JsonNode> onAnswer) {
        send(request, body, new Listener() {
            private String text = "";

            @Override
            public void onLine(String only) {
                text = only;
            }

            @Override
            public void onEnd(boolean whole) {
                onAnswer.accept(whole ? parse(text) : null);
            }
        });
    }

    /** Sends a request until it succeeds or its refusal is final. */
    public void call(String request, String body, Consumer<JsonNode> onAnswer) {
        attempt(request, body, answer -> {
            if (answer == null || isRetryable(answer)) {
                later(() -> call(request, body, onAnswer));
            } else {
                onAnswer.accept(answer);
            }
        });
    }

    /** Returns whether the last request lies in a node that has been paused for too long to serve it. */
    boolean gaveUpOnLongPause() {
        return leftInLongPause;
    }

    void later(Runnable next) {
        host.loop().schedule(random.nextLong(RETRY_MICROS), next);
    }

    /** Drops the connection, and tells nobody. */
    void hangUp() {
        silence.cancel();
        listener = null;
        if (socket != null) {
            socket.close();
            socket = null;
        }
    }

    /** Returns the write that a change is, having checked it. */
    Write identify(JsonNode change) {
        Position position = cursorOf(change).position();
        JsonNode value = change.required("value");
        List<Header> ofChange = change.required("headers")
                .propertyStream()
                .map(each -> new Header(
                        each.getKey(),
                        each.getValue().isNull()
                                ? null
                                : Bytes.utf8(each.getValue().asText())))
                .toList();
        Write write = cluster.history.identify(
                position,
                Bytes.utf8(change.required("key").asText()),
                value.isNull() ? null : Bytes.utf8(value.asText()),
                ofChange);
        long millis = Instant.parse(change.required("time").asText()).toEpochMilli();
        boolean agrees = change.required("table").asText().equals(write.table().name())
                && change.required("op").asText().equals(value.isNull() ? "delete" : "put")
                && change.required("partition").asInt() == PartitionIds.partition(position.partition())
                && change.required("sequence").asLong() == position.sequence()
                && cluster.datings().stream().anyMatch(dates -> dates.millisOf(position.stamp()) == millis);
        check(agrees, "A change disagrees with its cursor", change);
        cluster.times.onShown(write, position.stamp(), millis);
        return write;
    }

    static Cursor cursorOf(JsonNode object) {
        return Cursor.parse(object.required("cursor").asText());
    }

    public static @Nullable ErrorCode errorIn(JsonNode answer) {
        return answer.has("error") ? ErrorCode.valueOf(answer.at("/error/code").asText()) : null;
    }

    static boolean isRetryable(JsonNode answer) {
        return answer.at("/error/retryable").asBoolean();
    }

    public static JsonNode parse(String text) {
        try {
            return Json.mapper().readTree(text);
        } catch (JsonProcessingException e) {
            throw new AssertionError("An answer is not JSON: " + text, e);
        }
    }

    private void dial() {
        hangUp();
        line.setLength(0);
        EmbeddedChannel decoder = new EmbeddedChannel(new HttpResponseDecoder(), new HttpContentDecompressor(0));
        decoder.config().setAllocator(new UnpooledByteBufAllocator(false, true));
        dialled = chooseNode();
        String address = SimNode.httpAddressOf(dialled.id());
        socket = SimSocket.dial(host, address, bytes -> onBytes(decoder, bytes), reason -> onCut());
    }

    private SimNode chooseNode() {
        foundOff.removeIf(node -> node.host.isUp());
        SimNode node = nodes.get();
        while (foundOff.contains(node) && !foundOff.containsAll(cluster.members())) {
            node = nodes.get();
        }
        return node;
    }

    private void onBytes(EmbeddedChannel decoder, Bytes bytes) {
        Listener asker = listener;
        check(asker != null, "An answer came that nobody asked for", bytes.text());
        onHeard();
        decoder.writeInbound(Unpooled.wrappedBuffer(bytes.copy()));
        for (Object part = decoder.readInbound(); part != null && asker != null; part = decoder.readInbound()) {
            if (part instanceof HttpResponse head && asker == listener) {
                asker.onHead(head);
            }
            if (part instanceof HttpContent content) {
                line.append(content.content().toString(UTF_8)); // All of a simulation's text is ASCII.
                content.release();
                passLines(asker);
            }
            if (part instanceof LastHttpContent && asker == listener) {
                check(line.toString().isBlank(), "An answer ended within a line", line);
                silence.cancel();
                listener = null;
                asker.onEnd(true);
            }
        }
    }

    private void passLines(Listener asker) {
        for (int end = line.indexOf("\n"); end >= 0 && asker == listener; end = line.indexOf("\n")) {
            String whole = line.substring(0, end);
            line.delete(0, end + 1);
            asker.onLine(whole);
        }
    }

    private void onHeard() {
        silence.cancel();
        silence = host.loop().schedule(patienceMicros, this::onSilence);
    }

    private void onSilence() {
        leftInLongPause = dialled != null && dialled.host.holdsAllSentBy(host, LONG_PAUSE_MICROS);
        if (dialled != null && !dialled.host.isUp()) {
            foundOff.add(dialled);
        }
        onCut();
    }

    private void onCut() {
        Listener asker = listener;
        hangUp();
        if (asker != null) {
            asker.onEnd(false);
        }
    }
}
