package braid.kafka.connection;

import braid.host.Loop;
import braid.kafka.KafkaFrontend;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why clients were refused, since most Kafka errors carry no text. A client that keeps trying fills no disk. */
public final class RefusalLog {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaFrontend.class);
    private static final long PERIOD_MICROS = 10_000_000;
    private static final int LINES_A_PERIOD = 20;
    private static final int LINE_LENGTH = 2_000;

    private final Loop loop;
    private long period;
    private int lines;

    public RefusalLog(Loop loop) {
        this.loop = loop;
    }

    void log(KafkaConnection connection, String what) {
        long now = loop.nowMicros() / PERIOD_MICROS;
        lines = now == period ? lines + 1 : 1;
        period = now;
        if (lines <= LINES_A_PERIOD) {
            LOG.warn("The Kafka client at {} {}", connection.host(), asOneLine(what));
        }
    }

    /** A complaint quotes names that the client chose. */
    private static String asOneLine(String text) {
        return text.substring(0, Math.min(text.length(), LINE_LENGTH)).replaceAll("\\p{Cc}", "?");
    }
}
