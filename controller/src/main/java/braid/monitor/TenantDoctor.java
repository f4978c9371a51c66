package braid.monitor;

import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import braid.protocol.Use;
import java.util.List;

/** Names the tables, tokens and groups that use most of the cluster, and those that want more than their share. */
final class TenantDoctor {
    private TenantDoctor() {}

    static List<Use> heaviest(HealthSample sighting) {
        return Use.heaviest(usesIn(sighting), 1);
    }

    static List<Finding> examine(HealthSample sighting) {
        return Use.heaviest(usesIn(sighting), Integer.MAX_VALUE).stream()
                .filter(Use::heldBack)
                .map(use -> new Finding(
                        Severity.NOTE,
                        Ailment.HELD_BACK,
                        use.tenant().toString(),
                        "It " + use.describe()
                                + " and wants more, which waits or is refused so that others are served.",
                        "If that is a mistake, stop its clients. Otherwise " + remedyFor(use)))
                .toList();
    }

    private static String remedyFor(Use use) {
        return switch (use.resource()) {
            case WRITES, READS -> "add nodes, or faster disks.";
            case CONNECTIONS -> "spread them over more nodes, or raise max.connections.";
            case SUBSCRIPTIONS, MEMORY -> "spread them over more nodes, or give the nodes more memory.";
        };
    }

    private static List<Use> usesIn(HealthSample sighting) {
        return sighting.nodes.stream().flatMap(seen -> seen.heaviest().stream()).toList();
    }
}
