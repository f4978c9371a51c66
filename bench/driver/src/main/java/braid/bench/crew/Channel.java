package braid.bench.crew;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;

/** A connection between two generators, for sized JSON values of types that the receiver chooses. */
final class Channel implements Closeable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int MAX_BYTES = 256 << 20;

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    Channel(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(Greeting.PATIENCE_MILLIS);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    void send(Object value) throws IOException {
        byte[] bytes = JSON.writeValueAsBytes(value);
        out.writeInt(bytes.length);
        out.write(bytes);
        out.flush();
    }

    <T> T receive(Class<T> type) throws IOException {
        int length = in.readInt();
        if (length < 0 || length > MAX_BYTES) {
            throw new IOException("it is not a generator");
        }
        return JSON.readValue(in.readNBytes(length), type);
    }

    /** Sends a bare number, since encoding would lengthen the round trip that bounds a clock's error. */
    void sendTime(long micros) throws IOException {
        out.writeLong(micros);
        out.flush();
    }

    long receiveTime() throws IOException {
        return in.readLong();
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException nothingLeftToLose) {
            // Every exchange is over, or has failed with its own message.
        }
    }
}
