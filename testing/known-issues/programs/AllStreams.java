import braid.client.*;
import java.time.Duration;
import java.util.stream.IntStream;

/** Follows each stream of a feed. Arguments: servers, feed, number of streams. */
public class AllStreams {
    public static void main(String[] args) {
        var streams = IntStream.range(0, Integer.parseInt(args[2])).boxed().toList();
        Reader reader = BraidClient.connect(args[0]).reader(ReadOptions.feed(args[1]).from(Start.latest()).streams(streams));
        while (true) {
            Batch batch = reader.poll(Duration.ofSeconds(1));
            if (batch != null && batch.handOff() != null) {
                reader.pass(batch.stream());
            }
        }
    }
}
