package braid.monitor;

import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.GroupLag;
import java.util.List;

/** What reports need of a group. Its streams are only counted, since all groups together can have millions. */
record MeasuredGroup(GroupLag lag, List<Finding> findings, int streams) {
    static MeasuredGroup of(GroupProgress progress, long nowMillis) {
        return new MeasuredGroup(
                progress.lag(),
                GroupDoctor.examine(progress, nowMillis),
                progress.streams().size());
    }
}
