package braid.json;

import braid.model.ClusterSettings;
import braid.model.TableRetention;
import braid.server.Values;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a user has asked of a table's retention. A null is a part that was not given. */
public record RetentionChoice(
        @Nullable Long millis, @Nullable Long bytes) {
    /** Reads a duration or {@code default}, and a size or {@code none}. */
    public static RetentionChoice parse(@Nullable String time, @Nullable String size) {
        return new RetentionChoice(time == null ? null : millisOf(time), size == null ? null : Values.sizeLimit(size));
    }

    public TableRetention forNewTable() {
        return new TableRetention(
                Objects.requireNonNullElse(millis, TableRetention.AS_THE_CLUSTER),
                Objects.requireNonNullElse(bytes, ClusterSettings.NO_SIZE_LIMIT));
    }

    boolean isEmpty() {
        return millis == null && bytes == null;
    }

    private static long millisOf(String time) {
        return time.equalsIgnoreCase(TableRetention.DEFAULT.timeInWords())
                ? TableRetention.AS_THE_CLUSTER
                : TableRetention.of(Values.positiveDuration(time)).millis();
    }
}
