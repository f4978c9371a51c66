package braid.peer;

import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.MalformedException;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** How a node reaches a leader from which it is cut, and what it asks about {@link PlainProducers} and clocks. Tags 79, 115, 340 to 349, 363 to 365, 618 and 619. */
public final class PeerProtocol implements Vocabulary.Protocol {
    @Tag(340)
    public record WhoLeads(int shard) implements Request<Guess> {}

    /** Asks whom a node's own replica takes for a shard's leader, or for the successor in a handover. It does not guess. */
    @Tag(1783)
    public record WhoIsElected(int shard) implements Request<Guess> {}

    /** The node to which the one that was asked would send, or {@link Leaders#UNKNOWN}. */
    @Tag(341)
    public record Guess(int leader) implements Message {}

    /** An encoded request for the receiver to send to its shard's leader. The answer is the leader's. */
    @Tag(342)
    public record PassRequest(Bytes request) implements Request<Message> {
        static PassRequest of(ToShard<?> request) {
            ByteWriter out = new ByteWriter();
            Vocabulary.write(out, new Envelope(0, request));
            return new PassRequest(Bytes.of(out.toArray()));
        }

        ToShard<?> open() {
            try {
                if (Vocabulary.read(request.reader()).message() instanceof ToShard<?> opened) {
                    return opened;
                }
                throw new MalformedException("it is not for a shard");
            } catch (MalformedException garbage) {
                throw new BraidException(
                        ErrorCode.INVALID_ARGUMENT, "Cannot pass the request on: " + garbage.getMessage() + ".");
            }
        }
    }

    /** Batches for the receiver to send straight to their leaders. It answers as it would a writer. */
    @Tag(343)
    public record PassBatches(List<Batch> batches) implements Message {}

    /** Asks about the writes that a client sent the receiver before one that has waited so long at the sender. */
    @Tag(363)
    public record CheckEarlierWrites(long client, long waitedMicros, long ticket) implements Request<EarlierWrites> {}

    /** Whether some may be unsaved. */
    @Tag(364)
    public record EarlierWrites(boolean mayExist) implements Message {}

    /** Says that a client which also writes elsewhere is about to be told the receiver. */
    @Tag(365)
    public record ExpectProducer(long client) implements Request<EarlierWrites> {}

    @Tag(79)
    public record ReadClock() implements Request<ClockRead> {}

    @Tag(115)
    public record ClockRead(long wallMicros) implements Message {}

    /** Asks for a node's clock as far as it is believed. One that has just started refuses. */
    @Tag(619)
    public record ReadBelievedClock() implements Request<BelievedClock> {}

    @Tag(618)
    public record BelievedClock(long believedMicros, long wallMicros) implements Message {}

    /** Refuses a client, whose messages have limits that a detour would get round. */
    public static void requireNode(Link sender) {
        if (sender.node() == LinkProtocol.CLIENT) {
            throw new BraidException(ErrorCode.FORBIDDEN, "Only the cluster's nodes make detours.");
        }
    }
}
