package braid.link;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** The messages of a link itself. Tags 1 to 9. */
public final class LinkProtocol implements Vocabulary.Protocol {
    /** The newest cluster version that this release speaks. A release that adds to any format raises it by one. */
    public static final int VERSION = 9;
    /** It is never above the previous release's {@link #VERSION}, so that the two run side by side. */
    public static final int OLDEST_VERSION = 8;
    /** Stands for the node id of a client. */
    public static final int CLIENT = -1;
    /** Stands for whichever node is at an address. */
    public static final int ANY_NODE = -1;

    /**
     * The first message in each direction. The lower {@code version} of the two is spoken. A node greets again
     * when it learns its cluster or its history.
     *
     * @param cluster the cluster's random id, or 0 if the sender does not know it yet
     * @param token a client's credential, or empty. In a node's greeting, TLS puts the hash of its certificate's key here.
     * @param incarnation drawn at random when a node's process starts; 0 from a client
     * @param to the node that was dialled, or {@link #ANY_NODE}
     * @param forks checksums of the recoveries that made the sender's catalog, if its epoch does not identify it
     * @param standing with those, which of two nodes stays if their catalogs cannot be reconciled: the higher
     * @param history the name of the history that the sender's data is of, or that a client expects; or empty
     * @param formerHistory the name that some nodes of that history may still have, or empty
     * @param endedHistories the names of the last histories that recorded restores have ended on the way to the sender's
     * @param historyId tells histories of one name apart
     * @param folderMark tells the sender's data folder from its others
     * @param founders checksums of the addresses in the sender's {@code cluster.founders}
     * @param clusterVersion the version that a node knows its cluster to have; 0 from a client
     */
    @Tag(1)
    public record Hello(
            int version,
            int oldestVersion,
            long cluster,
            int node,
            String token,
            long incarnation,
            int to,
            List<Integer> forks,
            int standing,
            String history,
            String formerHistory,
            List<String> endedHistories,
            long historyId,
            long folderMark,
            List<Integer> founders,
            int clusterVersion)
            implements Message {
        public Hello(int version, int oldestVersion, long cluster, int node, String token) {
            this(
                    version,
                    oldestVersion,
                    cluster,
                    node,
                    token,
                    0,
                    ANY_NODE,
                    List.of(),
                    0,
                    "",
                    "",
                    List.of(),
                    0,
                    0,
                    List.of(),
                    0);
        }

        public static Hello ofNode(
                long cluster,
                int node,
                long incarnation,
                List<Integer> forks,
                int standing,
                String history,
                String formerHistory,
                List<String> endedHistories) {
            return new Hello(
                    VERSION,
                    OLDEST_VERSION,
                    cluster,
                    node,
                    "",
                    incarnation,
                    ANY_NODE,
                    forks,
                    standing,
                    history,
                    formerHistory,
                    endedHistories,
                    0,
                    0,
                    List.of(),
                    0);
        }

        /** Returns the greeting of a client that wants only a node of the same history as another. */
        public static Hello following(Hello guide, long cluster, String token) {
            return new Hello(
                    VERSION,
                    OLDEST_VERSION,
                    cluster,
                    CLIENT,
                    token,
                    0,
                    ANY_NODE,
                    List.of(),
                    0,
                    guide.history,
                    "",
                    List.of(),
                    guide.historyId,
                    0,
                    List.of(),
                    0);
        }

        public static Hello of(long cluster, int node, String token) {
            return new Hello(VERSION, OLDEST_VERSION, cluster, node, token);
        }

        public Hello withOrigin(long id, long mark, List<Integer> seeds) {
            return with(token, to, id, mark, seeds);
        }

        public Hello withToken(String credential) {
            return with(credential, to, historyId, folderMark, founders);
        }

        Hello addressedTo(int receiver) {
            return with(token, receiver, historyId, folderMark, founders);
        }

        private Hello with(String credential, int receiver, long id, long mark, List<Integer> seeds) {
            return new Hello(
                    version,
                    oldestVersion,
                    cluster,
                    node,
                    credential,
                    incarnation,
                    receiver,
                    forks,
                    standing,
                    history,
                    formerHistory,
                    endedHistories,
                    id,
                    mark,
                    seeds,
                    clusterVersion);
        }

        /** Returns the greeting of a node that speaks some versions, in a cluster that uses one of them. */
        public Hello withVersions(Versions spoken, int inUse) {
            return new Hello(
                    spoken.newest(),
                    spoken.oldest(),
                    cluster,
                    node,
                    token,
                    incarnation,
                    to,
                    forks,
                    standing,
                    history,
                    formerHistory,
                    endedHistories,
                    historyId,
                    folderMark,
                    founders,
                    inUse);
        }

        /** Returns whether both name the same cluster and history. */
        boolean hasHistoryOf(Hello other) {
            return cluster == other.cluster && history.equals(other.history) && historyId == other.historyId;
        }

        /** Leaves out the token. */
        @Override
        public String toString() {
            return "Hello[version=%d, cluster=%x, node=%d]".formatted(version, cluster, node);
        }
    }

