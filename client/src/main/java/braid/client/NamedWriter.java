package braid.client;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.wire.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies an ordered source, such as an outbox or a database's log, so that each change is saved once however often the
 * program is restarted or replaced. Each change carries its position in the source. A new writer starts at the last checkpoint, and
 * the changes that are saved already are dropped. So a position must always stand for the same change.
 *
 * <p>The first failure ends the writer, and every later call fails alike. {@code FENCED} means that the name was opened again.
 * After {@code WRITER_FORGOTTEN} or a retryable code, open it again, and look at {@link #hasLostHistory()}.
 */
public final class NamedWriter implements AutoCloseable {
    private static final long FOR_EVER = Long.MAX_VALUE / 2;

    private final String name;
    private final WriterFound found;
    private final LoopGate gate;
    private final Nodes nodes;
    private final Writer writer;
    private final Spans spans;
    private final Consumer<NamedWriter> onEnded;
    private volatile @Nullable BraidException ended;

    /** A write holds this while it waits for room, so a checkpoint does not take it. */
    private final Object writing = new Object();

    private volatile Bytes position = Bytes.EMPTY;

    // Guarded by this.
    private long checkpoints;
    private CompletableFuture<Void> lastCheckpoint = CompletableFuture.completedFuture(null);

    /** The writer and the nodes are this one's alone. */
    NamedWriter(
            String name, WriterFound found, LoopGate gate, Nodes nodes, Writer writer, Consumer<NamedWriter> onEnded) {
        this.name = name;
        this.found = found;
        this.gate = gate;
        this.nodes = nodes;
        this.writer = writer;
        this.onEnded = onEnded;
        this.spans = new Spans(name, found);
        writer.writeAs(spans, this::end);
    }

    /** Returns a number that is higher each time the name is opened, unless the clocks went back across a restore or a recovery. */
    public long epoch() {
        return found.epoch();
    }

    /** Returns the checkpoint that the name had when this writer was opened. */
    public Optional<Checkpoint> lastCheckpoint() {
        return Optional.ofNullable(found.checkpoint());
    }

    /** Returns the highest position that was saved when this writer was opened, or nothing. Some lower ones may be missing. */
    public Bytes highestPosition() {
        return Spans.highestMarkIn(found);
    }

    /**
     * Returns whether the cluster was restored or recovered by force since that checkpoint. The checkpoint may then be an old one,
     * and changes before it may be missing. Each writer is told so until one saves a checkpoint.
     */
    public boolean hasLostHistory() {
        return found.lostHistory();
    }

    public void put(String table, Bytes key, Bytes value, Bytes position) {
        write(table, key, Objects.requireNonNull(value, "A put needs a value."), List.of(), position);
    }

    public void delete(String table, Bytes key, Bytes position) {
        write(table, key, null, List.of(), position);
    }

    /**
     * Takes a put, or with a null value a delete. It waits or throws as {@link Writer} does, and has then taken nothing.
     *
     * @param at 1 to 64 bytes, above the last position when compared as unsigned bytes
     */
    public void write(String table, Bytes key, @Nullable Bytes value, List<Header> headers, Bytes at) {
        BraidException failure = ended;
        if (failure != null) {
            throw new BraidException(failure.code(), failure.getMessage());
        }
        Bytes copy = Bytes.of(at.copy());
        synchronized (writing) {
            NamedWriterProtocol.requireNext(position, copy);
            try {
                writer.writeAt(copy, table, key, value, headers);
            } catch (BraidException refusal) {
                throw Objects.requireNonNullElse(ended, refusal);
            }
            position = copy;
        }
    }

    /** Completes once all earlier changes are saved. */
    public CompletableFuture<Void> flush() {
        return orWhyEnded(writer.flush());
    }

    /**
     * Saves a state of up to 1 MiB with the last position, once all earlier changes and checkpoints are saved. If this writer has been given
     * no change, the position stays that of the last checkpoint.
     */
    public synchronized CompletableFuture<Void> checkpoint(Bytes state) {
        NamedWriterProtocol.requireStateSize(state);
        Bytes last = position;
        Bytes at = last.length() > 0
                ? last
                : lastCheckpoint().map(Checkpoint::position).orElse(last);
        SaveCheckpoint save =
                new SaveCheckpoint(name, epoch(), ++checkpoints, new Checkpoint(at, Bytes.of(state.copy())));
        lastCheckpoint = orWhyEnded(CompletableFuture.allOf(flush(), lastCheckpoint)
                .thenCompose(saved -> gate.submit(() -> Futures.retrying(
                        nodes.loop, FOR_EVER, () -> ended == null, () -> spans.uncheckpointed.save(save, nodes))))
                .thenAccept(done -> {}));
        return lastCheckpoint.copy();
    }

    /** Ends the writer without waiting. Changes after the last checkpoint may or may not be saved. */
    @Override
    public void close() {
        end(new BraidException(ErrorCode.CLOSED, "The writer '" + name + "' was closed."));
    }

    /** Any thread may call. */
    void end(BraidException why) {
        if (ended == null) {
            ended = why.code() == ErrorCode.CONFLICT ? NamedWriterProtocol.fenced(name) : why;
            gate.execute(() -> stop(why));
        }
    }

    /** To be called on the loop. */
    void stop(BraidException why) {
        end(why);
        if (!nodes.isClosed()) {
            writer.close(why);
            nodes.close(why);
            onEnded.accept(this);
        }
    }

    private CompletableFuture<Void> orWhyEnded(CompletableFuture<Void> work) {
        return work.handle((done, error) -> {
            if (error != null) {
                end(
                        Futures.cause(error) instanceof BraidException why
                                ? why
                                : new BraidException(
                                        ErrorCode.INTERNAL, "The writer has stopped because of a bug: " + error));
            }
            BraidException failure = ended;
            if (failure != null) {
                throw failure;
            }
            return null;
        });
    }
}
