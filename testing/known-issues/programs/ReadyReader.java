import braid.client.*;
import java.time.Duration;
import java.util.concurrent.*;

/** One client writes, reads 'orders', and polls 'old' in onReady. 'old' is dropped. Arguments: servers, control. */
public class ReadyReader {
    public static void main(String[] args) throws Exception {
        BraidClient braid = BraidClient.connect(args[0]);
        Reader orders = braid.reader(ReadOptions.feed("orders"));
        Reader old = braid.reader(ReadOptions.feed("old"));
        ExecutorService own = Executors.newSingleThreadExecutor();
        Runnable drain = () -> {
            while (old.poll() != null) {}
        };
        old.onReady(Boolean.parseBoolean(args[1]) ? () -> own.submit(drain) : drain);
        braid.writer().put("orders", "order-1", "placed").join();
        Thread.sleep(2000); // Both readers are open.
        BraidClient.connect(args[0]).admin().dropFeed("old").join();
        Thread.sleep(3000);
        System.out.println("the writer "
                + outcome(() -> braid.writer().put("orders", "order-2", "placed").join()) + ", and the other reader "
                + outcome(() -> orders.poll(Duration.ofSeconds(1))));
        System.exit(0);
    }

    static String outcome(Runnable step) {
        try {
            step.run();
            return "goes on";
        } catch (RuntimeException stopped) {
            return "threw \"" + stopped.getMessage() + "\"";
        }
    }
}
