package braid.postgres;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Makes sockets that let a flood of small messages gather. The server sends each by itself, and a reader that keeps up makes it pay for a
 * wake-up each time, which halves the speed of the one process that decodes the log. Below that rate nothing waits. It works beneath
 * TLS, above which every read brings one message. The driver finds this class by its name.
 */
public final class SlotSockets extends SocketFactory {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final long SPAN_NANOS = 10_000_000;

    /** Within a span. That is about 30,000 small changes a second. */
    private static final long FLOOD_BYTES = 48 << 10;

    private static final long PAUSE_NANOS = 1_000_000;

    @Override
    public Socket createSocket() {
        return new Socket() {
            private @Nullable InputStream input;

            @Override
            public synchronized InputStream getInputStream() throws IOException {
                if (input == null) {
                    input = new BufferedInputStream(new Gathering(super.getInputStream()), BUFFER_BYTES);
                }
                return input;
            }
        };
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw onlyUnconnected();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) {
        throw onlyUnconnected();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw onlyUnconnected();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
        throw onlyUnconnected();
    }

    private static UnsupportedOperationException onlyUnconnected() {
        return new UnsupportedOperationException("The driver connects its sockets itself.");
    }

    private static final class Gathering extends FilterInputStream {
        private long spanBegan = System.nanoTime();
        private long bytesInSpan;
        private boolean isFlood;
        private long lastEmptied = spanBegan;

        Gathering(InputStream in) {
            super(in);
        }

        @Override
        public int read(byte[] into, int offset, int room) throws IOException {
            if (isFlood) {
                LockSupport.parkNanos(lastEmptied + PAUSE_NANOS - System.nanoTime());
            }
            int count = in.read(into, offset, room);
            long now = System.nanoTime();
            if (now - spanBegan >= SPAN_NANOS) {
                isFlood = bytesInSpan * SPAN_NANOS >= FLOOD_BYTES * Math.min(now - spanBegan, 1000 * SPAN_NANOS);
                spanBegan = now;
                bytesInSpan = 0;
            }
            bytesInSpan += count;
            if (count < room / 2) {
                lastEmptied = now;
            }
            return count;
        }

        /** Asking the socket would cost a call, and have the buffer come back for each new message. The driver then tries a read. */
        @Override
        public int available() {
            return 0;
        }
    }
}
