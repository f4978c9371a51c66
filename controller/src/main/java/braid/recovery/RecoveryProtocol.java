package braid.recovery;

import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Takeover;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.metadata.ControlProtocol.Delta;
import braid.metadata.ControlProtocol.ToCatalog;
import braid.peer.ToShard;
import braid.protocol.AdminProtocol.Recovered;
import braid.shard.LogMarks;
import braid.shard.loss.RecoveryNote;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes say to each other during and after a forced recovery or a restore. Tags 345 to 347, 350 to 359, 410, 411 and 1020. */
public final class RecoveryProtocol implements Vocabulary.Protocol {
    /** Brings a node what the catalog has gained after an edition. */
    @Tag(345)
    public record Proclaim(Edition after, Delta delta) implements Request<Done> {}

    /** A shard has a fence of this proposal, of which the sender's catalog knows nothing. */
    @Tag(346)
    public record FoundFence(int feed, long proposal) implements ToCatalog<Done> {}

    /** A shard has noted these recoveries, of which the sender's catalog lacks some. */
    @Tag(347)
    public record FoundRecoveries(RecoveryNote note) implements ToCatalog<Done> {}

    /** Tells the catalog's survivor to carry out its forced recovery, with the newest copy. */
    @Tag(350)
    public record TakeOverCatalog(Recovered step, List<Fact> news) implements Request<Done> {}

    /** Tells the catalog's survivor, which has restarted in the midst of its recovery, that the operator still gives these nodes up. */
    @Tag(1020)
    public record ResumeCatalog(List<Integer> silent) implements Request<Done> {}

    @Tag(351)
    public record RecordRecoveries(List<Recovered> steps) implements ToCatalog<Done> {}

    /** A survivor has saved these. */
    @Tag(352)
    public record TakenOver(List<Outcome> outcomes) implements ToCatalog<Done> {}

    /** The term that a takeover has led to. It is of the old era if the old majority came back in time. */
    public record Outcome(Takeover takeover, long term) {}

    /** The leader of a term says where its shard really is, and what it has noted. */
    @Tag(353)
    public record Found(Holding instead, long term, List<Integer> voters, RecoveryNote note)
            implements ToCatalog<Done> {}

    /** Asks a leader that knows of this epoch of the catalog for the highest table that has had a change in its shard. */
    @Tag(355)
    record ReadLastTable(int shard, long epoch) implements ToShard<LastTable> {}

    /** That table, and the highest feed that has had a fence there. */
    @Tag(356)
    record LastTable(int table, int feed) implements Message {}

    /** The sender leads a shard that is held until its restore is recorded. */
    @Tag(357)
    public record RestoreNoticed() implements ToCatalog<Done> {}

    /** See {@link braid.recovery.restore.FolderMarks}. */
    @Tag(410)
    public record MarkFolder() implements Request<Marked> {}

    @Tag(411)
    public record Marked(long mark) implements Message {}

    @Tag(358)
    public record ReadLastStart(int shard) implements ToShard<LastStart> {}

    /**
     * How a shard last started.
     *
     * @param coldStartAfter where its log ended when all its replicas last started from their disks
     * @param shared how much of that log any history from those disks has
     * @param closed the stamp of an entry that it has committed for this answer
     * @param partial see {@link LogMarks#partialRestart}
     */
    @Tag(359)
    public record LastStart(
            long coldStartAfter,
            long shared,
            LogMarks.@Nullable Restore restore,
            long closed,
            RecoveryNote note,
            LogMarks.@Nullable Restart partial,
            boolean hasInherited)
            implements Message {}
}
