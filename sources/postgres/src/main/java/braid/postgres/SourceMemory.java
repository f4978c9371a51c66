package braid.postgres;

import java.util.function.LongSupplier;

/**
 * The memory of all sources of a process. A source that holds one part waits only for a later one, and the last is freed by the
 * sink alone.
 *
 * @param chunks rows that are read by query, until their marker comes
 * @param messages large rows from the slot, while they become JSON
 * @param notes what is kept of live changes for the sake of chunks. Nobody waits for it.
 * @param writes changes that are not saved yet
 */
public record SourceMemory(Budget chunks, Budget messages, Budget notes, Budget writes) {
    public static SourceMemory of(LongSupplier bytes) {
        return new SourceMemory(part(bytes, 3), part(bytes, 1), part(bytes, 2), part(bytes, 2));
    }

    private static Budget part(LongSupplier bytes, int eighths) {
        return new Budget(() -> bytes.getAsLong() / 8 * eighths);
    }
}
