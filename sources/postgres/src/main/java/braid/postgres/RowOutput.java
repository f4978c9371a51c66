package braid.postgres;

import static java.util.Objects.requireNonNull;

import braid.postgres.CapturedChange.Op;
import braid.postgres.ChangeJson.Place;
import java.sql.SQLException;

/** Hands a row's change from the log to the sink, and tells the copier of it. A changed key makes it a delete and a put. */
record RowOutput(Output output, ChangeJson json, Copier copier) {
    void hand(Table table, RowImages change, Place deletion, Place put) throws SQLException, InterruptedException {
        Row before = change.before();
        Row after = change.after();
        if (after == null) {
            delete(deletion, table, requireNonNull(before));
            return;
        }
        boolean moved = before != null && !before.valuesOf(table.key()).equals(after.valuesOf(table.key()));
        if (moved) {
            delete(deletion, table, requireNonNull(before));
            output.hand(json.row(put, Op.CREATE, table, after, null));
        } else {
            output.hand(json.row(put, change.op(), table, after, before));
        }
        if (after.isWhole()) {
            copier.onSettled(table, after);
        } else {
            copier.onSentInPart(table, after, moved, put.position());
        }
    }

    private void delete(Place place, Table table, Row row) throws SQLException, InterruptedException {
        output.hand(json.row(place, Op.DELETE, table, row, row));
        copier.onSettled(table, row);
    }
}
