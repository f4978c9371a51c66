package braid.postgres;

import static java.util.Objects.requireNonNull;

import braid.postgres.CapturedChange.Op;
import braid.postgres.ChangeJson.Place;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Turns the slot's rows and truncations into changes. Each takes a fixed number of positions, whether or not it is
 * passed on.
 */
record LiveChanges(Output output, ChangeJson json, CapturedTables tables, Copier copier) {
    void onRow(PgOutput.RowChange change) throws SQLException, InterruptedException {
        output.onRecord(change.lsn());
        Place deletion = output.nextPlace();
        Place put = output.nextPlace();
        if (output.isLeftToCopy(change.relation(), change.lsn())) {
            return;
        }
        Optional<Table> admitted = tables.admit(change, deletion);
        if (admitted.isEmpty()) {
            return;
        }
        Table table = admitted.get();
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

    void onTruncate(PgOutput.Truncate truncate) throws SQLException, InterruptedException {
        output.onRecord(truncate.lsn());
        // Every sender lists the same tables, since none can enter or leave the publication while it is being
        // truncated.
        for (PgOutput.Relation relation : truncate.relations()) {
            Place place = output.nextPlace();
            if (output.isLeftToCopy(relation, truncate.lsn())) {
                continue;
            }
            Optional<Table> table = tables.admit(relation, place);
            if (table.isPresent()) {
                output.hand(json.sweep(place, table.get(), place.position()));
                copier.forget(table.get().id()); // Every row that it has from now on comes through the slot.
            }
        }
    }

    private void delete(Place place, Table table, Row row) throws SQLException, InterruptedException {
        output.hand(json.row(place, Op.DELETE, table, row, row));
        copier.onSettled(table, row);
    }
}
