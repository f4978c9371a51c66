package braid.audit.check;

import static braid.audit.record.Event.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Clocks;
import braid.audit.record.Event.Content;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Stopped;
import braid.audit.record.Event.Stream;
import java.util.ArrayList;
import java.util.List;

/** A record of writes to one key, in which a change's time is also its time on the record's clock. */
final class TestingRecord {
    static final Stream TOPIC = Stream.ofTopic(0);

    record Change(int id, long sequence, long time, long offset) {
        Content content() {
            return new Content(id, "table", "key", id);
        }

        String cursor() {
            return "%064d".formatted(time);
        }

        String nextOffset() {
            return Long.toString(offset + 1);
        }
    }

    final List<Event> events = new ArrayList<>(List.of(new Clocks(0, 0, 0)));

    /** Records each change as sent just before its time, and acknowledged just after. */
    void write(String writer, Change... changes) {
        for (Change change : changes) {
            events.add(new Sent(change.time - 10, writer, change.content(), 0));
            events.add(new Acknowledged(change.time + 10, change.id, 7, change.sequence));
        }
    }

    void keep(long at, Change... changes) {
        for (Stream stream : List.of(Stream.WHOLE, Stream.ofFeed(0), TOPIC)) {
            open(at, "reference of " + stream, Role.REFERENCE, "");
            deliver("reference of " + stream, stream, changes);
        }
    }

    void open(long at, String reader, Role role, String from) {
        events.add(new Opened(at, at, reader, role, from));
    }

    /** Readers of the topic other than its reference get offsets. */
    void deliver(String reader, Stream stream, Change... changes) {
        boolean kafka = stream.equals(TOPIC) && !reader.startsWith("reference");
        for (Change change : changes) {
            events.add(new Got(
                    change.time + 20,
                    reader,
                    stream,
                    change.content(),
                    7,
                    change.sequence,
                    change.time,
                    kafka ? "" : change.cursor(),
                    kafka ? change.offset : UNKNOWN));
        }
    }

    void stop(long at, String reader, Stream stream, String code) {
        events.add(new Stopped(at, reader, stream, code, ""));
    }

    void assertBreaks(Promise... promises) {
        Verdict verdict = Checker.check(events);
        assertThat(verdict.broken()).as("%s", verdict).containsExactlyInAnyOrder(promises);
    }
}
