package braid.kafka.group;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Brokers;
import braid.protocol.KafkaProtocol.FindBrokers;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where groups are coordinated. Frontends may disagree for a moment, which costs a retry and never an answer. */
public final class CoordinatorLocator {
    private static final long FRESH_MICROS = 50_000;

    private final Loop loop;
    private final BraidClient client;
    private final int self;
    private @Nullable CompletableFuture<Brokers> asked;
    private @Nullable Brokers known;
    private long askedAt;

    public CoordinatorLocator(Loop loop, BraidClient client, int self) {
        this.loop = loop;
        this.client = client;
        this.self = self;
    }

    static KafkaProtocol.Broker coordinatorOf(Brokers brokers, String group) {
        return brokers.bySection()
                .get(Math.floorMod(group.hashCode(), brokers.bySection().size()));
    }

    /** Asks the node, because a client that wants to know has often just lost a broker. */
    public CompletableFuture<Brokers> refresh() {
        if (asked == null || (asked.isDone() && loop.nowMicros() - askedAt > FRESH_MICROS)) {
            askedAt = loop.nowMicros();
            asked = client.call(new FindBrokers()).thenApply(brokers -> {
                known = brokers;
                return brokers;
            });
        }
        return asked;
    }

    /** Takes this frontend to coordinate nothing, until the next answer. */
    public void forget() {
        known = null;
        asked = null;
    }

    /** Returns whether the last answer made this frontend the coordinator of any groups. */
    boolean coordinatesAny() {
        return known != null && known.bySection().stream().anyMatch(coordinator -> coordinator.node() == self);
    }

    /** Returns whether the last answer made this frontend a group's coordinator. */
    boolean coordinates(String group) {
        return known != null && coordinatorOf(known, group).node() == self;
    }
}
