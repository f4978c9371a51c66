package braid.shard;

import braid.link.Dispatcher;
import braid.link.LinkProtocol;
import braid.link.Request;
import braid.model.Invariants;
import braid.peer.Peers;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Records;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** The new formats of the release that {@code build} makes up, each guarded as a real one must be. */
public final class NextRelease implements Vocabulary.Protocol {
    static final int NEXT = LinkProtocol.VERSION;

    private static final LongAdder ENTRIES = new LongAdder();
    private static final LongAdder MESSAGES = new LongAdder();

    @Tag(9990)
    @Since(NEXT)
    public record Replicate(PeerMessage message) implements Message {}

    /** A client's new request: how many entries and messages of the new kinds has this process read? */
    @Tag(9991)
    @Since(NEXT)
    public record CountUses() implements Request<Uses> {}

    @Tag(9992)
    @Since(NEXT)
    public record Uses(long entries, long messages) implements Message {}

    static Bytes toLog(Shard shard, Bytes block) {
        return shard.registers().version() < NEXT || block.length() == 0
                ? block
                : Records.encode(Command.class, new Command.Checked(block.checksum(), block));
    }

    static Command fromLog(Command logged) {
        if (!(logged instanceof Command.Checked checked)) {
            return logged;
        }
        ENTRIES.increment();
        Invariants.check(checked.checksum() == checked.block().checksum(), "A block has changed");
        return Records.decode(Command.class, checked.block());
    }

    static boolean isAdoptedIn(List<Registers.Register> registers) {
        return LogVersion.highestIn(registers) >= NEXT;
    }

    static Message toSend(Peers peers, Message message) {
        boolean upgraded = peers.links().hello().clusterVersion() >= NEXT;
        return upgraded && message instanceof PeerMessage replication ? new Replicate(replication) : message;
    }

    static void listen(Shards shards, Dispatcher dispatcher) {
        dispatcher.on(Replicate.class, (link, replicate) -> {
            MESSAGES.increment();
            shards.replicas().onMessage(link.node(), replicate.message());
            shards.leading.clock.onHeard(link.node());
        });
        dispatcher.serve(
                CountUses.class,
                (link, count) -> CompletableFuture.completedFuture(new Uses(ENTRIES.sum(), MESSAGES.sum())));
    }
}
