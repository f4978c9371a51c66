package braid.replication;

import braid.raft.Entry;
import braid.raft.RaftMessage;
import braid.replication.ReplicationProtocol.KnownProcess;
import braid.replication.ReplicationProtocol.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The conversation with one other node, on behalf of every shard that the two share. It drops late and repeated
 * messages, notices lost ones, and knows whether each side hears the other.
 *
 * <p>It speaks with one process of that node. Another is <em>admitted</em> once it has answered a message that was sent
 * after all the node's other processes were known here, and those are then replaced for good. So the process that this
 * node's messages reach wins, and never one that died before its successor started.
 *
 * <p>Silence is counted in this node's own ticks, so a node that was itself paused blames nobody.
 */
final class Contact {
    private static final int HEARTBEAT_TICKS = 4;
    private static final int SILENT_TICKS = 14;

    /** A node that is just back, and whose link answers, is more likely busy than lost again. */
    private static final int SILENT_TICKS_AGAIN = 40;

    private static final long MESSAGE_BYTES = 2 << 20;

    /** How long, and up to what size, Raft messages that are sent at leisure may wait for each other. */
    private static final long LEISURE_MICROS = 90_000;

    private static final long LEISURE_BYTES = 256 << 10;

    /** A message of this size is worth a sync of its own, and a commit then takes the quicker of two followers. */
    private static final long WORTH_A_SYNC_BYTES = 32 << 10;

    /** A node that is back gets what it has missed in turns of about this size, so that this node's other work goes on. */
    private static final long TURN_BYTES = 128 << 10;

    private static final int CATCH_UP_TICKS = 200;

    /** Hears what becomes of the other node. */
    interface Listener {
        void onRestarted(int node, long incarnation);

        void onUnreachable(int node);

        /** It has become reachable, or there was a gap in its messages. */
        void onMessagesLost(int node);

        void onRaftMessage(int node, RaftMessage raftMessage);
    }

    final int node;

    private final long ownIncarnation;
    private final Transport transport;
    private final Listener listener;
    private final NodeProcesses processes;
    private final Supplier<List<KnownProcess>> toTell;
    /** The node's processes that are not replaced, each with the number of messages sent before it was known. */
    private final Map<Long, Long> claimants = new TreeMap<>();

    private final CheckpointParts parts = new CheckpointParts();
    private List<RaftMessage> outbox = new ArrayList<>();
    private long outboxBytes;
    private long sent;
    private long token;
    private boolean wanted;
    private boolean ownDiskFull;
    private boolean ownDiskSlow;
    private boolean messageDue;
    private long ledAt = Long.MIN_VALUE / 2;
    private long leisureBegan = Long.MIN_VALUE / 2;
    private long greetingsLeft;
    private int ticksSinceSent = HEARTBEAT_TICKS;
    private long newsAfter;
    private boolean told;

    private long incarnation;
    private boolean admitted;

    /** The node's last process that the journal is known to have, and whether the node says the same of this one. */
    private long remembered;

    private boolean remembersUs;
    private long received;
    private long echo;
    private boolean wantsUs;
    private boolean reachable;
    private boolean diskFull;
    private boolean diskSlow;
    private int ticksSinceHeard;
    private int catchUpTicksLeft;

    Contact(
            int node,
            long ownIncarnation,
            Transport transport,
            Listener listener,
            NodeProcesses processes,
            Supplier<List<KnownProcess>> toTell) {
        this.node = node;
        this.ownIncarnation = ownIncarnation;
        this.transport = transport;
        this.listener = listener;
        this.processes = processes;
        this.toTell = toTell;
        this.token = ownIncarnation;
        onProcessesChanged();
    }

    /** Returns the incarnation of the process that is reachable, or 0. */
    long reached() {
        return reachable ? incarnation : 0;
    }

    boolean isReachable() {
        return reachable;
    }

    boolean remembersThisProcess() {
        return reachable && remembersUs;
    }

    /** The journal has saved a process of the other node. */
    void onRemembered(long process) {
        if (process == incarnation) {
            remembered = process;
            messageDue = true;
        }
    }

    boolean isDiskFull() {
        return reachable && diskFull;
    }

    boolean isDiskSlow() {
        return diskSlow;
    }

    void setOwnDisk(boolean full, boolean slow) {
        ownDiskSlow = slow;
        messageDue |= reachable && full != ownDiskFull;
        ownDiskFull = full;
    }

    /** Says whether a replica here needs to know if this node is reachable. */
    void want(boolean isWanted) {
        wanted = isWanted;
        messageDue |= (wanted || wantsUs) && ticksSinceSent >= HEARTBEAT_TICKS;
    }

    boolean hasHadItsTurn() {
        return catchUpTicksLeft > 0 && messageDue && outboxBytes >= TURN_BYTES;
    }

    void tick() {
        catchUpTicksLeft = reachable ? Math.max(0, catchUpTicksLeft - 1) : CATCH_UP_TICKS;
        ticksSinceSent = Math.min(ticksSinceSent + 1, HEARTBEAT_TICKS);
        // The answer to a greeting may have gone out before the connection back was up.
        messageDue |= echo != 0 && !reachable && greetingsLeft-- > 0;
        boolean isQueued = ticksSinceHeard > HEARTBEAT_TICKS && echo != 0 && transport.isArriving(node);
        if (echo != 0 && !isQueued && ++ticksSinceHeard >= SILENT_TICKS && !mayBeBusy()) {
            lose();
        }
    }

    /** Until the new token comes back, nothing that was already under way can make the node seem alive. */
    void lose() {
        parts.forget();
        token += 2;
        echo = 0;
        wantsUs = false;
        if (reachable) {
            reachable = false;
            ticksSinceSent = HEARTBEAT_TICKS;
            listener.onUnreachable(node);
        }
    }

