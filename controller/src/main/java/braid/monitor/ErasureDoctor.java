package braid.monitor;

import braid.catalog.Catalog;
import braid.catalog.Erasure;
import braid.model.Table;
import braid.model.Words;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells the operator of erasures that are overdue, or that will never end. */
final class ErasureDoctor {
    private static final long OVERDUE_MILLIS = 3_600_000;

    private ErasureDoctor() {}

    static List<Finding> examine(Catalog catalog, long nowMillis) {
        Map<Integer, List<Erasure>> byTable = new TreeMap<>();
        for (Erasure erasure : catalog.all(Erasure.UNFINISHED, "")) {
            if (erasure.isInterrupted(catalog) || nowMillis - erasure.askedAtMillis() > OVERDUE_MILLIS) {
                byTable.computeIfAbsent(erasure.table(), first -> new ArrayList<>())
                        .add(erasure);
            }
        }
        return byTable.values().stream()
                .map(erasures -> findingOf(erasures, catalog, nowMillis))
                .toList();
    }

    private static Finding findingOf(List<Erasure> erasures, Catalog catalog, long nowMillis) {
        Table table = catalog.table(erasures.get(0).table());
        String name = table == null ? "number " + erasures.get(0).table() : table.name();
        long askedAt = erasures.stream().mapToLong(Erasure::askedAtMillis).reduce(nowMillis, Math::min);
        return new Finding(
                Severity.WARNING,
                Ailment.ERASURE_OVERDUE,
                "table " + name,
                "Erased values of %s may still be on a disk. The oldest erasure was asked for %s ago."
                        .formatted(Words.count(erasures.size(), "key"), Phrases.time(nowMillis - askedAt)),
                erasures.stream().anyMatch(erasure -> erasure.isInterrupted(catalog))
                        ? "A restore or a recovery came in between. Repeat 'braid erase %s KEY --force' for each key that was erased in that time."
                                .formatted(name)
                        : "'braid erase %s KEY' says what it waits for. Start or remove the nodes that are down."
                                .formatted(name));
    }
}
