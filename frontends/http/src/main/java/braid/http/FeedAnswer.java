package braid.http;

import braid.host.real.MemoryBudget;
import braid.json.FeedView;
import braid.json.Json;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.model.StreamShares;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;

/** Sends a {@link FeedView.Detail} as fast as its socket takes it. With an entry for each table in each stream, it can outgrow the heap. */
final class FeedAnswer {
    private static final int PART_CHARS = 64 << 10;

    /** About what is held for a table, and for each prefix of it. */
    private static final int ENTRY_BYTES = 128;

    private final Exchange exchange;
    private final Feed feed;
    private final ShardMap shards;
    private final StreamShares shares;
    private final MemoryBudget.Share held;
    private final StringWriter text = new StringWriter();
    private final JsonGenerator json;
    private int nextStream;
    private boolean scheduled;

    FeedAnswer(Exchange exchange, Feed feed, ShardMap shards) throws IOException {
        this.shards = shards;
        this.exchange = exchange;
        this.feed = feed;
        this.shares = new StreamShares(feed);
        this.json = Json.mapper().createGenerator(text);
        this.held = exchange.newShare(
                () -> exchange.fail(new BraidException(ErrorCode.OVERLOADED, "This node is short of memory.")));
    }

    void start() throws IOException {
        json.writeStartObject();
        for (Map.Entry<String, JsonNode> field :
                Json.mapper().valueToTree(FeedView.of(feed)).properties()) {
            json.writeObjectField(field.getKey(), field.getValue());
        }
        json.writeArrayFieldStart("stream_layout");
        held.set(2L * text.getBuffer().length()
                + (feed.prefixes().size() + 1L) * feed.tables().size() * ENTRY_BYTES);
        exchange.onEnd(held::close);
        exchange.onWritable(this::sendPart);
        sendPart();
    }

    private void sendPart() throws IOException {
        if (scheduled || !exchange.isWritable()) {
            return;
        }
        while (nextStream < feed.streams() && text.getBuffer().length() < PART_CHARS) {
            json.writeObject(FeedView.StreamView.of(feed, nextStream++, shares, shards));
        }
        boolean last = nextStream == feed.streams();
        if (last) {
            json.writeEndArray();
            json.writeEndObject();
            json.writeRaw('\n');
        }
        json.flush();
        exchange.send(Exchange.JSON, List.of(SharedText.of(text.toString())), last);
        text.getBuffer().setLength(0);
        held.onProgress();
        scheduled = true;
        exchange.after(0, () -> {
            scheduled = false;
            sendPart();
        });
    }
}
