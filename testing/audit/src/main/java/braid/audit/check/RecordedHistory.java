package braid.audit.check;

import static java.util.Objects.requireNonNull;

import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Clocks;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Health;
import braid.audit.record.Event.Loss;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Retained;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Selection;
import braid.audit.record.Event.Sent;
import braid.audit.record.Event.Stream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** A record, indexed by write, reader and stream. */
final class RecordedHistory {
    /** A stream as its reference reader got it. A change's index is the number of changes before it. */
    static final class Log {
        final List<Got> changes = new ArrayList<>();
        private final Map<Integer, Integer> indexes = new HashMap<>();

        private void add(Got got) {
            indexes.putIfAbsent(got.content().id(), size());
            changes.add(got);
        }

        /** Returns -1 for a change that the stream lacks. */
        int indexOf(int id) {
            return indexes.getOrDefault(id, -1);
        }

        int idAt(int index) {
            return changes.get(index).content().id();
        }

        int countSavedBefore(long time) {
            return (int) changes.stream().takeWhile(got -> got.time() < time).count();
        }

        long timeAt(int index) {
            return changes.get(index).time();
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
    /** The streams whose logs are picked from the whole feed's, so that no answer of the nodes defines them. */
    final Set<Stream> selections = new HashSet<>();

    final GivenUp givenUp;
    /** How long the cluster keeps changes, if any can pass that within the run. */
    final OptionalLong retentionMillis;

    private final Map<Integer, Long> ownTimestamps = new HashMap<>();
    /** From the first to the last answer of each unbroken run of healthy ones. */
    private final NavigableMap<Long, Long> healthySpells = new TreeMap<>();

    RecordedHistory(List<Event> events) {
        this.events = events;
        this.givenUp = GivenUp.of(all(Loss.class), all(Clocks.class));
        this.retentionMillis =
                all(Retained.class).stream().mapToLong(Retained::millis).findAny();
        long since = -1;
        for (Health health : all(Health.class)) {
            since = !health.healthy() ? -1 : since < 0 ? health.at() : since;
            if (since >= 0) {
                healthySpells.put(since, health.askedAt());
            }
        }
        all(Sent.class).forEach(write -> sent.put(write.content().id(), write));
        all(Acknowledged.class).forEach(answer -> acknowledged.put(answer.id(), answer));
        all(Opened.class).forEach(opened -> readers.put(opened.reader(), opened));
        for (Got got : all(Got.class)) {
            if (hasOwnTimestamp(got)) {
                ownTimestamps.put(got.content().id(), got.time());
            }
            if (opened(got.reader()).role() == Role.REFERENCE) {
                logs.computeIfAbsent(got.stream(), unused -> new Log()).add(got);
            }
        }
        for (Selection selection : all(Selection.class)) {
            Log log = new Log();
            log(Stream.WHOLE).changes.stream()
                    .filter(got -> selects(selection, got))
                    .forEach(log::add);
            logs.put(selection.stream(), log);
            selections.add(selection.stream());
        }
    }

    private static boolean selects(Selection selection, Got got) {
        int partition = selection.stream().number();
        return got.content().table().equals(selection.table())
                && (partition == Event.UNKNOWN || got.partition() == partition)
                && selection.prefixes().stream().anyMatch(got.content().key()::startsWith);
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

    /** Returns whether this is a Kafka record that shows the timestamp that its producer gave it. */
    boolean hasOwnTimestamp(Got got) {
        Sent write = sent.get(got.content().id());
        return got.offset() != Event.UNKNOWN
                && write != null
                && write.writer().contains(Event.KAFKA)
                && write.timestamp() == got.time();
    }

    /** Counts the changes before the first that shows this time or a later one to the stream's readers. */
    int countShownBefore(Stream stream, long time) {
        Map<Integer, Long> own = stream.kind() == Stream.Kind.TOPIC ? ownTimestamps : Map.of();
        return (int) log(stream).changes.stream()
                .takeWhile(got -> own.getOrDefault(got.content().id(), got.time()) < time)
                .count();
    }

    boolean wasHealthy(long from, long to) {
        Map.Entry<Long, Long> spell = healthySpells.floorEntry(from);
        return spell != null && spell.getValue() >= to;
    }

    /** A change is saved after it is sent, so one that was sent within retention is still kept. */
    boolean mayHaveExpired(int id, long at) {
        return retentionMillis.isPresent() && sentAt(id) <= at - retentionMillis.getAsLong();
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
