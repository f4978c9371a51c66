package braid.monitor;

import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.List;

/** Tells the operator of losses that cannot be told to their producers. */
final class ProducerDoctor {
    private ProducerDoctor() {}

    static List<Finding> examine(HealthSample sighting) {
        return sighting.nodes.stream()
                .filter(ProbeProtocol.Seen::droppedProducers)
                .map(
                        seen -> new Finding(
                                Severity.WARNING,
                                Ailment.RECORDS_DROPPED,
                                "node " + seen.node(),
                                "In the last hour it has refused or hung up on a Kafka producer with acks=0. Records that such a producer has reported as sent may not be saved.",
                                "The node's log names the producer and the cause. Give it acks=1 or acks=all, so that it hears of refusals."))
                .toList();
    }
}
