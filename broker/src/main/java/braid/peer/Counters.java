package braid.peer;

import static braid.model.Invariants.check;

import braid.host.Loop;
import braid.protocol.StatsProtocol.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The numbers that a node reports about itself. */
public final class Counters {
    private final Map<String, LongSupplier> byName = new TreeMap<>();
    private final DeliveryWaits waits = new DeliveryWaits();
    private final Tenants tenants;
    private final DroppedProducers droppedProducers;
    private final RollbackSigns rollbackSigns;

    public Counters(Loop loop) {
        this.tenants = new Tenants(loop::nowMicros);
        this.droppedProducers = new DroppedProducers(loop::nowMicros);
        add("kafka_dropped_producers_total", droppedProducers::total);
        this.rollbackSigns = new RollbackSigns(loop::nowMicros);
        add("rollback_signs_total", rollbackSigns::total);
    }

    /** Adds a number, which will be read on the loop. */
    public void add(String name, LongSupplier value) {
        check(byName.put(name, value) == null, "Two counters have one name", name);
    }

    public Tenants tenants() {
        return tenants;
    }

    public DroppedProducers droppedProducers() {
        return droppedProducers;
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
