package braid.monitor;

import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.List;
import java.util.stream.Stream;

/** Tells the operator of what Kafka's protocol cannot tell its clients. */
final class ProducerDoctor {
    private ProducerDoctor() {}

    static List<Finding> examine(HealthSample sighting) {
        return Stream.concat(droppedRecords(sighting).stream(), refusals(sighting))
                .toList();
    }

    private static Stream<Finding> refusals(HealthSample sighting) {
        return sighting.nodes.stream()
                .filter(seen -> !seen.kafkaRefusal().isEmpty())
                .map(
                        seen -> new Finding(
                                Severity.NOTE,
                                Ailment.KAFKA_CLIENT_REFUSED,
                                "node " + seen.node(),
                                "The Kafka client " + seen.kafkaRefusal(),
                                "That is the cause if the client reports a failed authorization or a policy violation. The node's log has the other refusals."));
    }

    private static List<Finding> droppedRecords(HealthSample sighting) {
        return sighting.nodes.stream()
                .filter(ProbeProtocol.Seen::droppedProducers)
                .map(
                        seen -> new Finding(
                                Severity.WARNING,
                                Ailment.RECORDS_DROPPED,
                                "node " + seen.node(),
                                "In the last hour it has hung up on a Kafka producer with acks=0. Records that such a producer has reported as sent may not be saved.",
                                "The node's log names the producer and the cause. Give it acks=1 or acks=all, so that it hears of refusals."))
                .toList();
    }
}
