package braid.bench.workload;

import java.util.Comparator;
import java.util.List;

/** Refuses, before anything starts, an event that names a node or a stream which will not exist at its time. */
final class EventOrder {
    private int nodes;
    private int streams;

    private EventOrder(Workload workload) {
        nodes = workload.nodes();
        streams = workload.streams();
    }

    static void validate(Workload workload) {
        EventOrder order = new EventOrder(workload);
        workload.events().stream()
                .sorted(Comparator.comparingDouble(WorkloadEvent::at))
                .forEachOrdered(order::apply);
    }

    private void apply(WorkloadEvent event) {
        if (event.action() instanceof WorkloadEvent.Cut cut) {
            requireBelow(event, "node", cut.spared(), nodes);
        }
        if (event.action() instanceof WorkloadEvent.Fault fault) {
            requireBelow(event, "node", fault.nodes().listed(), nodes);
        } else if (event.action() instanceof WorkloadEvent.RemoveNodes remove) {
            requireBelow(event, "node", remove.nodes().listed(), nodes);
        } else if (event.action() instanceof WorkloadEvent.Move move) {
            requireBelow(event, "stream", List.of(move.from(), move.to()), streams);
        } else if (event.action() instanceof WorkloadEvent.AddNodes add) {
            nodes += add.count();
        } else if (event.action() instanceof WorkloadEvent.SetStreams resize) {
            streams = resize.streams();
        }
    }

    private static void requireBelow(WorkloadEvent event, String what, List<Integer> numbers, int count) {
        for (int number : numbers) {
            if (number >= count) {
                throw WorkloadFile.invalid("The workload's %s at %s s names %s %d, but they run from 0 to %d then."
                        .formatted(event.name(), event.at(), what, number, count - 1));
            }
        }
    }
}
