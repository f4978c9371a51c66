package braid.monitor;

import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.MonitorProtocol.GroupLag;
import java.util.List;

/** How far one group has come. If it could not be asked at all, it has no streams and {@code problem} says why. */
record GroupProgress(GroupSummary group, List<Stream> streams, String problem) {
    /**
     * One stream, and the age at which retention may remove a change of it.
     *
     * @param isLeft whether it is of a topic that the group's running consumers no longer read
     */
    record Stream(StreamStatus status, long keptMillis, boolean expired, boolean isLeft) {
        long lagMillis() {
            return status.lag().millis();
        }

        long expiresInMillis() {
            return expired ? 0 : Math.max(0, keptMillis - lagMillis());
        }
    }

    GroupLag lag() {
        return new GroupLag(
                group,
                streams.stream()
                        .mapToLong(stream -> stream.status.lag().changes())
                        .sum(),
                streams.stream().mapToLong(Stream::lagMillis).max().orElse(0),
                streams.stream()
                        .filter(stream -> !stream.isLeft)
                        .mapToLong(Stream::expiresInMillis)
                        .min()
                        .orElse(Long.MAX_VALUE),
                (int) streams.stream()
                        .filter(stream -> stream.status.waiting() != null)
                        .count(),
                streams.stream()
                        .map(stream -> stream.status.lag().problem())
                        .filter(why -> !why.isEmpty())
                        .findFirst()
                        .orElse(problem),
                0);
    }
}
