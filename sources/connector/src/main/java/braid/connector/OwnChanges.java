package braid.connector;

import braid.postgres.Checkpoint;
import braid.postgres.DatabaseUrl;
import braid.postgres.Position;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** What the capture would have said, had it seen rows go. */
final class OwnChanges {
    private OwnChanges() {}

    /** The operation is {@code drop} for the rows of a table, and {@code d} for one row. */
    static Bytes of(String op, SourceSpec spec, String schema, String table, Checkpoint checkpoint) {
        Position at = endOf(checkpoint.generation(), checkpoint.lsn());
        ObjectNode change = Json.object().put("op", op);
        change.putObject("source")
                .put("connector", "postgresql")
                .put("name", spec.name())
                .put("db", DatabaseUrl.parse(spec.url()).database())
                .put("schema", schema)
                .put("table", table)
                .put("txId", 0)
                .put("lsn", at.lsn())
                .put("ts_ms", checkpoint.commitMicros() / 1000)
                .put("ts_us", checkpoint.commitMicros())
                .put("position", at.toString());
        return Json.write(change);
    }

    /** A checkpoint's commit ends at its LSN, and the next commit can begin there. */
    static Position endOf(long generation, long checkpointLsn) {
        return new Position(generation, checkpointLsn - 1, 0);
    }
}
