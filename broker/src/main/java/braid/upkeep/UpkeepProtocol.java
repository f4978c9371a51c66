package braid.upkeep;

import braid.history.Outline;
import braid.history.StoredFile;
import braid.index.IndexFolder;
import braid.index.IndexLayer;
import braid.link.Request;
import braid.raft.Checkpoint;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the replicas of a shard say to each other to copy their history. Tags 100 to 103, 110, 111 and 980 to 985. */
public final class UpkeepProtocol implements Vocabulary.Protocol {
    /** Asks for the shape of the file that holds what follows a stamp. */
    @Tag(100)
    public record GetOutline(int shard, long stamp) implements Request<Outlined> {}

    @Tag(101)
    public record Outlined(Outline outline) implements Message {}

    /** Asks for a file's header, which is part 0, or one of its windows, from an offset in that part. */
    @Tag(102)
    public record GetPiece(int shard, long start, int part, int offset) implements Request<Piece> {}

    /** Some bytes of a part, and the time that they are worth at the rate which their sender's live readers can bear. */
    @Tag(103)
    public record Piece(Bytes bytes, boolean last, long micros) implements Message {}

    @Tag(110)
    public record GetEndedFiles(int shard) implements Request<EndedFiles> {}

    /** A replica's retained files that have ended, and the present time on the clock that says when they did. */
    @Tag(111)
    public record EndedFiles(List<StoredFile> files, long nowMillis) implements Message {}

    @Tag(980)
    public record GetIndexLayers(int shard) implements Request<IndexLayers> {}

    /** The layers of a replica's index that it takes to be sound, as it does those below them. */
    @Tag(981)
    public record IndexLayers(List<IndexLayer> layers) implements Message {}

    @Tag(982)
    public record GetIndexPiece(int shard, IndexLayer layer, long offset) implements Request<IndexPiece> {}

    @Tag(983)
    public record IndexPiece(IndexFolder.Chunk chunk) implements Message {}

    @Tag(984)
    public record GetLastCheckpoint(int shard) implements Request<LastCheckpoint> {}

    @Tag(985)
    public record LastCheckpoint(@Nullable Checkpoint checkpoint) implements Message {}
}
