package braid.peer;

import braid.link.Link;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.Stamps;
import braid.protocol.ReadProtocol.Ended;
import braid.wire.Message;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The sending end of a subscription. It sends only while it has credit and the link has room. */
public abstract class OutgoingSubscription {
    /** What is sent is counted in steps, so that a delivery costs one addition. */
    private static final int COUNTED_BYTES = 32 << 10;

    private final Link link;
    private final int id;
    private long credit;
    private long awaited = Stamps.NONE;
    private long allowed = Stamps.NONE;
    private @Nullable Runnable unregister;
    private Runnable onBlocked = () -> {};
    private LongConsumer meter = bytes -> {};
    private long uncounted;

    protected OutgoingSubscription(Link link, int id, int credit) {
        this.link = link;
        this.id = id;
        this.credit = credit;
    }

    /** Sends whatever can be sent now. */
    protected abstract void pump();

    /** Lets go of everything. Called once, however the subscription ends. */
    protected abstract void onClosed();

    /** Returns the group for which the receiver says it reads, or the empty string. */
    protected String group() {
        return "";
    }

    public final Link link() {
        return link;
    }

    public final int id() {
        return id;
    }

    public final boolean isOpen() {
        return unregister != null;
    }

    public final boolean canSend() {
        if (!isOpen() || credit <= 0) {
            return false;
        }
        boolean writable = link.isWritable();
        if (!writable) {
            onBlocked.run();
        }
        return writable;
    }

    /** Returns the stamp up to which the receiver wants to hear of all progress, even with no change to show. */
    public final long awaited() {
        return awaited;
    }

    /** Ends the subscription, and tells the receiver why. */
    public void end(BraidException reason) {
        if (isOpen()) {
            link.send(new Ended(id, Failure.of(reason)));
            close();
        }
    }

    /** Returns the stamp up to which the receiver has made room for entries that are larger than the credit. */
    protected final long allowed() {
        return allowed;
    }

    protected final long credit() {
        return credit;
    }

    protected final void send(Message message, int weight) {
        charge(weight);
        link.send(message);
    }

    /** Accounts for something that goes in one message with other subscriptions' data. */
    protected final void charge(int weight) {
        credit -= weight;
        uncounted += weight;
        if (uncounted >= COUNTED_BYTES) {
            meter.accept(uncounted);
            uncounted = 0;
        }
    }

    final void opened(Runnable whenBlocked, LongConsumer onSent, Runnable onClose) {
        meter = onSent;
        onBlocked = whenBlocked;
        unregister = onClose;
    }

    final void grant(int bytes) {
        credit += bytes;
        pump();
    }

    final void await(long stamp) {
        awaited = Math.max(awaited, stamp);
        pump();
    }

    final void allow(long stamp) {
        allowed = Math.max(allowed, stamp);
        pump();
    }

    final void close() {
        Runnable onClose = unregister;
        if (onClose != null) {
            unregister = null;
            onClose.run();
            onClosed();
        }
    }
}
