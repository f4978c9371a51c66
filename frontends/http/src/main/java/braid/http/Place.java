package braid.http;

import braid.json.ChangeWriter;
import braid.model.Cursor;
import braid.model.HandOff;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a reader is.
 *
 * @param waitingFor for a group at a hand-off, the givers that are not known to have arrived. A reader with no group
 *     is given the cursor that leads past the hand-off instead.
 */
record Place(
        Cursor cursor,
        boolean finished,
        @Nullable HandOff handOff,
        @Nullable List<Integer> waitingFor) {
    static Place at(Cursor cursor) {
        return new Place(cursor, false, null, null);
    }

    void writeFields(JsonGenerator json) throws IOException {
        json.writeStringField("cursor", cursor.toString());
        json.writeStringField(
                "complete_through", ChangeWriter.time(cursor.position().completeStamp()));
        json.writeBooleanField("finished", finished);
        if (handOff != null) {
            json.writeObjectFieldStart("hand_off");
            json.writeNumberField("layout", handOff.layout());
            writeNumbers(json, "givers", handOff.givers());
            json.writeNumberField("streams", handOff.streams());
            json.writeBooleanField("retired", handOff.retired());
            if (waitingFor != null) {
                writeNumbers(json, "waiting_for", waitingFor);
            } else {

                json.writeStringField("resume", cursor.pastHandOff().toString());
            }
            json.writeEndObject();
        }
    }

    private static void writeNumbers(JsonGenerator json, String name, List<Integer> numbers) throws IOException {
        json.writeArrayFieldStart(name);
        for (int number : numbers) {
            json.writeNumber(number);
        }
        json.writeEndArray();
    }
}
