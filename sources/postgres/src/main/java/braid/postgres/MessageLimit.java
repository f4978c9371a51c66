package braid.postgres;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.core.VisibleBufferedInputStream;

/**
 * Keeps the driver from taking in more than a process can hold. A row can have a gigabyte, and the driver allocates
 * whatever a message's header says, so one row would end every node that the source fails over to.
 */
final class MessageLimit extends FilterInputStream {
    /** Twice the largest change, since the server sends bytes as hexadecimal text. */
    private static final long MESSAGE_BYTES = 2L * CapturedChange.MOST_BYTES;

    private static final long ANSWER_BYTES = 2 * MESSAGE_BYTES;
    private static final int HEADER_BYTES = 5;
    private static final int LARGE_BYTES = 64 << 10;
    private static final byte COPY_DATA = 'd';
    private static final byte DATA_ROW = 'D';
    private static final byte READY_FOR_QUERY = 'Z';

    /** The rows of one answer are too large together. Fewer at a time would fit. */
    static final class LongAnswer extends IOException {
        LongAnswer() {
            super("The database's answer has over " + (ANSWER_BYTES >> 20) + " MiB.");
        }
    }

    /** Hears of a large message of the slot just before the driver allocates it, and may wait for room. */
    interface Admission {
        void admit(long bytes) throws InterruptedException;
    }

    Admission admission = bytes -> {};

    /** The last byte of a large message's header, and what was read of its body. */
    private ByteBuffer heldBack = ByteBuffer.allocate(0);

    private int headerRead;
    private byte type;
    private long length;
    private long bodyLeft;
    private long answerBytes;

    MessageLimit(InputStream in) {
        super(in);
    }

    /** The connection must be idle. The driver has no option for this, and no hook that is inside TLS. */
    static MessageLimit impose(Connection connection) throws SQLException {
        try {
            Object executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
            Object stream = open(QueryExecutorBase.class, "pgStream").get(executor);
            VisibleBufferedInputStream input =
                    (VisibleBufferedInputStream) open(PGStream.class, "pgInput").get(stream);
            MessageLimit limit = new MessageLimit(input.getWrapped());
            open(VisibleBufferedInputStream.class, "wrapped").set(input, limit);
            return limit;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This version of the PostgreSQL driver is built differently.", e);
        }
    }

    private static Field open(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    /** Passes on all that precedes a large message or one beyond a limit. It waits or throws at the last byte of that one's header. */
    @Override
    public int read(byte[] into, int offset, int room) throws IOException {
        requireWithinLimits();
        if (heldBack.hasRemaining()) {
            return readHeldBack(into, offset, room);
        }
        int count = in.read(into, offset, Math.min(room, LARGE_BYTES));
        for (int at = 0; at < count; ) {
            if (bodyLeft > 0) {
                int skipped = (int) Math.min(bodyLeft, count - at);
                bodyLeft -= skipped;
                at += skipped;
            } else if (takeHeader(into[offset + at])) {
                at++;
            } else {
                heldBack = ByteBuffer.wrap(Arrays.copyOfRange(into, offset + at, offset + count));
                return at > 0 ? at : read(into, offset, room);
            }
        }
        return count;
    }

    @Override
    public long skip(long count) throws IOException {
        return Math.max(0, read(new byte[(int) Math.min(count, 8192)]));
    }

    private int readHeldBack(byte[] into, int offset, int room) throws IOException {
        if (heldBack.position() == 0) {
            try {
                admission.admit(length);
            } catch (InterruptedException e) {
                throw new IOException(Database.interrupted(e));
            }
            bodyLeft -= heldBack.remaining() - 1;
        }
        int count = Math.min(room, heldBack.remaining());
        heldBack.get(into, offset, count);
        return count;
    }

    /** Returns whether the driver may have this byte at once. */
    private boolean takeHeader(byte next) {
        if (headerRead == 0) {
            type = next;
            length = 0;
        } else {
            length = (length << Byte.SIZE) | Byte.toUnsignedLong(next);
        }
        headerRead = (headerRead + 1) % HEADER_BYTES;
        if (headerRead == 0) {
            bodyLeft = length - Integer.BYTES;
            answerBytes = type == READY_FOR_QUERY ? 0 : answerBytes + (type == DATA_ROW ? length : 0);
        }
        return bodyLeft <= (type == COPY_DATA ? LARGE_BYTES : MESSAGE_BYTES) && answerBytes <= ANSWER_BYTES;
    }

    private void requireWithinLimits() throws LongAnswer {
        if (bodyLeft > MESSAGE_BYTES) {
            throw SourceException.tooLarge("The database has sent a row of " + bodyLeft + " bytes.");
        } else if (answerBytes > ANSWER_BYTES) {
            throw new LongAnswer();
        }
    }
}
