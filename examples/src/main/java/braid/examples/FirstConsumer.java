package braid.examples;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import java.time.Duration;

/** Prints the table {@code orders}. Several copies share the work, and a restarted one resumes. */
public final class FirstConsumer {
    private FirstConsumer() {}

    public static void main(String[] arguments) {
        try (BraidClient braid = BraidClient.connect(arguments[0]);
                GroupWorker worker =
                        braid.join(GroupOptions.of("search", "orders").startingAt(Start.earliest()))) {
            while (true) {
                Batch batch = worker.poll(Duration.ofSeconds(1));
                if (batch != null) {
                    batch.forEach(change -> System.out.println(change.keyText() + " " + change.valueText()));
                }
            }
        }
    }
}
