package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.host.real.Address;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.Message;
import braid.wire.Vocabulary;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** One connection to a port of a test's own node, for input that no client library would send. */
final class RawSocket implements AutoCloseable {
    static final byte[] PREAMBLE = {'B', 'R', 'A', 'I', 'D', 0, 0, 1};

    final Socket socket;

    RawSocket(String address) {
        this(new Socket(), address);
    }

    /** Connects a socket, which may be one with TLS. */
    RawSocket(Socket socket, String address) {
        this.socket = socket;
        try {
            socket.setReceiveBufferSize(16 << 10);
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(60_000);
            socket.connect(Address.parse(address).resolve());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Connects to the native port, and exchanges the first bytes of a client. */
    static RawSocket greeting(String address) throws IOException {
        return new RawSocket(address).greet("");
    }

    RawSocket greet(String token) throws IOException {
        send(PREAMBLE);
        send(0, Hello.of(0, LinkProtocol.CLIENT, token));
        socket.getInputStream().skipNBytes(PREAMBLE.length);
        return this;
    }

    /** Shows a token on the Kafka port. */
    RawSocket logIn(String token) throws IOException {
        callKafka(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
        callKafka(new SaslAuthenticateRequestData().setAuthBytes(("\0any\0" + token).getBytes(UTF_8)), 1);
        return this;
    }

    static byte[] framed(byte[] body) {
        return ByteBuffer.allocate(4 + body.length)
                .putInt(body.length)
                .put(body)
                .array();
    }

    static byte[] encode(long call, Message message) {
        ByteWriter out = new ByteWriter();
        Vocabulary.write(out, new Envelope(call, message));
        return out.toArray();
    }

    /** Sends bytes, and returns false if the node has closed the connection. */
    boolean send(byte[] bytes) {
        try {
            socket.getOutputStream().write(bytes);
            return true;
        } catch (IOException closed) {
            return false;
        }
    }

    boolean send(long call, Message message) {
        return send(framed(encode(call, message)));
    }

    byte[] readFrame() throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        return frame;
    }

    Envelope next() throws IOException {
        return Vocabulary.read(Bytes.of(readFrame()).reader());
    }

    Message replyTo(long call) throws IOException {
        while (true) {
            Envelope next = next();
            if (next.call() == -call) {
                return next.message();
            }
        }
    }

    Message call(Message request) throws IOException {
        send(1, request);
        return replyTo(1);
    }

    RequestHeader sendKafka(ApiMessage request, int version) {
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", 7);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        send(framed(bytes));
        return header;
    }

    ApiMessage callKafka(ApiMessage request, int version) throws IOException {
        RequestHeader header = sendKafka(request, version);
        return AbstractResponse.parseResponse(ByteBuffer.wrap(readFrame()), header)
                .data();
    }

    /** Discards what the node sends, and returns whether it then closes before the socket's timeout. */
    boolean isClosedByNode() {
        try {
            socket.getInputStream().readAllBytes();
            return true;
        } catch (SocketTimeoutException open) {
            return false;
        } catch (IOException reset) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
