package braid.simulation;

import braid.client.GroupOptions;
import braid.model.Feed;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** A team of a random kind whose workers stall, crash, leave and are replaced. */
final class Turnover implements Readers {
    private final SimTeam team;
    private final RandomGenerator random;
    private final List<SimHost> clients;
    private final Consumer<String> log;
    private final boolean automatic;
    private final int size;
    private final List<SimTeam.Worker> seats = new ArrayList<>();

    /** Those that run on beside their successors, as in a rolling deployment. */
    private final List<SimTeam.Worker> replaced = new ArrayList<>();

    /** Starts the workers, and keeps their machines in {@code clients}. */
    Turnover(SimCluster cluster, Feed feed, List<SimHost> clients, Consumer<String> log) {
        this.random = cluster.random();
        this.clients = clients;
        this.log = log;
        this.automatic = random.nextBoolean();
        this.size = random.nextInt(2, 4);
        boolean ownCursors = random.nextBoolean();
        this.team = new SimTeam(cluster, "team", feed, ownCursors);
        log.accept("a team of %d; automatic sharing: %s; own cursors: %s".formatted(size, automatic, ownCursors));
        for (int seat = 0; seat < size; seat++) {
            seats.add(hire(seat));
        }
    }

    @Override
    public void disturb() {
        int seat = random.nextInt(size);
        SimTeam.Worker worker = seats.get(seat);
        int choice = random.nextInt(6);
        log.accept(List.of("crashes: ", "leaves: ", "gets a successor: ", "goes on: ", "stalls: ", "stalls: ")
                        .get(choice)
                + worker);
        switch (choice) {
            case 0 -> worker.crash();
            case 1 -> worker.leave();
            case 2 -> replaced.add(worker);
            default -> worker.setStalled(choice > 3);
        }
        if (choice < 3) {
            seats.set(seat, hire(seat));
        }
    }

    @Override
    public void settle() {
        seats.forEach(worker -> worker.setStalled(false));
        replaced.forEach(SimTeam.Worker::leave);
        replaced.clear();
    }

    @Override
    public boolean isCaughtUp() {
        return team.isCaughtUp();
    }

    @Override
    public String toString() {
        return team.toString();
    }

    private SimTeam.Worker hire(int seat) {
        UnaryOperator<GroupOptions> choice = options -> automatic ? options : options.share(seat, size);
        boolean timesOut = random.nextBoolean();
        SimTeam.Worker worker = team.addWorker(
                options -> choice.apply(timesOut ? options.pollTimeout(Duration.ofSeconds(1)) : options));
        clients.add(worker.host);
        return worker;
    }
}
