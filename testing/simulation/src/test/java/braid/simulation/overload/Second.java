package braid.simulation.overload;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * The figures of one second of a {@link Trial}. Its waits are those of the writes that were made in it, until all teams had them.
 * The longest also counts the acknowledgement.
 */
final class Second {
    static final String HEADING = """
                 | wait, ms          | writes  | clients' sends       | nodes' sends          |   links    | wrong  elec-  slow  prox- | busy, %
               s |   p50   p99  most |    done | messages     KB dials| messages batches dials|  mid  most | doubts tions  nodes  ies  | mid >90  busiest\
            """;

    final int number;
    long made;
    int unfinished;
    long longestMillis;
    long finished;
    long clientMessages;
    long clientBytes;
    long clientDials;
    long nodeMessages;
    long batches;
    long nodeDials;
    long medianLinks;
    long mostLinks;
    long wrongDoubts;
    long elections;
    long slowNodes;
    long proxies;
    long medianBusyPercent;
    long mostBusyPercent;
    long fullNodes;
    String busiest = "";
    String note = "";

    private final LongStream.Builder waits = LongStream.builder();
    private long[] sorted = {};

    Second(int number) {
        this.number = number;
    }

    void onDelivered(long waitMicros) {
        waits.add(waitMicros);
    }

    /** The write has been acknowledged too. */
    void onFinished(long waitMicros) {
        unfinished--;
        longestMillis = Math.max(longestMillis, waitMicros / 1000);
    }

    /** Is called once its last write has finished. */
    void close() {
        sorted = waits.build().toArray();
        Arrays.sort(sorted);
    }

    long waitMillis(double quantile) {
        return sorted.length == 0 ? 0 : sorted[(int) (quantile * (sorted.length - 1))] / 1000;
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%4d | %5d %5d %5d | %7d | %8d %6d %5d| %8d %7d %5d| %4d %5d | %6d %5d %6d %4d  | %3d %3d  %s%s",
                number,
                waitMillis(0.5),
                waitMillis(0.99),
                longestMillis,
                finished,
                clientMessages,
                clientBytes / 1000,
                clientDials,
                nodeMessages,
                batches,
                nodeDials,
                medianLinks,
                mostLinks,
                wrongDoubts,
                elections,
                slowNodes,
                proxies,
                medianBusyPercent,
                fullNodes,
                busiest,
                note);
    }
}
