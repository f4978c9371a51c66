package braid.client;

import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Lineage;
import braid.model.Position;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads all of a feed's streams from a group's checkpoints, and passes hand-offs in order as the group would. */
final class Peek implements Source {
    private final Reader reader;
    private final boolean untilNow;
    private final Map<Integer, Position> reached = new TreeMap<>();
    private final Map<Integer, HandOff> held = new TreeMap<>();

    Peek(Reader reader, boolean untilNow) {
        this.reader = reader;
        this.untilNow = untilNow;
        reader.start().forEach(cursor -> reached.put(cursor.stream(), cursor.position()));
    }

    @Override
    public Feed feed() {
        return reader.feed();
    }

    @Override
    public @Nullable Batch poll(Duration timeout) {
        return follow(reader.poll(timeout));
    }

    @Override
    public @Nullable Batch poll() {
        return follow(reader.poll());
    }

    @Override
    public void onReady(Runnable callback) {
        reader.onReady(callback);
    }

    @Override
    public @Nullable BraidException obstacle() {
        return reader.obstacle();
    }

    @Override
    public boolean isFinished() {
        return reader.isFinished();
    }

    @Override
    public void close() {
        reader.close();
    }

    private @Nullable Batch follow(@Nullable Batch batch) {
        if (batch == null) {
            return null;
        }
        reached.put(batch.stream(), batch.end());
        HandOff handOff = batch.handOff();
        if (handOff != null) {
            held.put(batch.stream(), handOff);
            for (int stream = reached.size(); stream < handOff.streams() && !untilNow; stream++) {
                // An earlier resize may have made the stream, but none of those that the reader knew of when it opened.
                Position before = Position.passed(feed().layout().since());
                reached.put(stream, before);
                reader.add(new Cursor(
                        feed().identity(),
                        stream,
                        before,
                        batch.cursor().lineage().withEpoch(Lineage.UNKNOWN_EPOCH)));
            }
        }
        held.entrySet().removeIf(each -> tryPass(each.getKey(), each.getValue()));
        return batch;
    }

    private boolean tryPass(int stream, HandOff handOff) {
        boolean arrived = handOff.givers().stream()
                .allMatch(giver -> reached.getOrDefault(giver, Position.START).completeStamp() >= handOff.stamp());
        if (arrived) {
            reader.pass(stream);
        }
        return arrived;
    }
}
