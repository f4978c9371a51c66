package braid.peer;

import static braid.model.Invariants.check;

import braid.host.Loop;
import braid.model.StageTrace;
import braid.model.StageTrace.Stage;
import braid.protocol.StatsProtocol.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The numbers that a node reports about itself. */
public final class Counters {
    /** About eight seconds at the shortest tick. */
    private static final int TRACED_ROUNDS = 512;

    private final StageTrace stages = new StageTrace(TRACED_ROUNDS);
    private final Loop loop;
    private final Map<String, LongSupplier> byName = new TreeMap<>();
    private final DeliveryWaits waits = new DeliveryWaits();
    private final Tenants tenants;
    private final DroppedProducers droppedProducers;
    private final KafkaRefusals kafkaRefusals;

    public Counters(Loop loop) {
        this.loop = loop;
        this.tenants = new Tenants(loop::nowMicros);
        this.droppedProducers = new DroppedProducers(loop::nowMicros);
        this.kafkaRefusals = new KafkaRefusals(loop::nowMicros);
        add("kafka_dropped_producers_total", droppedProducers::total);
    }

    /** Adds a number, which will be read on the loop. */
    public void add(String name, LongSupplier value) {
        check(byName.put(name, value) == null, "Two counters have one name", name);
    }

    /** Returns a number, or 0 if this node has none by that name. */
    public long get(String name) {
        return byName.getOrDefault(name, () -> 0).getAsLong();
    }

    public Tenants tenants() {
        return tenants;
    }

    public KafkaRefusals kafkaRefusals() {
        return kafkaRefusals;
    }

    public DroppedProducers droppedProducers() {
        return droppedProducers;
    }

    public DeliveryWaits waits() {
        return waits;
    }

    public StageTrace stages() {
        return stages;
    }

    /** Notes that some changes have just finished a stage, if their round is sampled. */
    public void trace(Stage stage, long stamp, int weight) {
        if (StageTrace.samples(stamp)) {
            stages.record(stage, stamp, weight, loop.wallMicros());
        }
    }

    public List<Counter> read() {
        List<Counter> counters = new ArrayList<>();
        byName.forEach((name, value) -> counters.add(new Counter(name, value.getAsLong())));
        return counters;
    }
}
