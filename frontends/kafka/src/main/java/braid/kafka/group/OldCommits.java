package braid.kafka.group;

import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Readable;

/** Reads version 1 of OffsetCommit, which Kafka's classes have dropped. Old sarama sends it, and tells its program of no failure. */
public final class OldCommits {
    public static final int VERSION = 1;

    private OldCommits() {}

    public static void read(Readable body, OffsetCommitRequestData into) {
        into.setGroupId(readString(body))
                .setGenerationIdOrMemberEpoch(body.readInt())
                .setMemberId(readString(body));
        for (int topics = body.readInt(); topics > 0; topics--) {
            var topic = new OffsetCommitRequestTopic().setName(readString(body));
            into.topics().add(topic);
            for (int partitions = body.readInt(); partitions > 0; partitions--) {
                var partition = new OffsetCommitRequestPartition()
                        .setPartitionIndex(body.readInt())
                        .setCommittedOffset(body.readLong());
                body.readLong(); // The time from which Kafka counted the offset's retention.
                topic.partitions().add(partition.setCommittedMetadata(readString(body)));
            }
        }
    }

    /** Returns the version in which to write a reply. That to an old commit is laid out as the next version's. */
    public static short layoutOf(ApiMessage reply, short version) {
        return reply instanceof OffsetCommitResponseData && version == VERSION ? VERSION + 1 : version;
    }

    private static String readString(Readable body) {
        return body.readString(Math.max(0, body.readShort()));
    }
}
