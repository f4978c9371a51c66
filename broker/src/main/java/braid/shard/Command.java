package braid.shard;

import braid.protocol.WriteProtocol.Batch;
import braid.wire.Tag;
import java.util.List;

/** The payload of a log entry. */
public sealed interface Command {
    @Tag(1)
    record Append(List<Batch> batches) implements Command {}

    @Tag(2)
    record Update(List<Registers.Put> puts) implements Command {}

    /** Seals the open window early, and perhaps ends its history file. */
    @Tag(3)
    record Seal(boolean endFile) implements Command {}

    /** Drops the history files that lie wholly at or below a stamp. */
    @Tag(4)
    record Trim(long throughStamp) implements Command {}

    /** From now on, readers that start at the earliest change leave out those at or below a stamp. */
    @Tag(5)
    record MoveStart(long throughStamp) implements Command {}
}
