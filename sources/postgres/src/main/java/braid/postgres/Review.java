package braid.postgres;

import braid.postgres.TableSurvey.Finding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Holds one survey against the tables that were known and the {@link Doubts}, and tells which can no longer be trusted. */
final class Review {
    static final String UNHEARD = "is new, and its first changes may have been left out.";

    private final TableSurvey.Result survey;
    private final Map<String, Table> captured;
    private final DoubtTracker doubts;
    private final boolean everSurveyed;
    private final Map<String, Table> known = new TreeMap<>();
    private final Map<Long, Table> knownByOid = new HashMap<>();
    private final Set<Long> publishedRoots = new HashSet<>();
    private final Map<String, Table> tooNew = new HashMap<>();
    private final List<Finding> findings = new ArrayList<>();
    private final Map<Long, Table> found = new HashMap<>();
    private final Map<String, Table> foundById = new HashMap<>();
    private final Map<String, Table> vanished = new TreeMap<>();

    /** The roots under whose keys a table may have written while it was not their partition. */
    private final Set<List<String>> overwrittenRoots = new HashSet<>();

    /** The known tables are the captured and the suspended ones. */
    Review(
            TableSurvey.Result survey,
            Map<String, Table> captured,
            List<Table> knownTables,
            DoubtTracker doubts,
            boolean everSurveyed) {
        this.survey = survey;
        this.captured = captured;
        this.doubts = doubts;
        this.everSurveyed = everSurveyed;
        for (Table table : knownTables) {
            known.put(table.id(), table);
            knownByOid.put(table.oid(), table);
        }
        captured.values().stream()
                .map(Table::rootMembership)
                .filter(it -> it != 0)
                .forEach(publishedRoots::add);
        findings.addAll(keptUnderKeylessRoots());
        findings.forEach(finding -> found.put(finding.table().oid(), finding.table()));
        knownTables.stream().filter(doubts::wasWritten).filter(this::hasMoved).forEach(this::onWrittenAndMoved);
        findings.forEach(finding -> foundById.put(finding.table().id(), finding.table()));
        doubts.vanished(survey.snapshot(), found.keySet()).forEach(table -> vanished.put(table.id(), table));
        findings.stream().filter(Publisher::willListLater).map(Finding::table).forEach(this::onUnlisted);
        findings.removeIf(finding -> tooNew.containsKey(finding.table().id()));
    }

    List<Finding> findings() {
        return findings;
    }

    Set<Long> foundOids() {
        return found.keySet();
    }

    /** Returns the adopted partitions that came after the survey's snapshot, or are not listed yet. A later survey judges them. */
    Map<String, Table> tooNew() {
        return tooNew;
    }

    /** Returns the known tables whose rows no longer belong where they went. */
    List<Table> gone() {
        return known.values().stream()
                .filter(table -> !tooNew.containsKey(table.id()))
                .filter(table -> {
                    Table now = foundById.get(table.id());
                    return now == null || !now.root().equals(table.root());
                })
                .toList();
    }

    /** Returns the tables that came and went between two surveys, and whose names no other has. */
    List<Table> vanished() {
        return vanished.values().stream()
                .filter(table -> !foundById.containsKey(table.id()) && !known.containsKey(table.id()))
                .toList();
    }

    /** Returns whether the server may have left some of the table's changes out so far. */
    boolean isNewlyPublished(Table table) {
        Table earlier = captured.get(table.id());
        return (earlier == null || earlier.wasAdopted())
                ? !isNewUnderPublishedRoot(table)
                : earlier.membership() != table.membership();
    }

    /** Returns what readers must be told before the table is defined and copied. Call it once for each table. */
    Optional<String> doubtAbout(Table table) {
        Table earlier = captured.get(table.id());
        boolean misfits = doubts.takeMisfits(table, survey.snapshot());
        Table before = known.get(table.id());
        if (earlier == null
                && (!everSurveyed || (before != null && before.root().equals(table.root())))) {
            return Optional.empty(); // Its first copy, or the end of a suspension.
        } else if ((earlier == null || earlier.wasAdopted()) && !wasHeardFromItsFirstRow(table)) {
            return Optional.of(UNHEARD);
        } else if (earlier == null) {
            return Optional.empty();
        } else if (misfits || vanished.containsKey(table.id()) || !table.continues(earlier)) {
            return Optional.of("was altered, so its earlier rows may be out of date.");
        } else if (overwrittenRoots.contains(table.root())) {
            return Optional.of("shares its keys with a partition that may have changed after it was detached.");
        }
        return Optional.empty();
    }

    private boolean isNewUnderPublishedRoot(Table table) {
        Table earlier = knownByOid.get(table.oid());
        return publishedRoots.contains(table.rootMembership())
                && (earlier == null || (earlier.wasAdopted() && captured.containsKey(earlier.id())))
                && !doubts.wasSkipped(table.oid());
    }

    /** A table that has been rewritten may have been unlogged before. */
    private boolean wasHeardFromItsFirstRow(Table table) {
        return isNewUnderPublishedRoot(table)
                && survey.sendsAttached()
                && table.file() == table.oid()
                && !vanished.containsKey(table.id());
    }

    /** A new partition's changes come through its root, so it stays adopted until the publication lists it too. */
    private void onUnlisted(Table table) {
        Table earlier = known.getOrDefault(table.id(), table);
        Table byOid = knownByOid.getOrDefault(table.oid(), table);
        if (isNewUnderPublishedRoot(table)
                && earlier.equals(byOid)
                && table.hasStayedInPlaceSince(earlier)
                && !vanished.containsKey(table.id())) {
            tooNew.put(table.id(), earlier);
        }
    }

    private boolean hasMoved(Table partition) {
        Table now = found.get(partition.oid());
        return now == null || !now.hasStayedInPlaceSince(partition);
    }

    private void onWrittenAndMoved(Table partition) {
        if (captured.containsKey(partition.id())
                && partition.wasAdopted()
                && doubts.wasWrittenAfter(partition, survey.snapshot())) {
            tooNew.put(partition.id(), partition);
            findings.removeIf(
                    it -> it.table().oid() == partition.oid() || it.table().id().equals(partition.id()));
        } else {
            overwrittenRoots.add(partition.root());
        }
    }

    /**
     * Without a primary key of the root's, each partition is a table of its own. But while the key of a root that was followed is
     * being replaced, its rows must stay where they are.
     */
    private List<Finding> keptUnderKeylessRoots() {
        Set<Long> followed = new HashSet<>();
        for (Finding finding : survey.findings()) {
            Table earlier = knownByOid.get(finding.table().oid());
            finding.top()
                    .filter(top -> earlier != null && top.name().equals(earlier.root()))
                    .ifPresent(top -> followed.add(top.oid()));
        }
        return survey.findings().stream()
                .map(finding -> finding.top()
                        .filter(top ->
                                followed.contains(top.oid()) && !finding.table().sharesKeys())
                        .map(top -> suspendedUnder(top, finding))
                        .orElse(finding))
                .toList();
    }

    private static Finding suspendedUnder(TableSurvey.Top top, Finding finding) {
        String problem =
                "%s is a partition of %s, which has no primary key now. Add one, or drop the source and add it again."
                        .formatted(finding.table().id(), top.id());
        return finding.with(finding.table().withRoot(top.name()), List.of(problem));
    }
}
