package braid.postgres;

import braid.postgres.ChangeJson.Place;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Turns the slot's rows and truncations into changes. Each takes a fixed number of positions, whether or not it is
 * passed on.
 */
record LiveChanges(Output output, RowOutput rows, CapturedTables tables) {
    void onRow(PgOutput.RowChange change) throws SQLException, InterruptedException {
        output.onRecord(change.lsn());
        Place deletion = output.nextPlace();
        Place put = output.nextPlace();
        if (output.isLeftToCopy(change.relation(), change.lsn())) {
            return;
        }
        Optional<Table> admitted = tables.admit(change, deletion);
        if (admitted.isPresent()) {
            rows.hand(admitted.get(), change.images(), deletion, put);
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
                output.hand(rows.json().sweep(place, table.get(), place.position()));
                // Every row that it has from now on comes through the slot.
                rows.copier().forget(table.get().id());
            }
        }
    }
}
