package braid.replication;

import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.raft.HardState;
import braid.raft.Tombstone;
import braid.replication.ReplicationProtocol.KnownProcess;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Fields;
import braid.wire.Records;
import braid.wire.Tag;
import java.util.List;

/** A record in the journal. Writing a shard's present state again changes nothing, so it may be cut off anywhere. */
sealed interface Stored {
    int shard();

    @Tag(1)
    record State(int shard, HardState state) implements Stored {}

    /**
     * Entries that replace all from the index of the first, or, if they are copies, replace nothing.
     *
     * @param commit the commit index at the time
     */
    @Tag(2)
    record Entries(int shard, List<Entry> entries, boolean copies, long commit) implements Stored {
        static final Fields<Entries> FIELDS = new Fields<>() {
            @Override
            public void write(ByteWriter out, Entries more) {
                out.writeSigned(more.shard());
                Records.writeList(out, Entry.class, more.entries());
                out.writeByte(more.copies() ? 1 : 0);
                out.writeSigned(more.commit());
            }

            @Override
            public Entries read(ByteReader in) {
                return new Entries(
                        (int) in.readSigned(),
                        Records.readList(in, Entry.class),
                        in.readByte() != 0,
                        in.hasRemaining() ? in.readSigned() : 0);
            }
        };
    }

    /** A checkpoint that replaces the entries up to its index, or all of them. */
    @Tag(3)
    record Saved(int shard, Checkpoint checkpoint, boolean replacesLog) implements Stored {}

    /** Replaces all that came before for the shard. */
    @Tag(4)
    record Removed(int shard, Tombstone tombstone) implements Stored {}

    /** Adds to the {@link NodeProcesses}. Whatever is saved with the help of a process comes after this in the journal. */
    @Tag(5)
    record Met(List<KnownProcess> processes) implements Stored {
        /** Returns no shard's number. */
        @Override
        public int shard() {
            return Integer.MIN_VALUE;
        }
    }
}
