package braid.postgres;

import static java.util.Objects.requireNonNull;

import braid.postgres.ChangeJson.Place;
import braid.postgres.Checkpoint.Suspension;
import braid.postgres.TableSurvey.Finding;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which tables are captured, and under which name and key. When a table's changes cannot be passed on faithfully, it is
 * suspended aloud. A table stays trusted only while each survey finds that it {@linkplain Table#continues continues} the last,
 * and the stream has raised no {@link Doubts}. Otherwise it is suspended, defined again and copied.
 */
final class CapturedTables {
    private final Output output;
    private final ChangeJson json;
    private final Copier copier;
    private final NewPartitions newPartitions;
    private final FirstChanges firstChanges;
    private final DoubtTracker doubts;
    private final Map<Long, Table> byOid = new HashMap<>();
    private final Set<Long> suspendedOids = new HashSet<>();

    /** For each table, the last description that was held against its definition. */
    private final Map<Long, PgOutput.Relation> checked = new HashMap<>();

    private Map<String, Table> tables = Map.of();
    private Map<String, Suspension> suspended = Map.of();
    private Checkpoint.@Nullable Owed owed;
    private boolean surveyWanted = true;
    private boolean everSurveyed;

    CapturedTables(
            Checkpoint start,
            Output output,
            ChangeJson json,
            Copier copier,
            NewPartitions newPartitions,
            FirstChanges firstChanges) {
        this.output = output;
        this.json = json;
        this.copier = copier;
        this.newPartitions = newPartitions;
        this.firstChanges = firstChanges;
        doubts = new DoubtTracker(start.doubts());
        owed = start.owed();
        everSurveyed = start.heardThroughMicros() != 0
                || owed != null
                || !start.tables().isEmpty();
        replace(start.tables(), start.suspended());
    }

    Map<String, Table> captured() {
        return tables;
    }

    Map<String, Suspension> suspended() {
        return suspended;
    }

    DoubtTracker doubts() {
        return doubts;
    }

    Checkpoint.@Nullable Owed owed() {
        return owed;
    }

    /**
     * Defines the tables that are owed, and begins to capture them. A checkpoint that has them must be saved, and no round may run.
     *
     * @param isResumed whether an earlier session saved that
     */
    void defineOwed(boolean isResumed) throws SQLException, InterruptedException {
        Checkpoint.Owed due = requireNonNull(owed);
        owed = null;
        output.goOnAt(due);
        Map<String, Table> more = new HashMap<>(tables);
        Map<String, Suspension> rest = new HashMap<>(suspended);
        List<Table> unheard = new ArrayList<>();
        for (Table table : due.tables()) {
            if (due.unheard().contains(table.oid())) {
                unheard.add(table);
            } else {
                output.hand(json.define(output.nextPlace(), table));
            }
        }
        if (!unheard.isEmpty()) {
            firstChanges.send(unheard, due.commitLsn(), isResumed);
        }
        for (Table table : due.tables()) {
            copier.startCopy(table.id());
            more.put(table.id(), table);
            rest.remove(table.id());
        }
        replace(more, rest);
    }

    /** Returns a test that any thread may use. The tables of a first survey are not new, since they may be older than the slot. */
    LongPredicate newOids() {
        if (!everSurveyed || !output.numbering().byRecord()) {
            return oid -> false;
        }
        Set<Long> known = new HashSet<>(byOid.keySet());
        known.addAll(suspendedOids);
        return oid -> !known.contains(oid);
    }

    void wantSurvey() {
        surveyWanted = true;
    }

    boolean takeSurveyWish() {
        boolean wanted = surveyWanted;
        surveyWanted = false;
        return wanted;
    }

    /** Returns the table of a row, if it is captured. If the row lacks that table's key, suspends the table there. */
    Optional<Table> admit(PgOutput.RowChange change, Place place) throws SQLException, InterruptedException {
        Optional<Table> table = admit(change.relation(), place);
        if (table.isPresent() && !change.images().hasValuesOf(table.get().key())) {
            return refuse(table.get(), place);
        }
        // A truncation does not count, since it removes only the partition's own rows.
        table.filter(Table::sharesKeys)
                .ifPresent(
                        it -> doubts.onPartitionWritten(it, place.transaction().xid()));
        return table;
    }

    /** Returns the table of a change, if it is captured. If its name or key is not the known one, suspends it there. */
    @SuppressWarnings("ReferenceEquality") // The parser keeps the object until the table is described again.
    Optional<Table> admit(PgOutput.Relation relation, Place place) throws SQLException, InterruptedException {
        int xid = place.transaction().xid();
        Table table = byOid.get(relation.oid());
        if (table == null) {
            return adopt(relation, xid) ? admit(relation, place) : Optional.empty();
        }
        if (checked.get(table.oid()) != relation) {
            if (!fits(table, relation)) {
                return refuse(table, place);
            } else if (!table.layout().equals(relation.layout())) {
                doubts.onOtherLayout(table, relation.layout(), xid);
                surveyWanted = true;
            }
            checked.put(table.oid(), relation);
        }
        if (table.wasAdopted()) {
            doubts.onPartitionWritten(table, xid); // It tells a survey whether it is too early for the partition.
        }
        return Optional.of(table);
    }

    /** The schema is left to the survey, since a server before release 16 goes on sending a renamed schema's old name. */
    private static boolean fits(Table table, PgOutput.Relation relation) {
        Set<String> identity = relation.identity();
        return table.name().equals(relation.name())
                && identity.containsAll(table.key())
                && (relation.fullIdentity() || identity.size() == table.key().size());
    }

    private boolean adopt(PgOutput.Relation relation, int xid) throws SQLException, InterruptedException {
        if (suspendedOids.contains(relation.oid()) || doubts.wasSkipped(relation.oid())) {
            return false;
        }
        Set<String> ids = new HashSet<>(tables.keySet());
        ids.addAll(suspended.keySet());
        Optional<Table> partition = newPartitions.decide(relation, xid, tables.values(), ids, doubts);
        if (partition.isPresent()) {
            Map<String, Table> more = new HashMap<>(tables);
            more.put(partition.get().id(), partition.get());
            replace(more, suspended);
            surveyWanted = true;
        }
        return partition.isPresent();
    }

    private Optional<Table> refuse(Table table, Place place) throws SQLException, InterruptedException {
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

    /**
     * Takes a survey's findings on, at its marker. The tables that were not captured so far are only {@linkplain #owed owed} then.
     * Returns whether any definition or suspension changes.
     */
    boolean apply(TableSurvey.Result survey, NewTables newTables, long markerXid)
            throws SQLException, InterruptedException {
        Map<Boolean, List<Table>> byExclusion = Stream.concat(
                        tables.values().stream(), suspended.values().stream().map(Suspension::table))
                .collect(Collectors.partitioningBy(survey::excludes));
        List<Table> known = requireNonNull(byExclusion.get(false));
        exclude(requireNonNull(byExclusion.get(true)), known);
        Review review = new Review(survey, tables, known, doubts, everSurveyed);
        Map<String, Table> nowCaptured = new HashMap<>(review.tooNew());
        Map<String, Suspension> nowSuspended = new HashMap<>();
        for (Table table : review.gone()) {
            // A drop deletes rows. Only a saved suspension has them copied if the table is back after a crash.
            if (tables.containsKey(table.id())) {
                nowSuspended.put(table.id(), suspend(table, table.id() + " is no longer what it was."));
                surveyWanted = true;
            } else {
                output.hand(json.drop(output.nextPlace(), table));
            }
        }
        List<Table> heardFromNow = new ArrayList<>();
        List<Table> beginning = new ArrayList<>();
        Set<Long> unheard = new HashSet<>();
        for (Finding found : review.findings()) {
            Table table = found.table();
            if (nowSuspended.containsKey(table.id())) {
                continue;
            }
            if (found.problems().isEmpty()) {
                boolean newlyHeard = review.isNewlyPublished(table);
                Optional<String> doubt = review.doubtAbout(table);
                Table earlier = tables.get(table.id());
                if (earlier == null && doubt.isPresent() && newTables.oids().contains(table.oid())) {
                    unheard.add(table.oid());
                } else {
                    if (newlyHeard) {
                        heardFromNow.add(table);
                    }
                    if (doubt.isPresent()) {
                        suspend(table, table.id() + " " + doubt.get());
                    }
                }
                if (earlier == null) {
                    beginning.add(table);
                } else {
                    goOn(table, earlier, doubt.isPresent(), newlyHeard, survey.snapshot(), markerXid);
                }
                nowCaptured.put(table.id(), table);
            } else {
                nowSuspended.put(table.id(), suspend(table, String.join(" ", found.problems())));
            }
        }
        for (Table table : review.vanished()) {
            String reason = table.id() + " was dropped or detached before the source found whose partition it was."
                    + " Its changes were left out.";
            nowSuspended.put(table.id(), suspend(table, reason));
            surveyWanted = true;
        }
        output.onPublished(heardFromNow);
        doubts.onSurveyed(survey.snapshot(), review.foundOids(), nowCaptured.keySet(), nowSuspended.keySet());
        doubts.keepFailuresOf(
                id -> copier.copies().containsKey(id) || copier.rereads().containsKey(id));
        everSurveyed = true;
        checked.clear();
        if (nowCaptured.equals(tables) && nowSuspended.equals(suspended)) {
            return false;
        }
        for (Table table : beginning) {
            nowCaptured.remove(table.id());
            Optional.ofNullable(suspended.get(table.id())).ifPresent(still -> nowSuspended.put(table.id(), still));
        }
        owed = beginning.isEmpty() ? null : output.owe(beginning, unheard);
        replace(nowCaptured, nowSuspended);
        return true;
    }

    private void exclude(List<Table> excluded, List<Table> others) throws SQLException, InterruptedException {
        Set<List<String>> roots = new HashSet<>();
        for (Table table : excluded) {
            suspend(table, table.id() + " is no longer among the source's tables. Its rows stay as they are.");
            if (roots.add(table.root()) && others.stream().map(Table::root).noneMatch(table.root()::equals)) {
                output.onExcluded(table);
            }
        }
    }

    private Suspension suspend(Table table, String reason) throws SQLException, InterruptedException {
        Suspension earlier = suspended.get(table.id());
        if (earlier == null || !earlier.reason().equals(reason)) {
            output.hand(json.suspend(output.nextPlace(), table, reason));
            copier.forget(table.id());
        }
        return new Suspension(table, reason);
    }

    private void goOn(
            Table table, Table earlier, boolean doubted, boolean newlyHeard, Snapshot snapshot, long markerXid)
            throws SQLException, InterruptedException {
        boolean needsCopy = earlier.wasAdopted() || doubted;
        if (needsCopy || !table.looksLike(earlier)) {
            output.hand(json.define(output.nextPlace(), table));
        }
        if (table.isRelabelledSince(earlier) && !newlyHeard) {
            doubts.onRelabelled(table, markerXid);
            surveyWanted = true;
        } else if (doubts.takeDueCopy(table, snapshot) || needsCopy) {
            copier.startCopy(table.id());
        }
    }

    private void replace(Map<String, Table> nowCaptured, Map<String, Suspension> nowSuspended) {
        tables = Map.copyOf(nowCaptured);
        suspended = Map.copyOf(nowSuspended);
        byOid.clear();
        tables.values().forEach(table -> byOid.put(table.oid(), table));
        suspendedOids.clear();
        suspended.values().forEach(it -> suspendedOids.add(it.table().oid()));
    }
}
