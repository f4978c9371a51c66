package braid.client;

import static braid.protocol.Arguments.require;

import org.jspecify.annotations.Nullable;

/** Where {@link Groups#seek} moves a group, and which of its streams. */
public final class SeekOptions {
    /** Null if the target is an offset. */
    final @Nullable Start start;

    final long offset;

    @Nullable
    Integer stream;

    @Nullable
    String feed;

    private SeekOptions(@Nullable Start start, long offset) {
        this.start = start;
        this.offset = offset;
    }

    /**
     * Moves to earliest, latest or a time, or to just after cursors. A stream's cursor moves only that stream. Anything
     * else, also a cursor of the whole feed, moves every stream unless one is named. A partition's cursor is refused.
     */
    public static SeekOptions to(Start start) {
        return new SeekOptions(start, -1);
    }

    /** Makes this the next offset that a Kafka group reads. It needs a {@link #stream}. */
    public static SeekOptions toOffset(long offset) {
        require(offset >= 0, "An offset cannot be negative.");
        return new SeekOptions(null, offset);
    }

    /** Moves only this stream, which for a Kafka group is a partition of its topic. */
    public SeekOptions stream(int number) {
        require(number >= 0, "Streams are numbered from 0.");
        stream = number;
        return this;
    }

    /** Moves a Kafka group only in this topic, which it need not have read yet. */
    public SeekOptions feed(String name) {
        feed = name;
        return this;
    }
}
