package braid.metadata;

import braid.catalog.Catalog;
import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.catalog.Loan;
import braid.catalog.Schema.Card;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.metadata.UsageMeter.NodeUsage;
import braid.peer.ToShard;
import braid.protocol.FoundingProtocol.Founded;
import braid.replication.ReplicaStatus;
import braid.shard.write.ShardLoad;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What nodes say to each other about the catalog. Tags 160 to 179, 442, 1640 and 2550 to 2552. */
public final class ControlProtocol implements Vocabulary.Protocol {
    /** A request for the catalog's leader. */
    public interface ToCatalog<R extends Message> extends ToShard<R> {
        @Override
        default int shard() {
            return Catalog.SHARD;
        }
    }

    /** Says where a node is, and asks for the catalog after an edition and for the cards of some nodes. */
    @Tag(160)
    public record Greet(Card card, Edition edition, List<Integer> sought) implements Request<Greeted> {}

    /** {@code others} are those of the sought nodes that have lately greeted the sender. */
    @Tag(161)
    public record Greeted(Card card, Delta delta, List<Card> others) implements Message {}

    /**
     * Asks a founder to start an empty replica of the catalog, or as a {@code preview} whether it would. The answer has
     * the cluster 0 until there is one.
     *
     * @param founders how many the sender lists
     */
    @Tag(442)
    public record StartCatalog(long ticket, int founders, boolean preview) implements Request<Founded> {}

    /** Asks to be recorded as a live node with this card. */
    @Tag(162)
    public record Join(Card card, Edition edition) implements ToCatalog<Delta> {}

    /**
     * Asks a parent in the tree for what came after an edition.
     *
     * @param hold if there is nothing and the parent is current, answer only when there is
     * @param ofLeader only the catalog's leader counts as current
     */
    @Tag(163)
    public record Poll(Edition edition, boolean hold, boolean ofLeader) implements Request<Delta> {}

    /** Asks for all that was committed before the request. */
    @Tag(164)
    public record Refresh(Edition edition, boolean ofLeader) implements ToCatalog<Delta> {}

    /** What the asker lacked; {@code current} if the sender hears of changes as they happen. */
    @Tag(165)
    public record Delta(long cluster, List<Fact> facts, boolean current) implements Message {}

    /** Asks a node to mark its data folder, durably, so that no release without this version starts on it. */
    @Tag(1782)
    public record MarkVersion(int version) implements Request<Done> {}

    /** Asks a node how it is, and to ask these others. */
    @Tag(166)
    public record Survey(List<Integer> others) implements Request<Reports> {}

    @Tag(167)
    public record Reports(List<Report> reports) implements Message {}

    /**
     * How one node is.
     *
     * @param incomplete the shards of which its history is damaged, or has not been checked since it started
     * @param held the shards that serve nobody here until their restore is recorded
     * @param onProbation whether it keeps up again, but is still avoided because it has been slow several times
     * @param unreached the other voters of its shards that it does not hear, or that do not hear it
     * @param lostTables the ids of the {@link braid.shard.loss.LostTables} in its shards
     * @param version the newest cluster version that it speaks
     * @param loads those of the open shards that it leads
     * @param writtenPartitions how many partitions of its replicas have ever had a change
     * @param cutOff whether it sends its clients away, since it does not reach shards that others do
     */
    public record Report(
            int node,
            String address,
            Edition edition,
            boolean diskFull,
            List<ReplicaStatus> replicas,
            long historyBytes,
            List<Integer> incomplete,
            List<Integer> held,
            boolean diskHung,
            boolean onProbation,
            List<Integer> unreached,
            List<Integer> lostTables,
            Losses losses,
            int version,
            NodeUsage usage,
            List<ShardLoad> loads,
            long writtenPartitions,
            @Since(CUT_OFF_SINCE) boolean cutOff) {
        static final int CUT_OFF_SINCE = 9;
    }

    /** A shard's leader says that the shard has become too busy to wait for the next reading of the loads. */
    @Tag(1640)
    public record ReadLoadsNow() implements ToCatalog<Done> {}

    /**
     * What a node keeps of what the cluster has lost.
     *
     * @param files the names of its lost files
     * @param setAside the shards of its left-out replicas, which may have more
     * @param unsaved those of them for which it cannot write a file, and {@code obstacle} what to do about that
     */
    public record Losses(List<String> files, List<Integer> setAside, List<Integer> unsaved, String obstacle) {
        public static final Losses NONE = new Losses(List.of(), List.of(), List.of(), "");
    }

    /** A shard's leader says that the shard's voters are now its target. */
    @Tag(168)
    public record Arrived(int moved, List<Integer> target, Edition edition) implements ToCatalog<Done> {}

    /** A shard's leader says that some nodes of the shard's target have caught up, and so may become voters. */
    @Tag(171)
    public record CaughtUp(int moved, List<Integer> nodes, Edition edition) implements ToCatalog<Done> {}

    /** A node says that one with which it shares a shard has been dead for too long. */
    @Tag(169)
    public record Missing(int node) implements ToCatalog<Done> {}

    /** The sender is about to stop, so it must not be handed leadership. */
    @Tag(170)
    public record Leaving() implements Request<Done> {}

    /** Asks a node with which the sender shares a shard how long things take there. */
    @Tag(177)
    public record ReadDelays() implements Request<Delays> {}

    /**
     * What a node has lately seen.
     *
     * @param excusedMicros how much delay its own work can explain
     */
    @Tag(178)
    public record Delays(int node, List<Echoes> echoes, Delay syncs, long excusedMicros) implements Message {
        public Delay to(int neighbour) {
            return echoes.stream()
                    .filter(each -> each.node == neighbour)
                    .map(Echoes::delay)
                    .findFirst()
                    .orElse(new Delay(0, 0));
        }
    }

    public record Echoes(int node, Delay delay) {}

    /** The longest of some delays, and the longest that has been seen three times: one hiccup is not slowness. */
    public record Delay(long worstMicros, long recurringMicros) {
        public Delay or(Delay other) {
            return new Delay(
                    Math.max(worstMicros, other.worstMicros), Math.max(recurringMicros, other.recurringMicros));
        }
    }

    /** Says that a node is slow, or with no evidence that it no longer is. */
    @Tag(179)
    public record MarkSlow(int node, String evidence) implements ToCatalog<Done> {}

    /** Asks a node with which the sender shares a shard whether it has room to lead. */
    @Since(9)
    @Tag(2550)
    public record ReadFullness() implements Request<Fullness> {}

    /** Has a node's {@link NodeUsage#fullPercent}. */
    @Since(9)
    @Tag(2551)
    public record Fullness(int percent) implements Message {}

    @Since(9)
    @Tag(2552)
    public record Lend(List<Loan> loans) implements ToCatalog<Done> {}
}