    /** What the two ends say to learn whether the link works. No handler sees it. */
    public interface Signal extends Message {}

    /**
     * Sent by the accepting end when there was nothing else to send, so that silence means trouble.
     *
     * @param silentSweeps for how long it has heard nothing
     * @param loaded whether it has lately received enough for a queue to form
     */
    @Tag(2)
    public record Ping(int silentSweeps, boolean loaded) implements Signal {
        public Ping(int silentSweeps) {
            this(silentSweeps, false);
        }
    }

    /** Sent by the dialling end, one at a time. */
    @Tag(8)
    public record EchoRequest() implements Signal {}

    /** The answer, which has waited {@code heldMicros} for a message to travel with. */
    @Tag(9)
    public record EchoReply(long heldMicros) implements Signal {}

    /** The accepting end has lost touch with some node, and expects a backlog that may make it late. */
    @Since(Strained.SINCE)
    @Tag(2450)
    public record Strained() implements Signal {
        static final int SINCE = 9;
    }

    /** A refusal: of a request if it is a reply, otherwise of the whole link. */
    @Tag(3)
    public record Failure(ErrorCode code, String message, int retryAfterMillis) implements Message {
        public static Failure of(BraidException error) {
            return new Failure(error.code(), error.getMessage(), error.retryAfterMillis());
        }

        public BraidException toException() {
            return new BraidException(code, message, retryAfterMillis);
        }
    }

    /** The reply that says only "done". */
    @Tag(4)
    public record Done() implements Message {}

    /** Asks a node for the time of its {@link TickClock}. A node that asks adds its load and that of those who ask it. */
    @Tag(5)
    public record ReadBeat(Load load) implements Request<Time> {
        public ReadBeat() {
            this(Load.NONE);
        }
    }

    /**
     * What some nodes have to do.
     *
     * @param tickMicros the tick that they need, or 0 if none has changes to handle
     * @param proxyMicros how long they take in a second to pass on what writers send them
     * @param leaders how many of them are busy leaders
     * @param leadersTickMicros the sum of the ticks that those want for their commits
     * @param proxyPercent how full the fuller of their proxies are, or 0 if that is unknown or there are none
     * @param leaderPercent the same of their leaders
     */
    public record Load(
            long tickMicros,
            long proxyMicros,
            int leaders,
            long leadersTickMicros,
            @Since(9) int proxyPercent,
            @Since(9) int leaderPercent) {
        public static final Load NONE = new Load(0, 0, 0, 0);

        public Load(long tickMicros, long proxyMicros, int leaders, long leadersTickMicros) {
            this(tickMicros, proxyMicros, leaders, leadersTickMicros, 0, 0);
        }

        public Load withPercents(int ofProxies, int ofLeaders) {
            return new Load(tickMicros, proxyMicros, leaders, leadersTickMicros, ofProxies, ofLeaders);
        }

        public Load plus(Load other) {
            return new Load(
                    Math.max(tickMicros, other.tickMicros),
                    proxyMicros + other.proxyMicros,
                    leaders + other.leaders,
                    leadersTickMicros + other.leadersTickMicros);
        }

        /** Returns the tick that suits them all. Leaders count by their mean: among many machines, some are always slow. */
        public long suitingTickMicros() {
            return Math.max(tickMicros, leadersTickMicros / Math.max(1, leaders));
        }
    }

    /** A node's {@link TickClock}: its time, the length of its tick, and how many proxies each level of routing uses. */
    @Tag(6)
    public record Time(long micros, long tickMicros, int proxies) implements Message {}
}
