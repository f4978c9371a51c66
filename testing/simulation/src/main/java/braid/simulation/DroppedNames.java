package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.NamedWriterProtocol.Checkpoint;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A run in which programs drop their names and begin other sources under them, while shards move and the cluster loses data. Each
 * follows the manual. In the end the table must have every change of each name's last source once, but for the gaps that were named.
 */
public final class DroppedNames {
    private static final long STORM_MICROS = 6_000_000;
    private static final Pattern GAP = Pattern.compile("after \"(\\d*)\" and up to \"(\\d+)\"");

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimCluster cluster;
    private boolean settled;

    private DroppedNames(long seed, Consumer<String> story) {
        world = new World(seed);
        random = world.random();
        log = line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line));
        Moves moves = RangeMoves.areIn(seed) || seed % 4 == 1 ? Moves.ON : Moves.OFF;
        cluster = new SimCluster(
                world,
                new Plan(
                        random.nextInt(5, 8),
                        random.nextInt(2, 6),
                        Policy.DEFAULT,
                        Simulation.tuning(4_096, 3, 500, 20_000, 0, 0).withMoves(moves)));
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    public static void run(long seed, Consumer<String> story) {
        new DroppedNames(seed, story).run();
    }

    private void run() {
        log.accept("dropped names on " + cluster.plan);
        world.await(cluster.operator.admin().unaligned().createTable("orders", 40));
        cluster.await("the cluster to form", cluster::isHealthy, cluster::toString);
        List<Program> programs =
                IntStream.range(0, 4).mapToObj(i -> new Program("name" + i)).toList();
        Faults faults = new Faults(
                cluster, false, programs.stream().map(program -> program.host).toList(), log);
        faults.spareTheDisks();
        scatter(cluster.pick(List.of(0, 0, 4)), faults::strike);
        scatter(cluster.pick(List.of(3, 8)), () -> cluster.pick(programs).wantsToDrop = true);
        if (cluster.plan.hasMoves()) {
            scatter(cluster.pick(List.of(2, 6)), new RangeMoves(cluster, random, log)::moveSome);
        }
        world.runFor(random.nextLong(STORM_MICROS / 3));
        Disaster disaster = new Disaster(cluster, faults, log);
        if (random.nextInt(4) == 0) {
            disaster.restoreAfter(random.nextLong(STORM_MICROS / 2));
        } else {
            disaster.loseMajorityAfter(random.nextLong(STORM_MICROS / 3, STORM_MICROS));
        }
        world.runFor(STORM_MICROS / 3);

        log.accept("healing");
        settled = true;
        faults.heal();
        programs.forEach(program -> program.host.resume());
        if (cluster.plan.hasMoves()) {
            cluster.await("every move of partitions to end", () -> RangeMoves.areDone(cluster), cluster::toString);
        }
        cluster.await("every replica to catch up", cluster::isHealthy, cluster::toString);
        programs.forEach(Program::finish);
        cluster.await("the sources to be copied", () -> programs.stream().allMatch(Program::isDone), cluster::toString);
        List<String> saved = readAll();
        programs.forEach(program -> program.verify(saved));
    }

    private List<String> readAll() {
        List<String> values = new ArrayList<>();
        BraidClient client = cluster.client(cluster.newHost("reader"));
        try (Reader reader = world.await(client.openReader(
                ReadOptions.feed("orders").from(Start.earliest()).untilNow()))) {
            cluster.await(
                    "the table to be read",
                    () -> {
                        for (Batch batch; (batch = reader.poll()) != null; ) {
                            batch.forEach(change -> values.add(change.valueText()));
                        }
                        return reader.isFinished();
                    },
                    cluster::toString);
        }
        return values;
    }

    private void scatter(int count, Runnable event) {
        for (int i = 0; i < count; i++) {
            world.schedule(random.nextLong(STORM_MICROS), () -> {
                if (!settled) {
                    event.run();
                }
            });
        }
    }

    /** Its checkpoints name their source, and the first comes before any change. So it can tell if a whole earlier life is back. */
    private final class Program {
        private final String name;
        private final SimHost host = cluster.newHost("copier");
        private final BraidClient client = cluster.client(host);
        private final BitSet inGaps = new BitSet();
        private int source;
        private int size;
        private int next;
        private int last = Integer.MAX_VALUE;
        boolean wantsToDrop;

        Program(String name) {
            this.name = name;
            host.loop().execute(this::open);
        }

        /** Ends the source with changes that no shard has seen. */
        void finish() {
            wantsToDrop = false;
            last = size + 20;
        }

        boolean isDone() {
            return next == last;
        }

        void verify(List<String> saved) {
            String prefix = name + " " + source + " ";
            int[] counts = new int[last];
            saved.stream()
                    .filter(value -> value.startsWith(prefix))
                    .forEach(value -> counts[Integer.parseInt(value.substring(prefix.length()))]++);
            for (int i = 0; i < last; i++) {
                check(counts[i] <= 1, "A change was saved twice", prefix + i);
                check(counts[i] == 1 || inGaps.get(i), "A change was answered as saved, and is not", prefix + i);
            }
        }

        private void open() {
            then(
                    client.openNamedWriter(name),
                    writer -> {
                        Checkpoint found = writer.lastCheckpoint().orElse(null);
                        log.accept("%s opens source %d, lost history: %s, at %s"
                                .formatted(
                                        name,
                                        source,
                                        writer.hasLostHistory(),
                                        found == null
                                                ? "none"
                                                : found.state().text() + "/"
                                                        + found.position().text()));
                        if (found != null && !found.state().equals(state())) {
                            check(cluster.history.loss() != null, "A dropped name has its checkpoint", name);
                            writer.close();
                            drop();
                        } else if (found == null) {
                            next = 0;
                            then(writer.checkpoint(state()), saved -> copy(writer, 0), this::onEnded);
                        } else {
                            // After a loss it saves no checkpoint before it has sent everything again.
                            next = writer.hasLostHistory()
                                    ? 0
                                    : countUpTo(found.position().text());
                            copy(writer, writer.hasLostHistory() ? size : 0);
                        }
                    },
                    this::onEnded);
        }

        private void copy(NamedWriter writer, int atLeast) {
            if (wantsToDrop) {
                wantsToDrop = false;
                writer.close();
                drop();
                return;
            }
            int end = Math.min(last, Math.max(atLeast, next + random.nextInt(1, 8)));
            size = Math.max(size, end);
            try {
                for (int i = next; i < end; i++) {
                    writer.put(
                            "orders",
                            Bytes.utf8("key" + i),
                            Bytes.utf8(name + " " + source + " " + i),
                            Bytes.utf8(String.format(Locale.ROOT, "%06d", i)));
                }
            } catch (BraidException refusal) {
                onEnded(refusal);
                return;
            }
            then(
                    writer.checkpoint(state()),
                    saved -> {
                        next = end;
                        if (!isDone()) {
                            host.loop().schedule(random.nextLong(150_000), () -> copy(writer, 0));
                        }
                    },
                    this::onEnded);
        }

        /** Changes of the next source are sent only once the drop has been answered. */
        private void drop() {
            then(
                    client.namedWriters().drop(name),
                    done -> {
                        source++;
                        size = 0;
                        inGaps.clear();
                        log.accept(name + " is dropped");
                        open();
                    },
                    refusal -> {
                        check(
                                refusal.isRetryable() || refusal.code() == ErrorCode.FENCED,
                                "A drop was refused",
                                refusal);
                        drop();
                    });
        }

        private void onEnded(BraidException why) {
            log.accept(name + " is told " + why.code() + ": " + why.getMessage());
            Matcher gap = GAP.matcher(String.valueOf(why.getMessage()));
            boolean hasLoss = cluster.history.loss() != null;
            if (hasLoss && cluster.plan.hasMoves() && gap.find()) {
                inGaps.set(countUpTo(gap.group(1)), countUpTo(gap.group(2)));
                then(client.namedWriters().acceptLoss(name), done -> open(), this::onEnded);
                return;
            }
            // An opening that was given up can come late, and fence its successor.
            check(
                    why.isRetryable()
                            || why.code() == ErrorCode.FENCED
                            || (hasLoss && why.code() == ErrorCode.WRITER_FORGOTTEN),
                    "A named writer was refused",
                    why);
            host.loop().schedule(random.nextLong(300_000), this::open);
        }

        private <T> void then(CompletableFuture<T> step, Consumer<T> next, Consumer<BraidException> onRefusal) {
            Futures.whenDone(host.loop(), step, next, onRefusal);
        }

        private Bytes state() {
            return Bytes.utf8("" + source);
        }

        private static int countUpTo(String position) {
            return position.isEmpty() ? 0 : Integer.parseInt(position) + 1;
        }
    }
}
