package braid.protocol;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Fields;
import braid.wire.Since;
import java.util.Arrays;

/**
 * What a frontend knows of the connection by which an idempotent Kafka producer's batch came.
 *
 * @param id a random number
 * @param exclusiveName unless 0, a hash that the producer shares with those that it replaces, and that replace it
 * @param unused how many numbers right before the batch's belong to batches that the frontend has refused for good
 */
public record ProducerConnection(
        long id,
        Client client,
        Answered answered,
        @Since(9) long exclusiveName,
        @Since(9) int unused) {
    /** The software that the client has named. */
    public enum Client {
        /** Keeps a batch whole, and goes on at another node while batches are unanswered. */
        JAVA,
        /** Cuts its batches again in a new epoch, and writes to a partition through one node at a time. */
        LIBRDKAFKA,
        /** May do any of that, and within an epoch may also cut batches again or give a number to other records. */
        OTHER
    }

    /**
     * The final answers that the connection has lately sent for the batch's producer and partition. A client sends a batch
     * again only after a retriable answer, or on a new connection. So it has had these, or has given their batches up.
     *
     * @param savedFrom with {@code savedTo}, the range of sequence numbers that it has last acknowledged without a gap
     * @param refused the first numbers of batches that it has refused because they may be saved already
     * @param failedBeside the first number of the last batch, if that was saved in a request that failed for good elsewhere
     */
    public record Answered(int epoch, int savedFrom, int savedTo, int[] refused, int failedBeside) {
        public static final int NO_NUMBER = -1;

        static final Fields<Answered> FIELDS = new Fields<>() {
            @Override
            public void write(ByteWriter out, Answered answered) {
                out.writeSigned(answered.epoch);
                out.writeSigned(answered.savedFrom);
                out.writeSigned(answered.savedTo);
                out.writeInts(answered.refused);
                out.writeSigned(answered.failedBeside);
            }

            @Override
            public Answered read(ByteReader in) {
                return new Answered(in.readInt(), in.readInt(), in.readInt(), in.readInts(), in.readInt());
            }
        };

        public static Answered nothingIn(int epoch) {
            return new Answered(epoch, 0, 0, new int[0], NO_NUMBER);
        }

        public boolean hasRefused(int inEpoch, int sequence) {
            return inEpoch == epoch && Arrays.stream(refused).anyMatch(each -> each == sequence);
        }

        public boolean hasFailedBeside(int inEpoch, int sequence) {
            return inEpoch == epoch && sequence == failedBeside;
        }
    }

    public ProducerConnection(long id, Client client, Answered answered) {
        this(id, client, answered, 0, 0);
    }

    public ProducerConnection(long id, Client client) {
        this(id, client, Answered.nothingIn(0));
    }

    public boolean spansNodes() {
        return client != Client.LIBRDKAFKA;
    }

    /** Returns as much of the id as is worth storing. */
    public int shortId() {
        return shortIdOf(id);
    }

    public static int shortIdOf(long id) {
        return Long.hashCode(id);
    }
}
