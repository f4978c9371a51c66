package braid.group;

import braid.group.GroupRecord.FeedName;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Member;
import braid.protocol.ReadProtocol.Located;
import braid.shard.Registers.Register;
import braid.wire.Records;
import java.util.List;
import java.util.Objects;

/** A {@link GroupRecord}, field for field, whose seats are only counted. That is far quicker to decode. */
record GroupRecordSummary(
        Kind kind,
        String owner,
        FeedName feed,
        Located start,
        List<Member> members,
        List<Skipped> seats,
        KafkaGroup kafka) {
    record Skipped() {}

    /** Returns a register's group as if it had no seats. */
    static GroupRecord decode(Register register) {
        GroupRecordSummary group = Records.decode(GroupRecordSummary.class, Objects.requireNonNull(register.value()));
        return new GroupRecord(group.kind, group.owner, group.feed, group.start, group.members, List.of(), group.kafka);
    }
}
