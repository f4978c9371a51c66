import braid.client.*;
import java.time.Duration;

/** A worker of the group 'billing' on the feed 'mine', which prints each key and then says that it is done. Argument: servers. */
public class EachChange {
    public static void main(String[] args) {
        GroupWorker worker = BraidClient.connect(args[0]).join(GroupOptions.of("billing", "mine").manualProgress());
        System.out.println("joined");
        while (true) {
            Batch batch = worker.poll(Duration.ofSeconds(1));
            if (batch != null) {
                for (Change change : batch) {
                    System.out.println(change.keyText());
                    worker.done(change.cursor());
                }
            }
        }
    }
}
