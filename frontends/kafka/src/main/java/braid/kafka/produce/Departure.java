package braid.kafka.produce;

import braid.protocol.ProducerConnection;
import braid.server.FrontendContext;
import java.util.BitSet;

/** Tells a connection's intakes when its idempotent producer seems to be gone, so that they forget it first if they need room. */
public final class Departure {
    /** A producer that lives on closes a connection only after it has been idle for longer. */
    private static final long IDLE_MICROS = 300_000_000;

    private final FrontendContext context;
    private final BitSet intakes = new BitSet(0);
    private long wroteAt;

    public Departure(FrontendContext context) {
        this.context = context;
    }

    void onWrite(int shardOfIntake) {
        intakes.set(shardOfIntake);
        wroteAt = context.loop().nowMicros();
    }

    /** To be called if the client has closed the connection with all its requests answered. */
    public void onOrderlyClose(long connection) {
        if (!intakes.isEmpty() && context.loop().nowMicros() - wroteAt < IDLE_MICROS) {
            context.onProducerLeft(ProducerConnection.shortIdOf(connection), intakes);
        }
    }
}
