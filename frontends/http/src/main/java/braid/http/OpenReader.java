package braid.http;

import braid.client.Reader;
import braid.model.Cursor;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A reader at the start of an answer: where each of its streams stands, and which of them have only just been opened. */
record OpenReader(Reader reader, List<ReadPosition> places, Set<Integer> opening) {
    static OpenReader of(Reader fresh) {
        return of(fresh, List.of(), fresh.start());
    }

    static OpenReader of(Reader reader, List<ReadPosition> reached, List<Cursor> opened) {
        return new OpenReader(
                reader,
                Stream.concat(reached.stream(), opened.stream().map(ReadPosition::at))
                        .toList(),
                opened.stream().map(Cursor::stream).collect(Collectors.toSet()));
    }
}
