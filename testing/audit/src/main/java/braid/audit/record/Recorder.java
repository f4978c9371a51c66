package braid.audit.record;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes a record from any thread. Of two events, the one that was added first comes first in the file. */
public final class Recorder implements Closeable {
    private static final ObjectMapper JSON = new ObjectMapper();

    static {
        JSON.registerSubtypes(Event.class.getPermittedSubclasses());
    }

    private final long startNanos = System.nanoTime();
    private final BufferedWriter out;
    private boolean closed;

    public Recorder(Path file) throws IOException {
        out = Files.newBufferedWriter(file);
    }

    public static List<Event> read(Path file) throws IOException {
        try (MappingIterator<Event> lines = JSON.readerFor(Event.class).readValues(file.toFile())) {
            return lines.readAll();
        }
    }

    public long now() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    public void add(Event event) {
        try {
            append(JSON.writeValueAsString(event));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void append(String line) throws IOException {
        if (!closed) {
            out.write(line);
            out.newLine();
        }
    }

    /** Ends the record. What clients meet while they and the cluster are torn down is left out. */
    @Override
    public synchronized void close() throws IOException {
        closed = true;
        out.close();
    }
}
