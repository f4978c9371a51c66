package braid.monitor;

import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.GroupLag;
import java.util.List;

/**
 * What reports need of a group. Its streams are only counted, since all groups together can have millions.
 *
 * @param atMicros when its measuring began, by the loop's clock
 */
record MeasuredGroup(GroupLag lag, List<Finding> findings, int streams, long atMicros) {
    /** An older measurement no longer counts as the group's lag. */
    private static final long OLD_MILLIS = 45_000;

    static MeasuredGroup of(GroupProgress progress, long nowMillis, long atMicros) {
        return new MeasuredGroup(
                progress.lag(),
                GroupDoctor.examine(progress, nowMillis),
                progress.streams().size(),
                atMicros);
    }

    String name() {
        return lag.group().name();
    }

    boolean isUnattended() {
        return lag.group().workers().isEmpty();
    }

    /** A group whose lag says nothing, as once it has expired, counts as never caught up. */
    long caughtUpAtMicros() {
        return lag.hasLag() ? atMicros - lag.millis() * 1000 : Long.MIN_VALUE;
    }

    boolean isOld() {
        return lag.ageMillis() > OLD_MILLIS;
    }

    /** Returns this with its age, which an old measurement also states in words. */
    MeasuredGroup seenAt(long nowMicros) {
        long age = (nowMicros - atMicros) / 1000;
        if (age <= OLD_MILLIS) {
            return new MeasuredGroup(lag.aged(age, lag.problem()), findings, streams, atMicros);
        }
        String note = "It was last measured " + Phrases.time(age) + " ago.";
        return new MeasuredGroup(
                lag.aged(age, (lag.problem() + " " + note).strip()),
                findings.stream()
                        .map(each -> new Finding(
                                each.severity(),
                                each.ailment(),
                                each.subject(),
                                each.cause() + " " + note,
                                each.remedy()))
                        .toList(),
                streams,
                atMicros);
    }
}
