package braid.json;

import braid.client.Saved;
import org.jspecify.annotations.Nullable;

/** Where and when a change was saved. The sequence number is null if a retry came after the shard had forgotten it. */
public record Receipt(String table, int partition, @Nullable Long sequence, String time) {
    public static final long UNKNOWN_SEQUENCE = 0;

    public static Receipt of(String table, Saved saved) {
        return new Receipt(
                table,
                saved.partition(),
                saved.sequence() == UNKNOWN_SEQUENCE ? null : saved.sequence(),
                ChangeWriter.time(saved.time()));
    }
}
