import braid.client.BraidClient;
import java.time.Duration;

/** Previews a retention of 5 s, waits for input to end, and makes the change. Argument: servers. */
public class Shorten {
    public static void main(String[] args) throws Exception {
        try (BraidClient client = BraidClient.connect(args[0])) {
            var change = client.await(client.admin().previewSettings(Duration.ofSeconds(5), null, null));
            System.out.println("previewed");
            System.in.read();
            client.await(client.admin().changeSettings(change));
        }
    }
}
