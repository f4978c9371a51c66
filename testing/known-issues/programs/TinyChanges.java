import braid.client.BraidClient;

/** Writes changes of a few bytes to the table orders, about 100,000 a second, and prints how many are saved. */
public class TinyChanges {
    public static void main(String[] args) throws InterruptedException {
        try (BraidClient braid = BraidClient.connect(args[0])) {
            for (long written = 1; ; written++) {
                braid.writer().put("orders", Long.toString(written, 36), "");
                if (written % 20_000 == 0) {
                    braid.writer().flush().join();
                    System.out.println(written);
                    Thread.sleep(100);
                }
            }
        }
    }
}
