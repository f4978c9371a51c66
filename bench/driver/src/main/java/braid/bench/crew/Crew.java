package braid.bench.crew;

import braid.bench.workload.Workload;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** The generators of one run, as one of them sees the others. All must make the same calls in the same order. */
public interface Crew extends AutoCloseable {
    Share share();

    /** Returns the leader's monotonic clock in microseconds, as well as it is known here. Any thread may call it. */
    long nowMicros();

    /** Returns the most by which {@link #nowMicros()} can have been wrong since the last call. */
    long takeClockErrorMicros();

    /** Waits for every generator's part, has the leader combine them, and returns the result to all. */
    <P, R> R pool(P part, Class<P> partType, Function<List<P>, R> combine, Class<R> resultType);

    @Override
    void close();

    /** Returns the crew of a run with one generator. */
    static Crew alone() {
        return new Leader(Share.ALL, new TreeMap<>(), List.of());
    }

    /** Meets the other generators at an address of generator 0, which listens there until all have come. */
    static Crew meet(Share share, InetSocketAddress leader, Workload workload) throws InterruptedException {
        try {
            return share.isLeader()
                    ? new Meeting(share, workload).hold(leader)
                    : new Follower(share, leader, workload, Leader::ownMicros);
        } catch (IOException e) {
            String attempt = share.isLeader() ? "listen for generators" : "reach generator 0";
            throw new BraidException(ErrorCode.UNAVAILABLE, "Cannot " + attempt + " at " + leader + ": " + e + ".");
        }
    }
}
