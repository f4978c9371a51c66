package braid.monitor;

import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.ArrayList;
import java.util.List;

/** Tells the operator what Kafka producers cannot be told. */
final class ProducerDoctor {
    private ProducerDoctor() {}

    static List<Finding> examine(HealthSample sighting) {
        List<Finding> findings = new ArrayList<>();
        for (ProbeProtocol.Seen seen : sighting.nodes) {
            if (seen.droppedProducers()) {
                findings.add(
                        new Finding(
                                Severity.WARNING,
                                Ailment.RECORDS_DROPPED,
                                "node " + seen.node(),
                                "In the last hour it has refused or hung up on a Kafka producer with acks=0. Records that such a producer has reported as sent may not be saved.",
                                "The node's log names the producer and the cause. Give it acks=1 or acks=all, so that it hears of refusals."));
            }
            if (seen.waitingProducers()) {
                findings.add(
                        new Finding(
                                Severity.WARNING,
                                Ailment.PRODUCERS_WAITING,
                                "node " + seen.node(),
                                "It has no room to remember more idempotent Kafka producers, so new ones wait and may time out. Room comes free as producers close, or have been idle for 15 minutes.",
                                "Run fewer producers at once, or write to topics with fewer partitions. A node remembers about 1,000 pairs of producer and partition for each MB of heap."));
            }
        }
        return findings;
    }
}
