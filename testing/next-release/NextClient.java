import braid.client.BraidClient;
import braid.shard.NextRelease;

/** Sends a node the request that only the made-up release has. */
final class NextClient {
    public static void main(String[] arguments) {
        try (BraidClient client = BraidClient.connect(arguments[0])) {
            System.out.println(client.await(client.call(new NextRelease.CountUses())));
        }
    }
}
