package braid.monitor;

import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.GroupLag;
import braid.protocol.MonitorProtocol.Severity;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses what a report says of a cluster that has more groups than one reply holds. */
final class Digest {
    private static final long LIST_BYTES = 5 << 20;

    private Digest() {}

    /** Returns the lags by name. If they are too many, those of groups with workers are kept, and then the longest. */
    static List<GroupLag> ofGroups(List<MeasuredGroup> measured) {
        List<GroupLag> byWeight = measured.stream()
                .map(MeasuredGroup::lag)
                .sorted(Comparator.<GroupLag, Boolean>comparing(
                                lag -> lag.group().workers().isEmpty())
                        .thenComparingLong(lag -> -lag.millis()))
                .toList();
        return head(GroupLag.class, byWeight).stream()
                .sorted(Comparator.comparing(lag -> lag.group().name()))
                .toList();
    }

    /** Returns the first findings, and one more if findings or groups are left out. */
    static List<Finding> ofFindings(List<Finding> gravestFirst, List<MeasuredGroup> measured) {
        List<Finding> kept = new ArrayList<>(head(Finding.class, gravestFirst));
        int findingsLeftOut = gravestFirst.size() - kept.size();
        int groupsLeftOut = measured.size() - ofGroups(measured).size();
        if (findingsLeftOut > 0 || groupsLeftOut > 0) {
            kept.add(new Finding(
                    Severity.WARNING,
                    Ailment.LAG_UNKNOWN,
                    "all groups",
                    "There are too many for one report. The page and the metrics leave out %d groups, and this list %d findings."
                            .formatted(groupsLeftOut, findingsLeftOut),
                    "Drop the groups that nobody uses. 'braid group list' and 'braid group show' reach them all."));
        }
        return kept;
    }

    private static <T> List<T> head(Class<T> type, List<T> all) {
        long bytes = 0;
        int count = 0;
        while (count < all.size()
                && (bytes += Records.encode(type, all.get(count)).length()) <= LIST_BYTES) {
            count++;
        }
        return all.subList(0, count);
    }
}
