package braid.simulation;

import static braid.model.Invariants.check;

import braid.model.Table;
import braid.simulation.SimKafkaProducer.Library;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Writers of all three protocols that send bursts of puts and deletes to a few hot keys and many cold ones. Now and then one crashes. */
public final class Traffic {
    private static final int MOST_REPLACED = 4;
    private static final int WRITERS = 2;

    private final SimCluster cluster;
    private final RandomGenerator random;
    private final List<Table> tables;

    /** Only Kafka producers can write to the others. */
    private final List<Table> hashed;

    private final List<SimHost> clients;
    private final List<SimWriter> writers = new ArrayList<>();
    private final List<SimKafkaProducer> producers = new ArrayList<>();
    private final Set<SimKafkaProducer> replaced = new HashSet<>();
    private final List<SimHttpWriter> overHttp = new ArrayList<>();
    private final int keys;
    /** Leaders compress, so only the other runs fill many windows. */
    private final boolean compressible;

    private int sent;

    /** Makes the writers, and keeps their machines in {@code clients}. */
    public Traffic(SimCluster cluster, List<Table> tables, List<SimHost> clients) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.tables = tables;
        this.hashed = tables.stream().filter(table -> !table.pinned()).toList();
        this.clients = clients;
        this.keys = cluster.pick(List.of(3, 40, 5_000));
        this.compressible = random.nextInt(3) == 0;
        for (int i = 0; i < WRITERS; i++) {
            addWriter();
        }
        for (int i = random.nextInt(3); i > 0; i--) {
            addProducer();
        }
        for (int i = random.nextInt(3); i > 0; i--) {
            SimHttpWriter writer = new SimHttpWriter(cluster, random.nextInt(4) > 0);
            overHttp.add(writer);
            clients.add(writer.host);
        }
    }

    /** Spreads bursts at random over some time, with at least so many writes in all, and returns when they come. */
    public List<Long> schedule(int writes, long overMicros) {
        List<Long> delays = new ArrayList<>();
        int largest = cluster.pick(List.of(12, 30, 100));
        for (int planned = 0; planned < writes; ) {
            int size = random.nextInt(1, largest);
            planned += size;
            long delay = random.nextLong(overMicros);
            delays.add(delay);
            cluster.world.schedule(delay, () -> burst(size));
        }
        return delays;
    }

    int sent() {
        return sent;
    }

    public boolean isDone() {
        return writers.stream().allMatch(SimWriter::isDone)
                && producers.stream().allMatch(SimKafkaProducer::isDone)
                && overHttp.stream().allMatch(SimHttpWriter::isDone);
    }

    public void verify() {
        overHttp.forEach(SimHttpWriter::verifyReceipts);
        producers.forEach(SimKafkaProducer::verify);
    }

    @Override
    public String toString() {
        return writers + " " + producers + " " + overHttp;
    }

    private void burst(int size) {
        SimWriter writer = cluster.pick(writers);
        SimKafkaProducer producer = !producers.isEmpty() && random.nextInt(3) == 0 ? cluster.pick(producers) : null;
        SimHttpWriter http = !overHttp.isEmpty() && random.nextInt(3) == 0 ? cluster.pick(overHttp) : null;
        for (int i = 0; i < size; i++) {
            int key = random.nextInt(1 + random.nextInt(keys));
            String filler = random.nextInt(10) == 0 ? null : filler();
            String name = "wh" + key % 7 + "/" + key;
            if (producer != null) {
                producer.write(cluster.pick(tables), name, filler);
            } else if (http != null) {
                http.write(cluster.pick(hashed), name, filler);
            } else {
                writer.write(cluster.pick(hashed), name, filler);
            }
            sent++;
        }
        if (random.nextInt(200) == 0) {
            writers.remove(writer);
            cluster.world.schedule(random.nextLong(8_000), writer.host::crash);
            addWriter();
        }
    }

    private String filler() {
        int length = random.nextInt(random.nextInt(100) == 0 ? 5_000 : 60);
        return compressible ? "v".repeat(length) : cluster.world.noise(length);
    }

    /** A program that is told of a loss makes a new producer. The old one stays at work, and must not get through. */
    private void addProducer() {
        Library library = cluster.pick(List.of(Library.values()));
        SimKafkaProducer producer = new SimKafkaProducer(cluster, random.nextInt(4) > 0, library);
        producer.mayBeRefused(code -> {
            boolean mayBeForALoss =
                    cluster.history.loss() != null && (code == library.afterALoss() || code == library.fenced);
            check(mayBeForALoss || producer.hasEarned(code), "A good batch was refused for good", code);
            if (mayBeForALoss && replaced.size() < MOST_REPLACED && replaced.add(producer)) {
                addProducer();
            }
        });
        if (library == Library.LIBRDKAFKA && random.nextBoolean()) {
            producer.lettingRecordsExpire();
        }
        producers.add(producer);
        clients.add(producer.host);
    }

    private void addWriter() {
        SimWriter writer = new SimWriter(cluster);
        writers.add(writer);
        clients.add(writer.host);
    }
}
