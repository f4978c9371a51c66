package braid.kafka;

import braid.host.real.FrameReader;
import braid.host.real.MemoryBudget;
import braid.host.real.ReadTurn;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.DelegatingHandle;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what is read from all sockets before it can start. Once that is much, a large request needs a {@link ReadTurn}. Any
 * thread may call.
 */
final class ReadThrottle {

    private final MemoryBudget budget;
    private volatile long unstarted;

    /** The part of that which is whole requests. The rest may be that of clients that are slow or gone. */
    private volatile long whole;

    ReadThrottle(MemoryBudget budget) {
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

        /** The last turn, until its request starts. */
        private volatile @Nullable ReadTurn held;

        private boolean ended;

        /** The turn of the request that is arriving. */
        private @Nullable ReadTurn turn;

        Lane(FrameReader frames) {
            this.frames = frames;
        }

        void onBytes(int count) {
            if (turn != null) {
                turn.onBytes(count);
            }
            add(count);
        }

        void onWhole(int frameBytes) {
            addWhole(frameBytes);
            turn = null;
        }

        /** Returns whether the arriving request has a turn, and so is read to its end. */
        boolean isInTurn() {
            return hasHadTurn() && !hasLostTurn();
        }

        boolean hasLostTurn() {
            return turn != null && turn.isLost();
        }

        /** Returns whether the arriving request may be read on, and queues it if need be. Its connection must have no other. */
        boolean admits(Supplier<ReadTurn> queue) {
            if (needsTurn()) {
                turn = queue.get();
                synchronized (ReadThrottle.this) {
                    endTurn();
                    held = turn;
                    if (ended) {
                        endTurn();
                    }
                }
            }
            return turn == null || turn.hasBegun();
        }

        void look() {
            if (turn != null) {
                turn.look();
            }
        }

        void onStarted(int frameBytes) {
            add(-Integer.BYTES - frameBytes);
            addWhole(-frameBytes);
            endTurn();
        }

        void endTurn() {
            ReadTurn last = held;
            if (last != null) {
                held = null;
                last.end();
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

        private boolean hasHadTurn() {
            return turn != null && turn.hasBegun();
        }

        private boolean needsTurn() {
            return isFull()
                    && turn == null
                    && frames.declaredLength() > MemoryBudget.SMALL_BYTES
                    && frames.arrivedBytes() >= ReadTurn.FIRST_BYTES;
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
                int admitted = hasHadTurn() || length <= MemoryBudget.SMALL_BYTES ? length - frames.arrivedBytes() : 0;
                return pool.ioBuffer(Math.min(reads.guess(), Math.max(0, admitted) + ReadTurn.FIRST_BYTES));
            }

            @Override
            public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
                return reads.continueReading(mayHaveMore);
            }
        }
    }
}
