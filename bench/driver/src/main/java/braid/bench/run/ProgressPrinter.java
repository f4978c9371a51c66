package braid.bench.run;

import java.io.PrintStream;
import java.util.Locale;

/** Prints a line for each event, and perhaps for each second. */
public record ProgressPrinter(PrintStream out, boolean everySecond) implements Observer {
    @Override
    public void onSecond(Second now) {
        if (everySecond) {
            out.printf(
                    Locale.ROOT,
                    "%4d s %,9d writes/s %,11d deliveries/s %,7d of %,d partitions busy   wait p50 %5.1f  p99 %6.1f  max %6.1f ms%n",
                    now.second(),
                    now.writes(),
                    now.deliveries(),
                    now.busyLogs(),
                    now.logs(),
                    now.p50Millis(),
                    now.p99Millis(),
                    now.maxMillis());
            out.flush();
        }
    }

    @Override
    public void onEvent(String description) {
        out.println("       >>> " + description);
        out.flush();
    }
}
