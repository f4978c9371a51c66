package braid.bench.crew;

import braid.bench.workload.Workload;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Generator 0, whose clock is the crew's and which combines everyone's figures. Alone, it opens no socket. */
final class Leader implements Crew {
    private static final int GREETING_MILLIS = 5000;

    private final Share share;
    private final Map<Integer, Channel> followers = new TreeMap<>();
    private final Map<Integer, Channel> clocks = new TreeMap<>();

    Leader(Share share) {
        this.share = share;
    }

    void awaitFollowers(InetSocketAddress address, Workload workload) throws IOException {
        try (ServerSocket server = new ServerSocket()) {
            server.setReuseAddress(true);
            server.bind(address, 2 * share.count());
            server.setSoTimeout(Greeting.PATIENCE_MILLIS);
            while (clocks.size() < share.count() - 1) {
                admit(new Channel(server.accept()), workload);
            }
        } catch (SocketTimeoutException e) {
            List<Integer> missing = IntStream.range(1, share.count())
                    .filter(index -> !clocks.containsKey(index))
                    .boxed()
                    .toList();
            throw new BraidException(ErrorCode.TIMED_OUT, "Generators " + missing + " never connected.");
        }
    }

    @Override
    public Share share() {
        return share;
    }

    @Override
    public long nowMicros() {
        return System.nanoTime() / 1000;
    }

    @Override
    public long clockErrorMicros() {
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
        clocks.values().forEach(Channel::close);
    }

    static BraidException lost(int generator, IOException cause) {
        return new BraidException(
                ErrorCode.CLOSED,
                "Lost generator " + generator + ", so the run cannot be checked (" + cause + "). See its output.");
    }

    private void admit(Channel channel, Workload workload) {
        try {
            channel.waitAtMost(GREETING_MILLIS);
            Greeting greeting = channel.receive(Greeting.class);
            Map<Integer, Channel> channels = greeting.isForClock() ? clocks : followers;
            String objection = objection(greeting, channels.containsKey(greeting.index()), workload);
            channel.send(objection);
            if (!objection.isEmpty()) {
                throw new IOException(objection);
            }
            channel.waitAtMost(Greeting.PATIENCE_MILLIS);
            channels.put(greeting.index(), channel);
            if (greeting.isForClock()) {
                Thread echo = new Thread(() -> tellTime(channel), "crew-clock");
                echo.setDaemon(true);
                echo.start();
            }
        } catch (IOException notOneOfOurs) {
            channel.close();
        }
    }

    private String objection(Greeting greeting, boolean isTaken, Workload workload) {
        if (greeting.count() != share.count() || greeting.index() < 1 || greeting.index() >= share.count()) {
            return "Generator 0 was told that there are " + share.count() + " generators. Give all the same count.";
        }
        if (greeting.workloadHash() != Greeting.hashOf(workload)) {
            return "Generator 0 has a different workload. Give all the same file and options.";
        }
        return isTaken ? "There is a generator " + greeting.index() + " already. Give each its own number." : "";
    }

    private void tellTime(Channel channel) {
        try {
            while (true) {
                channel.receiveTime();
                channel.sendTime(nowMicros());
            }
        } catch (IOException closed) {
            // The run is over, or the next exchange of figures will say that this follower is gone.
        }
    }
}
