package braid.http;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import braid.json.ChangeWriter;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.HandOff;
import braid.model.Stamps;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a reader is in one stream.
 *
 * @param waitingFor for a group at a hand-off, the givers that are not known to have arrived. A reader with no group
 *     is given the cursor that leads past the hand-off instead.
 */
record ReadPosition(
        Cursor cursor, @Nullable HandOff handOff, @Nullable List<Integer> waitingFor, boolean endsSnapshot) {
    ReadPosition(Cursor cursor, @Nullable HandOff handOff, @Nullable List<Integer> waitingFor) {
        this(cursor, handOff, waitingFor, false);
    }

    @JsonInclude(NON_NULL)
    record View(
            String cursor,
            String completeThrough,
            boolean finished,
            @Nullable HandOffView handOff,
            @Nullable String trimmedThrough,
            @JsonInclude(NON_DEFAULT) boolean snapshot,
            @JsonInclude(NON_DEFAULT) boolean snapshotComplete) {}

    @JsonInclude(NON_NULL)
    record HandOffView(
            long layout,
            List<Integer> givers,
            int streams,
            boolean retired,
            @Nullable List<Integer> waitingFor,
            @Nullable String resume) {}

    static ReadPosition at(Cursor cursor) {
        return new ReadPosition(cursor, null, null);
    }

    View view(boolean finished, Dates dates, @Nullable String trimmedThrough) {
        // Later stamps can have the same millisecond as the last complete one.
        long complete = cursor.position().completeStamp();
        long whole = Stamps.ofMillis(Stamps.toMillis(Math.max(complete, complete + 1))) - 1;
        String time = ChangeWriter.time(
                Instant.ofEpochMilli(Stamps.toMillis(Math.max(Stamps.NONE, whole)) - dates.leadAt(complete)));
        return new View(
                cursor.toString(),
                time,
                finished,
                handOff == null ? null : viewOf(handOff),
                trimmedThrough,
                cursor.isInSnapshot(),
                endsSnapshot);
    }

    private HandOffView viewOf(HandOff at) {
        String resume = waitingFor == null ? cursor.pastHandOff().toString() : null;
        return new HandOffView(at.layout(), at.givers(), at.streams(), at.retired(), waitingFor, resume);
    }
}
