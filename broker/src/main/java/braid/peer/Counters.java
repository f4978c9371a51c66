package braid.peer;

import static braid.model.Invariants.check;

import braid.host.Loop;
import braid.protocol.StatsProtocol.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The numbers that a node reports about itself. */
public final class Counters {
    private final Map<String, LongSupplier> byName = new TreeMap<>();
    private final DeliveryWaits waits = new DeliveryWaits();
    private final Tracer tracer;
    private final Tenants tenants;
    private final Incidents droppedProducers;
    private final Incidents waitingProducers;
    private final RollbackSigns rollbackSigns;

    public Counters(Loop loop) {
        this.tracer = new Tracer(loop);
        this.tenants = new Tenants(loop::nowMicros);
        this.droppedProducers = new Incidents(loop::nowMicros, Duration.ofHours(1));
        this.waitingProducers = new Incidents(loop::nowMicros, Duration.ofMinutes(1));
        add("kafka_producer_waits_total", waitingProducers::total);
        add("kafka_dropped_producers_total", droppedProducers::total);
        this.rollbackSigns = new RollbackSigns(loop::nowMicros);
        add("rollback_signs_total", rollbackSigns::total);
    }

    /** Adds a number, which will be read on the loop. */
    public void add(String name, LongSupplier value) {
        check(byName.put(name, value) == null, "Two counters have one name", name);
    }

    /** Returns 0 for one that has not been added yet. */
    public long valueOf(String name) {
        return byName.getOrDefault(name, () -> 0).getAsLong();
    }

    public Tracer tracer() {
        return tracer;
    }

    public Tenants tenants() {
        return tenants;
    }

    /** Kafka producers with acks=0 have reported their records as sent, and cannot be told that some are not saved. */
    public Incidents droppedProducers() {
        return droppedProducers;
    }

    /** An intake could make no room for a new Kafka producer. */
    public Incidents waitingProducers() {
        return waitingProducers;
    }

    public RollbackSigns rollbackSigns() {
        return rollbackSigns;
    }

    public DeliveryWaits waits() {
        return waits;
    }

    public List<Counter> read() {
        List<Counter> counters = new ArrayList<>();
        byName.forEach((name, value) -> counters.add(new Counter(name, value.getAsLong())));
        return counters;
    }
}
