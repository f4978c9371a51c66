package braid.postgres;

import braid.postgres.ChangeJson.Place;
import braid.postgres.Checkpoint.Suspension;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which tables are captured, and under which name and key. When a table's changes cannot be passed on faithfully, it is
 * suspended aloud. When it is captured again, or its rows changed behind the slot's back, it is copied.
 */
final class CapturedTables {
    private final Output output;
    private final ChangeJson json;
    private final Copier copier;
    private final Map<Long, Table> byOid = new HashMap<>();
    private Map<String, Table> tables;
    private Map<String, Suspension> suspended;
    private boolean surveyWanted = true;

    CapturedTables(Checkpoint start, Output output, ChangeJson json, Copier copier) {
        this.output = output;
        this.json = json;
        this.copier = copier;
        tables = start.tables();
        suspended = start.suspended();
        tables.values().forEach(table -> byOid.put(table.oid(), table));
    }

    Map<String, Table> captured() {
        return tables;
    }

    Map<String, Suspension> suspended() {
        return suspended;
    }

    void wantSurvey() {
        surveyWanted = true;
    }

    boolean takeSurveyWish() {
        boolean wanted = surveyWanted;
        surveyWanted = false;
        return wanted;
    }

    void onDescribed(PgOutput.Relation relation) {
        Table table = byOid.get(relation.oid());
        surveyWanted |= table == null || !table.layout().equals(relation.layout());
    }

    /** Returns the table of a change, if it is captured. If its name or key is not the known one, suspends it there. */
    Optional<Table> admit(PgOutput.Relation relation, Place place) throws SQLException, InterruptedException {
        Table table = byOid.get(relation.oid());
        if (table == null || fits(table, relation)) {
            return Optional.ofNullable(table);
        }
        String reason = table.id() + " has another name or key now.";
        output.hand(json.suspend(place, table, reason));
        copier.forget(table.id());
        Map<String, Table> rest = new HashMap<>(tables);
        rest.remove(table.id());
        Map<String, Suspension> more = new HashMap<>(suspended);
        more.put(table.id(), new Suspension(table, reason));
        replace(rest, more);
        surveyWanted = true;
        return Optional.empty();
    }

    private static boolean fits(Table table, PgOutput.Relation relation) {
        Set<String> identity = relation.identity();
        return table.name().equals(relation.name())
                && table.schema().equals(relation.schema())
                && identity.containsAll(table.key())
                && (relation.fullIdentity() || identity.size() == table.key().size());
    }

    /** Takes a survey's findings on, at its marker. Returns whether anything changed. */
    boolean apply(List<TableSurvey.Finding> findings) throws SQLException, InterruptedException {
        Map<String, Table> gone = new TreeMap<>(tables);
        suspended.forEach((id, suspension) -> gone.put(id, suspension.table()));
        for (TableSurvey.Finding found : findings) {
            gone.computeIfPresent(
                    found.table().id(),
                    (id, known) -> known.root().equals(found.table().root()) ? null : known);
        }
        Map<String, Table> nowCaptured = new HashMap<>();
        Map<String, Suspension> nowSuspended = new HashMap<>();
        for (Table table : gone.values()) {
            // A drop deletes rows. Only a saved suspension has them copied if the table is back after a crash.
            if (tables.containsKey(table.id())) {
                nowSuspended.put(table.id(), new Suspension(table, table.id() + " is no longer what it was."));
                copier.forget(table.id());
                surveyWanted = true;
            } else {
                output.hand(json.drop(output.nextPlace(), table));
            }
        }
        for (TableSurvey.Finding found : findings) {
            Table table = found.table();
            if (nowSuspended.containsKey(table.id())) {
                continue;
            }
            if (found.problem().isPresent()) {
                nowSuspended.put(table.id(), suspend(table, found.problem().get()));
            } else {
                capture(table);
                nowCaptured.put(table.id(), table);
            }
        }
        if (nowCaptured.equals(tables) && nowSuspended.equals(suspended)) {
            return false;
        }
        replace(nowCaptured, nowSuspended);
        return true;
    }

    private Suspension suspend(Table table, String reason) throws SQLException, InterruptedException {
        Suspension earlier = suspended.get(table.id());
        if (earlier == null || !earlier.reason().equals(reason)) {
            output.hand(json.suspend(output.nextPlace(), table, reason));
            copier.forget(table.id());
        }
        return new Suspension(table, reason);
    }

    private void capture(Table table) throws SQLException, InterruptedException {
        Table earlier = tables.get(table.id());
        if (earlier == null || !table.looksLike(earlier)) {
            output.hand(json.define(output.nextPlace(), table));
        }
        if (earlier == null || table.needsCopyAfter(earlier)) {
            copier.startCopy(table.id());
        }
    }

    private void replace(Map<String, Table> nowCaptured, Map<String, Suspension> nowSuspended) {
        tables = Map.copyOf(nowCaptured);
        suspended = Map.copyOf(nowSuspended);
        byOid.clear();
        tables.values().forEach(table -> byOid.put(table.oid(), table));
    }
}