    void receive(PeerMessage message) {
        if (!message.processes().isEmpty()) {
            processes.learn(message.processes());
        }
        boolean other = message.incarnation() != incarnation;
        boolean stranger = other || !admitted;
        if (stranger ? processes.isReplaced(node, message.incarnation()) : message.sequence() <= received) {
            return;
        }
        boolean answers = message.echo() == token;
        boolean restarted = stranger && answers && outlivesAllOthers(message);
        if (other && !restarted && reachable) {
            messageDue = true; // If it has taken over the node's address, it will hear this.
            return;
        }
        boolean gap = restarted || message.sequence() != received + 1 || message.token() != echo;
        boolean wasReachable = reachable;
        if (message.token() != echo) {
            messageDue = true;
            greetingsLeft = HEARTBEAT_TICKS;
        }
        if (other) {
            tellAgain();
        }
        admitted = restarted || (admitted && !other);
        incarnation = message.incarnation();
        received = message.sequence();
        echo = message.token();
        wantsUs = message.wanted();
        diskFull = message.diskFull();
        diskSlow = message.diskSlow();
        remembersUs = message.remembers();
        reachable = admitted && answers;
        told |= answers && message.heard() > newsAfter;
        ticksSinceHeard = 0;
        if (!admitted) {
            messageDue |= answers;
            return;
        }

        if (restarted || (claimants.size() > 1 && answers && outlivesAllOthers(message))) {
            processes.succeed(
                    node,
                    incarnation,
                    claimants.keySet().stream()
                            .filter(each -> each != incarnation)
                            .toList());
        }
        if (restarted) {
            messageDue = true;
            listener.onRestarted(node, incarnation);
        }
        if (wasReachable && !reachable) {
            listener.onUnreachable(node);
        } else if (reachable && (gap || !wasReachable)) {
            listener.onMessagesLost(node);
        }
        for (RaftMessage raftMessage : message.raftMessages()) {
            RaftMessage whole = parts.join(raftMessage);
            if (whole != null) {
                listener.onRaftMessage(node, whole);
            }
        }
    }

    /** Takes in what is new about the other node's processes. */
    void onProcessesChanged() {
        List<Long> running = processes.of(node).stream()
                .filter(each -> !each.isReplaced())
                .map(KnownProcess::incarnation)
                .toList();
        claimants.keySet().retainAll(running);
        running.forEach(each -> claimants.putIfAbsent(each, sent));
        if (admitted && !claimants.containsKey(incarnation)) {
            admitted = false;
            lose();
        }
    }

    /** Puts the known processes into every message, until the other node has heard one of those. */
    void tellAgain() {
        told = false;
        newsAfter = sent;
    }

    void send(RaftMessage raftMessage) {
        if (raftMessage.body() instanceof RaftMessage.Install install) {
            CheckpointParts.cut(raftMessage, install.checkpoint()).forEach(this::add);
        } else {
            add(raftMessage);
        }
        messageDue = true;
    }

    /** Notes that the node is a busy leader itself. It syncs and answers in every tick, so waiting would save nothing. */
    void onEntries(long now) {
        ledAt = now;
    }

    /**
     * Sends a Raft message at once after a quiet spell, and otherwise with later ones: one message and one sync for
     * all.
     */
    void sendAtLeisure(RaftMessage raftMessage, long now) {
        add(raftMessage);
        if (now - leisureBegan >= LEISURE_MICROS
                || now - ledAt < LEISURE_MICROS
                || outboxBytes >= LEISURE_BYTES
                || bytesOf(raftMessage) >= WORTH_A_SYNC_BYTES) {
            leisureBegan = now;
            messageDue = true;
        }
    }

    /** Returns whether Raft messages are waiting for later ones. */
    boolean isHolding() {
        return !outbox.isEmpty();
    }

    void hurry() {
        messageDue |= isHolding();
    }

    void flush() {
        if (messageDue) {
            PeerMessage message = new PeerMessage(
                    ownIncarnation,
                    ++sent,
                    token,
                    echo,
                    wanted,
                    outbox,
                    ownDiskFull,
                    received,
                    told ? List.of() : toTell.get(),
                    admitted && remembered == incarnation,
                    ownDiskSlow);
            outbox = new ArrayList<>();
            outboxBytes = 0;
            messageDue = false;
            ticksSinceSent = 0;
            transport.send(node, message);
        }
    }

    private boolean mayBeBusy() {
        return catchUpTicksLeft > 0 && ticksSinceHeard < SILENT_TICKS_AGAIN && transport.answers(node);
    }

    private boolean outlivesAllOthers(PeerMessage answer) {
        return claimants.entrySet().stream()
                .allMatch(each -> each.getKey() == answer.incarnation() || each.getValue() < answer.heard());
    }

    private void add(RaftMessage raftMessage) {
        long bytes = bytesOf(raftMessage);
        if (outboxBytes + bytes > MESSAGE_BYTES) {
            hurry();
            flush();
        }
        outbox.add(raftMessage);
        outboxBytes += bytes;
    }

    private static long bytesOf(RaftMessage raftMessage) {
        long bytes = 64;
        if (raftMessage.body() instanceof RaftMessage.Append append) {
            for (Entry entry : append.entries()) {
                bytes += 32 + entry.payload().length();
            }
        } else if (raftMessage.body() instanceof RaftMessage.Install install) {
            bytes += install.checkpoint().state().length();
        } else if (raftMessage.body() instanceof RaftMessage.InstallPart next) {
            bytes += next.part().state().length();
        }
        return bytes;
    }
}
