package braid.raft;

import braid.wire.Fields;
import braid.wire.Since;
import braid.wire.Tag;
import java.util.List;

/**
 * What one replica of a shard says to another.
 *
 * @param term the sender's
 * @param from the sender's incarnation: a random number that a replica draws each time it starts
 * @param to the incarnation that it is meant for, or {@link #ANYONE}
 */
public record RaftMessage(int shard, long term, long from, long to, Body body) {
    static final Fields<RaftMessage> FIELDS = RaftFields.RAFT_MESSAGE;

    public static final long ANYONE = 0;

    /** The content of a message. */
    public sealed interface Body {}

    /** What it takes to start a replica and to elect a leader. Only these may take a {@link Detour}. */
    public sealed interface Electoral {}

    /** A replica that has started asks for the receiver's term. One of another history does not answer. */
    @Tag(1)
    public record Inquiry(EntryId committed) implements Body, Electoral {}

    /**
     * Answers an {@link Inquiry}, with what the asker needs to find out whom else to ask.
     *
     * @param membersIndex the entry that named the members
     * @param coldStartAfter from a copied folder, the stamp after which its log has the last {@linkplain TermStart cold start}; else 0
     */
    @Tag(2)
    public record Answer(
            Members members, LogPosition last, long commit, boolean trusted, long membersIndex, long coldStartAfter)
            implements Body, Electoral {
        Answer untrusted(long knownCommit) {
            return new Answer(members, last, knownCommit, false, membersIndex, 0);
        }
    }

    /**
     * Asks for a vote in the sender's term if binding, and otherwise whether it would get one in the next.
     *
     * @param asWitness whether the receiver is only a former voter, and is asked only if it has entries of a later term
     */
    @Tag(3)
    public record Canvass(boolean binding, LogPosition last, boolean asWitness) implements Body, Electoral {}

    /**
     * Grants a {@link Canvass}. A refusal is not sent.
     *
     * @param blank as in {@link HardState}
     * @param mayFound whether the voter knows of no sign that the shard has had a leader
     * @param copied as in {@link HardState}
     * @param unsaved whether the voter's disk is stuck, so that it may forget the term, and only its saved entries count
     * @param last where its log ends
     * @param committed the vote is void if the candidate lacks this entry
     * @param doubtful as in {@link HardState}
     */
    @Tag(4)
    public record Vote(
            boolean binding,
            boolean trusted,
            boolean blank,
            boolean mayFound,
            boolean copied,
            boolean unsaved,
            LogPosition last,
            EntryId committed,
            boolean doubtful)
            implements Body, Electoral {}

    /**
     * Entries from the leader. With none, it is a commit notice, or a probe if it wants an ack.
     *
     * @param trustIndex how much of the log the receiving incarnation must save to be trusted, or 0 if not yet known
     * @param inTouch whether the leader hears from a trusted majority
     * @param vouched how much of the log is committed as soon as the receiver has saved it, since the leader has; or 0
     */
    @Tag(5)
    public record Append(
            LogPosition previous,
            List<Entry> entries,
            long commit,
            long trustIndex,
            boolean inTouch,
            boolean wantsAck,
            @Since(9) long vouched)
            implements Body {
        static final Fields<Append> FIELDS = RaftFields.APPEND;
    }

    /** Stands in for entries that the leader no longer has. */
    @Tag(6)
    public record Install(Checkpoint checkpoint) implements Body {}

    /**
     * A follower's report.
     *
     * @param matched how far its log is known to equal the leader's
     * @param saved how much of that is durable
     * @param wantsAppend whether it asks for a sign that the receiver leads
     */
    @Tag(7)
    public record Ack(long matched, long saved, boolean trusted, boolean wantsCommits, boolean wantsAppend)
            implements Body {
        static final Fields<Ack> FIELDS = RaftFields.ACK;
    }

    /** The follower lacks the entry before an {@link Append}; the logs cannot agree beyond {@code hint}. */
    @Tag(8)
    public record Reject(long previousIndex, LogPosition hint, boolean trusted) implements Body {}

    /** The sender does not lead the receiver, or no longer does. */
    @Tag(9)
    public record Resign() implements Body {}

    /** The leader asks the receiver to stand at once, and then to go on toward these voters, if there are any. */
    @Tag(10)
    public record TakeOver(List<Integer> wantedVoters) implements Body {}

    /** The node has no replica of this shard. */
    @Tag(11)
    public record Absent() implements Body {}

    /** The leader's answer to {@link Absent}: make a replica. */
    @Tag(12)
    public record Invite(Members members) implements Body {}

    /** Only carries the sender's term, to one that is behind. */
    @Tag(13)
    public record Outdated() implements Body, Electoral {}

    /** The sender does not reach a voter, which it or another member began to miss so many ticks ago. */
    @Tag(14)
    public record Missing(int voter, long ticks) implements Body {}

    /** The sender's era began with a forced recovery from a log that ended here. */
    @Tag(15)
    public record EraBegan(LogPosition after) implements Body {}

    /** Goes through a third node, between two that do not reach each other. The message around it stays the origin's. */
    @Tag(17)
    public record Detour(int origin, int target, Electoral content) implements Body {}

    /** Asks the leader whether a log with this {@linkplain Ancestry#outline outline} is of its history. */
    @Tag(18)
    public record Compare(List<EntryId> outline) implements Body {}

    @Tag(19)
    public record Compared(boolean sameHistory) implements Body {}

    /** The leader asks whether the receiver is still in its term, which takes no room on a disk. */
    @Tag(24)
    public record Confirm(long round) implements Body {}

    /** Answers a {@link Confirm}, with how much the sender has committed of what the leader has vouched for. */
    @Tag(25)
    public record Confirmed(long round, @Since(9) long commit) implements Body {}

    /**
     * Carries some of an {@link Install} that is too large for one message. A replica sees only the whole.
     *
     * @param part has the bytes from {@code offset} on of a state of {@code totalBytes}
     */
    @Tag(30)
    public record InstallPart(Checkpoint part, int offset, int totalBytes) implements Body {}

    /** Returns this message with another body. */
    public RaftMessage with(Body other) {
        return new RaftMessage(shard, term, from, to, other);
    }
}
