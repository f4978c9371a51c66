package braid.monitor;

import braid.compaction.CompactionProtocol.ValueTrouble;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.List;

/** Tells the operator of tables whose latest values are incomplete, or are not being compacted. */
final class CompactionDoctor {
    private CompactionDoctor() {}

    static List<Finding> examine(HealthSample sighting) {
        return sighting.nodes.stream()
                .flatMap(seen -> seen.valueTroubles().stream())
                .distinct()
                .map(CompactionDoctor::findingOf)
                .toList();
    }

    private static Finding findingOf(ValueTrouble trouble) {
        String subject = "table " + trouble.table();
        return trouble.isIncomplete()
                ? new Finding(
                        Severity.WARNING,
                        Ailment.SNAPSHOT_INCOMPLETE,
                        subject,
                        "Its snapshots are refused: retention removed changes before their values were kept, or a record has no key.",
                        "Write every key again, and delete those that are gone. Then run 'braid table set %s --keep latest --complete'."
                                .formatted(trouble.table()))
                : new Finding(
                        Severity.WARNING,
                        Ailment.COMPACTION_STALLED,
                        subject,
                        "Its compaction has failed for a minute, which can hold up trims, snapshots and erasure. "
                                + trouble.obstacle(),
                        "A rewrite needs as much free disk as the table takes in a shard. Otherwise see 'braid cluster status'.");
    }
}
