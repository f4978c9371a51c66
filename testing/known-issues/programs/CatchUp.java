import braid.client.*;
import braid.model.BraidException;
import braid.wire.Bytes;
import java.time.*;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/** Writes 20 MB a second to 'flood', and prints how a reader fares that begins 12 s behind. Argument: servers. */
public class CatchUp {
    public static void main(String[] args) throws Exception {
        new Thread(() -> write(BraidClient.connect(args[0]).writer())).start();
        Thread.sleep(15_000);
        Reader reader = BraidClient.connect(args[0]).reader(ReadOptions.feed("flood").from(Start.at(Instant.now().minusSeconds(12))));
        System.out.println("the reader has begun");
        long began = System.currentTimeMillis(), behind = 12_000;
        try {
            while (behind > 1000 && System.currentTimeMillis() - began < 70_000) {
                Batch batch = reader.poll(Duration.ofSeconds(1));
                if (batch != null) {
                    behind = System.currentTimeMillis() - (batch.completeStamp() >> 20);
                }
            }
            System.out.print(behind > 1000 ? "still " + behind / 1000 + " s behind" : "caught up");
        } catch (BraidException failure) {
            System.out.print(failure.code());
        }
        System.out.println(" after " + (System.currentTimeMillis() - began) / 1000 + " s");
        System.exit(0);
    }

    static void write(Writer writer) {
        Random random = new Random();
        byte[] value = new byte[5_000];
        for (long began = System.nanoTime(), n = 0; ; n++) {
            random.nextBytes(value);
            writer.put("flood", Bytes.utf8("k" + random.nextInt(100_000)), Bytes.of(value));
            long early = began + n * 250_000 - System.nanoTime();
            if (early > 1_000_000) {
                LockSupport.parkNanos(early);
            }
        }
    }
}
