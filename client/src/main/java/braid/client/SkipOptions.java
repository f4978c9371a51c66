package braid.client;

import static braid.protocol.Arguments.require;

import braid.model.Cursor;
import org.jspecify.annotations.Nullable;

/** Which one change {@link Groups#skip} passes over, and where it keeps a copy. */
public final class SkipOptions {
    /** Null if the change is named by its offset. */
    final @Nullable Cursor change;

    final int stream;
    final long offset;

    @Nullable
    String feed;

    String deadLetters = "";

    private SkipOptions(@Nullable Cursor change, int stream, long offset) {
        this.change = change;
        this.stream = stream;
        this.offset = offset;
    }

    /** Names a change by its {@link Change#cursor()}, from any reader of the group's feed. */
    public static SkipOptions change(Cursor cursor) {
        return new SkipOptions(cursor, -1, -1);
    }

    /** Names a record for a Kafka group, by the partition of its topic and its own offset. */
    public static SkipOptions offset(int stream, long offset) {
        require(stream >= 0, "Streams are numbered from 0.");
        require(offset >= 0, "An offset cannot be negative.");
        return new SkipOptions(null, stream, offset);
    }

    /** Names the topic, for a Kafka group that reads several. */
    public SkipOptions feed(String name) {
        feed = name;
        return this;
    }

    /** Saves a copy of the change in this table before the skip takes effect. */
    public SkipOptions deadLetters(String table) {
        require(!table.isEmpty(), "Name the table of dead letters.");
        deadLetters = table;
        return this;
    }
}
