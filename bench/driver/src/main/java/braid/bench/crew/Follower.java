package braid.bench.crew;

import braid.bench.workload.Workload;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** A generator other than the first: keeps its clock set to the leader's, and sends the leader its figures. */
final class Follower implements Crew {
    private static final int FIRST_TRIPS = 16;
    /** Few, since one machine answers every follower. The best trip of many rounds stands until it has aged. */
    private static final int TRIPS_EACH_ROUND = 2;

    private static final int ROUND_MILLIS = 500;

    private final Share share;
    private final LongSupplier ownClock;
    private final ClockEstimate estimate = new ClockEstimate();
    private final Channel figures;
    private final Channel clock;

    Follower(Share share, InetSocketAddress leader, Workload workload, LongSupplier ownClock)
            throws IOException, InterruptedException {
        this.share = share;
        this.ownClock = ownClock;
        figures = connect(leader, new Greeting(share.index(), share.count(), Greeting.hashOf(workload), false));
        clock = connect(leader, new Greeting(share.index(), share.count(), Greeting.hashOf(workload), true));
        compareClocks(FIRST_TRIPS);
        Thread keeper = new Thread(this::keepTime, "crew-clock");
        keeper.setDaemon(true);
        keeper.start();
    }

    @Override
    public Share share() {
        return share;
    }

    @Override
    public long nowMicros() {
        return ownClock.getAsLong() + estimate.offset();
    }

    @Override
    public long takeClockErrorMicros() {
        return estimate.takeWorstError(ownClock.getAsLong());
    }

    @Override
    public <P, R> R pool(P part, Class<P> partType, Function<List<P>, R> combine, Class<R> resultType) {
        try {
            figures.send(part);
            return figures.receive(resultType);
        } catch (IOException e) {
            throw Leader.lost(0, e);
        }
    }

    @Override
    public void close() {
        figures.close();
        clock.close();
    }

    private static Channel connect(InetSocketAddress leader, Greeting greeting)
            throws IOException, InterruptedException {
        Channel channel = new Channel(dial(leader));
        channel.send(greeting);
        String objection = channel.receive(String.class);
        if (!objection.isEmpty()) {
            channel.close();
            throw new BraidException(ErrorCode.CONFLICT, objection);
        }
        return channel;
    }

    /** Keeps trying, since the leader may be the last to start. */
    private static Socket dial(InetSocketAddress leader) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + Greeting.PATIENCE_MILLIS * 1_000_000L;
        while (true) {
            Socket socket = new Socket();
            try {
                socket.connect(leader, 5000);
                return socket;
            } catch (IOException e) {
                socket.close();
                if (System.nanoTime() > deadline) {
                    throw e;
                }
                Thread.sleep(200);
            }
        }
    }

    private void keepTime() {
        try {
            while (true) {
                Thread.sleep(ROUND_MILLIS);
                compareClocks(TRIPS_EACH_ROUND);
            }
        } catch (IOException | InterruptedException closed) {
            // The run is over, or the next exchange of figures will say that the leader is gone.
        }
    }

    private void compareClocks(int trips) throws IOException {
        for (int trip = 0; trip < trips; trip++) {
            long sent = ownClock.getAsLong();
            clock.sendTime(sent);
            long theirs = clock.receiveTime();
            estimate.offer(sent, theirs, ownClock.getAsLong());
        }
    }
}
