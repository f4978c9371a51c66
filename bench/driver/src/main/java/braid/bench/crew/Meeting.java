package braid.bench.crew;

import braid.bench.workload.Workload;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers the followers at generator 0. Each connection has a thread, so one that is slow holds up no other. */
final class Meeting {
    private static final Logger LOG = LoggerFactory.getLogger(Meeting.class);
    private static final int REMIND_MILLIS = 15_000;

    private final Share share;
    private final Workload workload;
    private final SortedMap<Integer, Channel> followers = new ConcurrentSkipListMap<>();
    private final SortedMap<Integer, Channel> clocks = new ConcurrentSkipListMap<>();
    private final CountDownLatch absent;

    Meeting(Share share, Workload workload) {
        this.share = share;
        this.workload = workload;
        absent = new CountDownLatch(share.count() - 1);
    }

    /** Listens until every follower has come. */
    Leader hold(InetSocketAddress address) throws IOException, InterruptedException {
        Leader leader = new Leader(share, followers, clocks.values());
        try (ServerSocket server = new ServerSocket()) {
            server.setReuseAddress(true);
            server.bind(address, 2 * share.count());
            spawn("crew-meeting", () -> accept(server));
            for (int waited = 0; !absent.await(REMIND_MILLIS, TimeUnit.MILLISECONDS); ) {
                waited += REMIND_MILLIS;
                if (waited >= Greeting.PATIENCE_MILLIS) {
                    leader.close();
                    throw new BraidException(ErrorCode.TIMED_OUT, "Generators " + missing() + " never connected.");
                }
                LOG.warn("Still waiting for generators {}.", missing());
            }
        }
        return leader;
    }

    private List<Integer> missing() {
        return IntStream.range(1, share.count())
                .filter(index -> !clocks.containsKey(index))
                .boxed()
                .toList();
    }

    private void accept(ServerSocket server) {
        try {
            while (true) {
                Channel channel = new Channel(server.accept());
                spawn("crew-follower", () -> serve(channel));
            }
        } catch (IOException closed) {
            // All have come, or the leader will say who has not.
        }
    }

    private void serve(Channel channel) {
        try {
            Greeting greeting = channel.receive(Greeting.class);
            String objection = admit(greeting, channel);
            channel.send(objection);
            if (!objection.isEmpty()) {
                channel.close();
            } else if (greeting.isForClock()) { // A follower's second connection, made once its first was answered.
                absent.countDown();
                tellTime(channel);
            }
        } catch (IOException gone) {
            channel.close(); // If it was a follower's, the next exchange of figures will say so.
        }
    }

    /** Gives the channel its place, or returns why not. */
    private String admit(Greeting greeting, Channel channel) {
        if (greeting.count() != share.count() || greeting.index() < 1 || greeting.index() >= share.count()) {
            return "Generator 0 was told that there are " + share.count() + " generators. Give all the same count.";
        }
        if (greeting.workloadHash() != Greeting.hashOf(workload)) {
            return "Generator 0 has a different workload. Give all the same file and options.";
        }
        boolean isTaken = (greeting.isForClock() ? clocks : followers).putIfAbsent(greeting.index(), channel) != null;
        return isTaken ? "There is a generator " + greeting.index() + " already. Give each its own number." : "";
    }

    private static void tellTime(Channel channel) throws IOException {
        while (true) {
            channel.receiveTime();
            channel.sendTime(Leader.ownMicros());
        }
    }

    private static void spawn(String name, Runnable work) {
        Thread thread = new Thread(work, name);
        thread.setDaemon(true);
        thread.start();
    }
}
