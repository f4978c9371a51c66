package braid.kafka.connection;

import braid.host.real.FrameReader;
import braid.host.real.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.DelegatingHandle;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Bounds what is read from all sockets before it can start, so that a flood waits in its sockets and nobody is evicted for it.
 * Once much has been read, a large request needs a <em>turn</em>, which reserves its length until it starts. One that does not
 * keep arriving loses its turn, and is from then on a share like any other. Any thread may call.
 */
public final class ReadThrottle {
    /** This much of a request is read without a turn. So a length alone reserves nothing. */
    private static final int FIRST_BYTES = 2 << 10;

    /** A turn lasts one look longer for each so many bytes that arrive. */
    private static final int BYTES_A_LOOK = 16 << 10;

    private static final int FIRST_LOOKS = 2;
    private static final int MOST_LOOKS = 10;

    private final MemoryBudget budget;
    private volatile long unstarted;

    /** The part of that which is whole requests. The rest may be that of clients that are slow or gone. */
    private volatile long whole;

    private long reserved;

    public ReadThrottle(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Work can leave as little as a quarter of the budget to shares. This part and the turns stay well within that. */
    boolean isFull() {
        return unstarted >= budget.limit() / 16;
    }

    /** Returns whether a request may be read while its connection has others. Slow clients must not stop that for small ones. */
    boolean admitsAnother(int requestBytes) {
        return requestBytes <= MemoryBudget.SMALL_BYTES ? whole < budget.limit() / 16 : !isFull();
    }

    /** One connection's part. Only the socket's thread may call what concerns the request that is arriving. */
    final class Lane {
        private final FrameReader frames;
        private long bytes;
        private long wholeBytes;
        private long turnBytes;
        private boolean ended;

        // Of the request that is arriving.
        private boolean hasHadTurn;
        private int credit;

        Lane(FrameReader frames) {
            this.frames = frames;
        }

        void onBytes(int count) {
            credit = Math.min(credit + count, MOST_LOOKS * BYTES_A_LOOK);
            add(count);
        }

        void onWhole(int frameBytes) {
            addWhole(frameBytes);
            hasHadTurn = false;
        }

        /** Returns whether the arriving request has a turn, and so is read to its end. */
        boolean isInTurn() {
            return hasHadTurn && credit > 0;
        }

        boolean hasLostTurn() {
            return hasHadTurn && credit <= 0;
        }

        /** Returns whether the arriving request may be read on. Its connection must have no other. */
        boolean admits(String account) {
            if (!needsTurn()) {
                return true;
            }
            synchronized (ReadThrottle.this) {
                if (ended || reserved >= budget.limit() / (budget.hasWorkOf(account) ? 32 : 16)) {
                    return false;
                }
                turnBytes += frames.declaredLength();
                reserved += frames.declaredLength();
            }
            hasHadTurn = true;
            credit = FIRST_LOOKS * BYTES_A_LOOK;
            return true;
        }

        /** To be called at intervals during a turn. It counts looks and not time, since the node itself may stall. */
        void look() {
            if (isInTurn()) {
                credit -= BYTES_A_LOOK;
                if (credit <= 0) {
                    endTurn();
                    credit = Integer.MIN_VALUE; // No request is long enough to make up for that.
                }
            }
        }

        void onStarted(int frameBytes) {
            add(-Integer.BYTES - frameBytes);
            addWhole(-frameBytes);
            endTurn();
        }

        void endTurn() {
            synchronized (ReadThrottle.this) {
                reserved -= turnBytes;
                turnBytes = 0;
            }
        }

        /** Gives everything back, and ignores later changes. */
        void end() {
            synchronized (ReadThrottle.this) {
                add(-bytes);
                addWhole(-wholeBytes);
                endTurn();
                ended = true;
            }
        }

        /** Shortens a socket's reads while the inflow is full, so that they take little of a request that must wait. */
        @SuppressWarnings("deprecation") // Netty's own interface returns the deprecated type.
        RecvByteBufAllocator limit(RecvByteBufAllocator reads) {
            return () -> new ShortReads((ExtendedHandle) reads.newHandle());
        }

        private boolean needsTurn() {
            return isFull()
                    && !hasHadTurn
                    && frames.declaredLength() > MemoryBudget.SMALL_BYTES
                    && frames.arrivedBytes() >= FIRST_BYTES;
        }

        @SuppressWarnings("NonAtomicVolatileUpdate")
        private void add(long more) {
            synchronized (ReadThrottle.this) {
                if (!ended) {
                    bytes += more;
                    unstarted += more;
                }
            }
        }

        @SuppressWarnings("NonAtomicVolatileUpdate")
        private void addWhole(long more) {
            synchronized (ReadThrottle.this) {
                if (!ended) {
                    wholeBytes += more;
                    whole += more;
                }
            }
        }

        private final class ShortReads extends DelegatingHandle implements ExtendedHandle {
            private final ExtendedHandle reads;

            ShortReads(ExtendedHandle reads) {
                super(reads);
                this.reads = reads;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator pool) {
                if (!isFull()) {
                    return reads.allocate(pool);
                }
                int length = frames.declaredLength();
                int admitted = hasHadTurn || length <= MemoryBudget.SMALL_BYTES ? length - frames.arrivedBytes() : 0;
                return pool.ioBuffer(Math.min(reads.guess(), Math.max(0, admitted) + FIRST_BYTES));
            }

            @Override
            public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
                return reads.continueReading(mayHaveMore);
            }
        }
    }
}
