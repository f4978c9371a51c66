package braid.host.real;

import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.wire.Envelope;
import braid.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** The receiving half of a connection. It decodes messages, and gives a client's to the listener a few at a time. */
final class ConnectionInput {
    /** One read can hold 50,000 requests, and the loop has others to serve. */
    private static final int MESSAGES_A_TURN = 64;

    private static final String CLOSED_BY_OTHER = "closed by the other side";

    private final NettyConnection connection;
    private final NettyLoop loop;
    private final Frames.Decoder decoder;
    private final MemoryBudget.Share unfinished;
    private final MemoryBudget.Share paced;
    private final MemoryBudget.Share unanswered;
    private final OpenRequests requests;
    private @Nullable SSLEngine tls;
    private Executor nextTurn;

    /** A client's input that waits for the next turn. */
    private @Nullable ByteBuf heldBack;

    private boolean inputEnded;
    private boolean toNode;
    private boolean deaf;
    private boolean placed;

    ConnectionInput(NettyConnection connection, NettyLoop loop, Supplier<MemoryBudget.Share> shares) {
        this.connection = connection;
        this.loop = loop;
        this.nextTurn = task -> loop.schedule(0, task);
        this.unfinished = shares.get();
        this.paced = shares.get();
        this.unanswered = shares.get();
        this.decoder = new Frames.Decoder(unfinished);
        this.requests = new OpenRequests(unanswered);
    }

    boolean leadsToNode() {
        return toNode;
    }

    void expectNode() {
        toNode = true;
        decoder.expectNode();
        unfinished.belongToNode();
    }

    /** Takes only small frames until the other side has greeted, and holds its greeting to its certificate. */
    void expectTls(SSLEngine engine) {
        tls = engine;
        decoder.frames.setLimit(HandshakeLimits.FRAME_BYTES);
    }

    void setNextTurn(Executor executor) {
        nextTurn = executor;
    }

    long messageBytes() {
        return decoder.lastBytes();
    }

    void onAnswered(long call) {
        requests.onAnswered(call);
    }

    void ignore() {
        deaf = true;
    }

    /** Ends the connection, once what is held back has been delivered. */
    void onEnded() {
        inputEnded = true;
        if (heldBack == null) {
            connection.abort(CLOSED_BY_OTHER);
        }
    }

    void discard() {
        decoder.frames.discard();
        heldBack = null;
        List.of(unfinished, paced, unanswered).forEach(MemoryBudget.Share::close);
    }

    void receive(ByteBuf in) {
        if (heldBack != null) {
            heldBack.writeBytes(in);
            paced.set(heldBack.capacity());
        } else if (deliver(in)) {
            ByteBuf rest = Unpooled.buffer(in.readableBytes()).writeBytes(in);
            heldBack = rest;
            connection.pause();
            nextTurn.execute(this::deliverHeldBack);
            paced.set(rest.capacity());
        }
    }

    private void deliverHeldBack() {
        ByteBuf in = heldBack;
        if (in != null && deliver(in)) {
            paced.onProgress();
            nextTurn.execute(this::deliverHeldBack);
            return;
        }
        heldBack = null;
        paced.set(0);
        connection.resume();
        if (inputEnded) {
            connection.abort(CLOSED_BY_OTHER);
        }
    }

    /** Delivers messages, and returns whether some input must wait for the next turn. */
    private boolean deliver(ByteBuf in) {
        for (int count = 0; connection.isHeard() && !deaf && loop.isRunning(); count++) {
            if (count == MESSAGES_A_TURN && !toNode) {
                return in.isReadable();
            }
            Envelope envelope;
            try {
                envelope = decoder.next(in);
                if (envelope != null && envelope.call() > 0 && !toNode) {
                    requests.open(envelope.call(), decoder.lastBytes());
                }
            } catch (Frames.TooLarge large) {
                refuse(large.call, new BraidException(ErrorCode.TOO_LARGE, large.getMessage() + "."));
                continue;
            } catch (MalformedException garbage) {
                connection.abort(String.valueOf(garbage.getMessage()));
                break;
            }
            Envelope admitted = envelope == null ? null : admit(envelope);
            if (admitted == null) {
                break;
            }
            connection.tell(admitted);
        }
        return false;
    }

    /** Refuses a request, or if the call is none, the whole connection. */
    private void refuse(long call, BraidException why) {
        Envelope refusal = new Envelope(call > 0 ? -call : 0, Failure.of(why));
        connection.send(refusal);
        if (call <= 0) {
            ignore();
            connection.tellLater(heard -> heard.onMessage(refusal));
        }
    }

    /** The first message shows whether the other side is a node, or needs a client's place. Returns null for a refusal. */
    private @Nullable Envelope admit(Envelope envelope) {
        try {
            Envelope admitted = envelope;
            if (envelope.message() instanceof Hello hello) {
                admitted = new Envelope(envelope.call(), HandshakeLimits.certify(tls, hello));
                decoder.frames.setLimit(Limits.FRAME_BYTES);
                if (hello.node() != LinkProtocol.CLIENT) {
                    connection.expectNode();
                }
            }
            if (!placed) {
                connection.takePlace();
                placed = true;
            }
            return admitted;
        } catch (BraidException refusal) {
            refuse(0, refusal);
            return null;
        }
    }
}
