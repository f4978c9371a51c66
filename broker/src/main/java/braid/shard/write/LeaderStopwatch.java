package braid.shard.write;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.LeaderTime;
import braid.replication.Replica;
import org.jspecify.annotations.Nullable;

/**
 * The stopwatch by which a shard's leader judges the {@linkplain braid.protocol.Deadlines deadlines} of writes. It starts
 * anew in each term, so what was meant for an earlier leader is late even if this machine's time has stood still.
 */
public final class LeaderStopwatch {
    private final Loop loop;
    private final Replica replica;
    private long term = -1;
    private int name;
    private long startedAt;

    public LeaderStopwatch(Loop loop, Replica replica) {
        this.loop = loop;
        this.replica = replica;
    }

    public LeaderTime now() {
        if (term != replica.term()) {
            term = replica.term();
            name = loop.random().nextInt(1, Integer.MAX_VALUE);
            startedAt = loop.nowMicros();
        }
        return new LeaderTime(name, (loop.nowMicros() - startedAt) / 1000);
    }

    public static boolean hasPassed(@Nullable LeaderTime deadline, LeaderTime now) {
        return deadline != null && (deadline.tenure() != now.tenure() || deadline.millis() < now.millis());
    }

    static BraidException tooLate(int shard) {
        return new BraidException(ErrorCode.TIMED_OUT, "The write reached the leader of shard " + shard + " late.", 1);
    }
}
