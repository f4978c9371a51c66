package braid.audit.check;

import static java.util.Objects.requireNonNull;

import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Stream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A record, indexed by write, reader and stream. */
final class History {
    /** A stream as its reference reader got it. A change's index is the number of changes before it. */
    static final class Log {
        final List<Got> changes = new ArrayList<>();
        private final Map<Integer, Integer> indexes = new HashMap<>();

        /** Returns -1 for a change that the stream lacks. */
        int indexOf(int id) {
            return indexes.getOrDefault(id, -1);
        }

        int idAt(int index) {
            return changes.get(index).content().id();
        }

        int size() {
            return changes.size();
        }
    }

    final List<Event> events;
    final Map<Integer, Sent> sent = new LinkedHashMap<>();
    final Map<Integer, Acknowledged> acknowledged = new LinkedHashMap<>();
    final Map<String, Opened> readers = new LinkedHashMap<>();
    final Map<Stream, Log> logs = new LinkedHashMap<>();

    History(List<Event> events) {
        this.events = events;
        all(Sent.class).forEach(write -> sent.put(write.content().id(), write));
        all(Acknowledged.class).forEach(answer -> acknowledged.put(answer.id(), answer));
        all(Opened.class).forEach(opened -> readers.put(opened.reader(), opened));
        for (Got got : all(Got.class)) {
            if (opened(got.reader()).role() == Role.REFERENCE) {
                Log log = logs.computeIfAbsent(got.stream(), unused -> new Log());
                log.indexes.putIfAbsent(got.content().id(), log.size());
                log.changes.add(got);
            }
        }
    }

    <E extends Event> List<E> all(Class<E> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    Opened opened(String reader) {
        return requireNonNull(readers.get(reader), reader);
    }

    Log log(Stream stream) {
        Log log = logs.get(stream);
        return log == null ? new Log() : log;
    }

    long sentAt(int id) {
        Sent write = sent.get(id);
        return write == null ? Long.MIN_VALUE : write.at();
    }

    long acknowledgedAt(int id) {
        Acknowledged answer = acknowledged.get(id);
        return answer == null ? Long.MAX_VALUE : answer.at();
    }
}
