package braid.peer;

import braid.host.Loop;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.ReadProtocol.Await;
import braid.protocol.ReadProtocol.Credit;
import braid.protocol.ReadProtocol.Unsubscribe;
import braid.wire.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a subscription that any replica of a shard can serve. When one refuses or falls silent it moves
 * to the next, and only when none has served it for a while does it give up.
 */
public abstract class IncomingSubscription {
    private static final long RETRY_MICROS = 10_000;
    private static final long GIVE_UP_MICROS = 300_000;

    private final IncomingSubscriptions incomingSubscriptions;
    private final int shard;
    private int window;
    private Loop.@Nullable Timer retry;
    private Loop.@Nullable Timer giveUp;
    private @Nullable Link link;
    private int node = Leaders.UNKNOWN;
    private int id;
    private int held;
    private int owed;
    private long awaited = Stamps.NONE;
    private String trouble = "";

    /** Makes an incoming subscription that holds about {@code window} bytes at most. */
    protected IncomingSubscription(IncomingSubscriptions incomingSubscriptions, int shard, int window) {
        this.incomingSubscriptions = incomingSubscriptions;
        this.shard = shard;
        this.window = window;
    }

    /** Returns the message that subscribes to all that has not arrived yet. */
    protected abstract Message subscription(int newId, int credit);

    /** Returns the place of the replica to try first, in the shard's list that starts with its preferred leader. */
    protected abstract int firstChoice(NodeContext context, List<Integer> replicas);

    /** The incoming subscription has closed itself, for a final refusal or for want of a replica. */
    protected abstract void onFailed(BraidException reason);

    /** Follows each subscription, for whatever the earlier replica had been told. */
    protected void onAttached() {}

    public final void open() {
        attach();
    }

    public final void close() {
        send(new Unsubscribe(id));
        detach();
        retry = cancel(retry);
        giveUp = cancel(giveUp);
    }

    /** Asks to hear of all progress up to a stamp. */
    public final void await(long stamp) {
        if (stamp > awaited) {
            awaited = stamp;
            send(new Await(id, stamp));
        }
    }

    /** Gives back the credit of what has been used, in steps large enough to be worth a message. */
    public final void release(int weight) {
        held -= weight;
        owed += weight;
        if (owed >= window / 2) {
            send(new Credit(id, owed));
            owed = 0;
        }
    }

    /** Lets it hold more from now on. */
    public final void widenTo(int bytes) {
        send(new Credit(id, bytes - window));
        window = bytes;
    }

    /** Returns the weight of what has arrived and is not released. */
    public final int held() {
        return held;
    }

    /** Accounts for something that the replica sent. */
    protected final void received(int weight) {
        held += weight;
        giveUp = cancel(giveUp);
    }

    protected final void send(Message message) {
        if (link != null) {
            link.send(message);
        }
    }

    protected final NodeContext context() {
        return incomingSubscriptions.context;
    }

    protected final int id() {
        return id;
    }

    final int node() {
        return node;
    }

    final void refused(BraidException reason) {
        detach();
        if (!reason.isRetryable()) {
            fail(reason);
            return;
        }
        trouble = reason.getMessage();
        retry = incomingSubscriptions.context.loop().schedule(RETRY_MICROS, this::attach);
        if (giveUp == null) {
            giveUp = incomingSubscriptions
                    .context
                    .loop()
                    .schedule(
                            isCutFromShard() ? 0 : GIVE_UP_MICROS,
                            () -> fail(new BraidException(ErrorCode.UNAVAILABLE, trouble)));
        }
    }

    /** Then waiting would only keep readers from another node. This node's own replica cannot serve without the others. */
    private boolean isCutFromShard() {
        NodeContext context = incomingSubscriptions.context;
        List<Integer> replicas = context.catalog().replicasOf(shard);
        return context.peers().isCutOff()
                || (replicas.size() > 1
                        && replicas.stream()
                                .noneMatch(other -> other != context.self()
                                        && context.peers().isReachable(other)));
    }

    /** Goes back to the first choice, which nodes that have become slow or well again may have changed. */
    protected final void chooseAgain() {
        NodeContext context = incomingSubscriptions.context;
        List<Integer> replicas = context.catalog().replicasOf(shard);
        if (!replicas.isEmpty() && replicas.get(firstChoice(context, replicas) % replicas.size()) != node) {
            send(new Unsubscribe(id));
            detach();
            node = Leaders.UNKNOWN;
            attach();
        }
    }

    /** Leaves a replica that may still be sending. */
    final void leave(BraidException reason) {
        send(new Unsubscribe(id));
        refused(reason);
    }

    private void attach() {
        Link next = nextReplica();
        if (next == null) {
            refused(incomingSubscriptions.context.leaders().unreachable(shard));
            return;
        }
        link = next;
        id = incomingSubscriptions.register(this);
        owed = 0;
        next.send(subscription(id, window - held));
        if (awaited != Stamps.NONE) {
            next.send(new Await(id, awaited));
        }
        onAttached();
    }

    private @Nullable Link nextReplica() {
        NodeContext context = incomingSubscriptions.context;
        List<Integer> replicas = context.catalog().replicasOf(shard);
        int first = node == Leaders.UNKNOWN ? firstChoice(context, replicas) : replicas.indexOf(node) + 1;
        for (int i = 0; i < replicas.size(); i++) {
            int candidate = replicas.get((first + i) % replicas.size());
            if (context.peers().isReachable(candidate)) {
                node = candidate;
                return context.peers().to(candidate);
            }
        }
        return null;
    }

    private void detach() {
        incomingSubscriptions.unregister(id);
        link = null;
    }

    private void fail(BraidException reason) {
        close();
        onFailed(reason);
    }

    private static Loop.@Nullable Timer cancel(Loop.@Nullable Timer timer) {
        if (timer != null) {
            timer.cancel();
        }
        return null;
    }
}
