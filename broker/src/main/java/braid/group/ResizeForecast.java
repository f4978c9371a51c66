package braid.group;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.group.CoordinatorProtocol.RequireRoomForStreams;
import braid.host.HeapShare;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.shard.RegisterRoom;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.Bytes;
import braid.wire.Records;

/** Weighs a node's groups as they will be once all have the seats of their feeds' streams, so that a resize ends no worker. */
final class ResizeForecast {
    private ResizeForecast() {}

    static void requireRoom(RequireRoomForStreams resize, Shards shards) {
        Catalog catalog = shards.context.catalog();
        long weight = 0;
        boolean anyGrows = false;
        for (Shard shard : shards.all()) {
            long stored = 0;
            boolean grows = false;
            for (Register register : GroupRegister.allIn(shard)) {
                Bytes value = requireNonNull(register.value());
                GroupRecordSummary group = Records.decode(GroupRecordSummary.class, value);
                int seats = group.seats().size();
                int then =
                        seats == 0 ? 0 : Math.max(seats, streamsOf(group.feed().id(), resize, catalog));
                long bytes = value.length() + (then == seats ? 0 : (then - seats) * bytesOfASeat(register, seats));
                stored += bytes + register.key().length() + RegisterRoom.OVERHEAD_BYTES;
                weight += GroupRoom.weightOf(bytes, then).all();
                grows |= then > seats && group.feed().id() == resize.feed();
            }
            if (grows && stored > RegisterRoom.quotaOfGroups()) {
                throw refusal(
                        resize, "the %d MiB of shard %d".formatted(RegisterRoom.quotaOfGroups() >> 20, shard.id()));
            }
            anyGrows |= grows;
        }
        if (anyGrows && weight > HeapShare.GROUPS.of(shards.context.host())) {
            throw refusal(
                    resize,
                    "their part of the heap of %d MiB on node %d"
                            .formatted(shards.context.host().heapBytes() >> 20, shards.context.self()));
        }
    }

    private static int streamsOf(int id, RequireRoomForStreams resize, Catalog catalog) {
        if (id == resize.feed()) {
            return resize.streams();
        }
        Feed feed = catalog.feed(id);
        return feed == null ? 0 : feed.streams();
    }

    private static long bytesOfASeat(Register register, int seats) {
        long without = Records.encode(GroupRecord.class, GroupRecordSummary.decode(register))
                .length();
        return (requireNonNull(register.value()).length() - without + seats - 1L) / seats;
    }

    private static BraidException refusal(RequireRoomForStreams resize, String room) {
        return new BraidException(
                ErrorCode.TOO_LARGE,
                "With %d streams the groups would not fit into %s. Choose fewer, or drop groups that are not needed."
                        .formatted(resize.streams(), room));
    }
}
