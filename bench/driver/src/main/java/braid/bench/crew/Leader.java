package braid.bench.crew;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;

/** Generator 0, whose clock is the crew's and which combines everyone's figures. Alone, it opens no socket. */
final class Leader implements Crew {
    private final Share share;
    private final SortedMap<Integer, Channel> followers;
    private final Collection<Channel> clocks;

    /** Leads the followers that have these channels, by their numbers, for figures and for the time. */
    Leader(Share share, SortedMap<Integer, Channel> followers, Collection<Channel> clocks) {
        this.share = share;
        this.followers = followers;
        this.clocks = clocks;
    }

    @Override
    public Share share() {
        return share;
    }

    @Override
    public long nowMicros() {
        return ownMicros();
    }

    @Override
    public long takeClockErrorMicros() {
        return 0;
    }

    @Override
    public <P, R> R pool(P part, Class<P> partType, Function<List<P>, R> combine, Class<R> resultType) {
        int index = 0;
        try {
            List<P> parts = new ArrayList<>(List.of(part));
            for (var follower : followers.entrySet()) {
                index = follower.getKey();
                parts.add(follower.getValue().receive(partType));
            }
            R result = combine.apply(parts);
            for (var follower : followers.entrySet()) {
                index = follower.getKey();
                follower.getValue().send(result);
            }
            return result;
        } catch (IOException e) {
            throw lost(index, e);
        }
    }

    @Override
    public void close() {
        followers.values().forEach(Channel::close);
        clocks.forEach(Channel::close);
    }

    /** Reads this machine's monotonic clock. */
    static long ownMicros() {
        return System.nanoTime() / 1000;
    }

    static BraidException lost(int generator, IOException cause) {
        return new BraidException(
                ErrorCode.CLOSED,
                "Lost generator " + generator + ", so the run cannot be checked (" + cause + "). See its output.");
    }
}
