package braid.replication;

import braid.raft.Checkpoint;
import braid.raft.RaftMessage;
import braid.raft.RaftMessage.Install;
import braid.raft.RaftMessage.InstallPart;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a checkpoint into parts that fit in a message, and joins those that come from one node. */
final class CheckpointParts {
    private static final int PART_BYTES = 1 << 20;

    /** Equal for the parts of one checkpoint. */
    private record Origin(int shard, long incarnation, long index) {}

    private @Nullable Origin origin;
    private byte[] state = new byte[0];
    private int received;

    /** Returns the messages that stand for one, which must be sent with no others between them. */
    static List<RaftMessage> cut(RaftMessage message, Checkpoint checkpoint) {
        Bytes whole = checkpoint.state();
        if (whole.length() <= PART_BYTES) {
            return List.of(message);
        }
        List<RaftMessage> parts = new ArrayList<>();
        for (int offset = 0; offset < whole.length(); offset += PART_BYTES) {
            Bytes part = whole.slice(offset, Math.min(PART_BYTES, whole.length() - offset));
            parts.add(message.with(new InstallPart(withState(checkpoint, part), offset, whole.length())));
        }
        return parts;
    }

    /** Takes each message, and returns it once it is whole. If a part is lost, the leader offers the checkpoint again. */
    @Nullable
    RaftMessage join(RaftMessage message) {
        if (!(message.body() instanceof InstallPart next)) {
            forget();
            return message;
        }
        Origin from = new Origin(message.shard(), message.from(), next.part().index());
        if (next.offset() == 0) {
            origin = from;
            state = new byte[next.totalBytes()];
            received = 0;
        }
        if (!from.equals(origin) || next.offset() != received) {
            forget();
            return null;
        }
        Bytes part = next.part().state();
        System.arraycopy(part.array(), part.offset(), state, received, part.length());
        received += part.length();
        if (received < state.length) {
            return null;
        }
        Checkpoint whole = withState(next.part(), Bytes.of(state));
        forget();
        return message.with(new Install(whole));
    }

    void forget() {
        if (origin != null) {
            origin = null;
            state = new byte[0];
        }
    }

    private static Checkpoint withState(Checkpoint of, Bytes state) {
        return new Checkpoint(of.index(), of.term(), of.stamp(), of.members(), state);
    }
}
