import braid.client.BraidClient;
import java.util.Base64;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;

/** Writes ten values of 100 KB a second to the table orders. Each second it prints the longest wait, in milliseconds. */
public class Steady {
    public static void main(String[] args) throws InterruptedException {
        var writer = BraidClient.connect(args[0]).writer();
        var sentAt = new ConcurrentSkipListMap<Long, Long>();
        var random = new Random(1);
        long longest = 0;
        for (long number = 1; ; number++) {
            byte[] noise = new byte[75_000];
            random.nextBytes(noise);
            long own = number;
            sentAt.put(own, System.nanoTime());
            writer.put("orders", "k" + own, Base64.getEncoder().encodeToString(noise)).whenComplete((saved, failure) -> sentAt.remove(own));
            Thread.sleep(100);
            var oldest = sentAt.firstEntry();
            longest = Math.max(longest, oldest == null ? 0 : System.nanoTime() - oldest.getValue());
            if (number % 10 == 0) {
                System.out.println("wait " + longest / 1_000_000);
                longest = 0;
            }
        }
    }
}
