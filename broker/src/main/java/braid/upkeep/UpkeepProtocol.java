package braid.upkeep;

import braid.history.Outline;
import braid.history.StoredFile;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What the replicas of a shard say to each other to copy their history. Tags 100 to 103, 110, 111 and 118. */
public final class UpkeepProtocol implements Vocabulary.Protocol {
    /** Asks for the shape of the file that holds what follows a stamp. */
    @Tag(100)
    public record GetOutline(int shard, long stamp) implements Request<Outlined> {}

    @Tag(101)
    public record Outlined(Outline outline) implements Message {}

    /** Asks for a file's header, which is part 0, or one of its windows, from an offset in that part. */
    @Tag(102)
    public record GetPiece(int shard, long start, int part, int offset) implements Request<Piece> {}

    /** Some bytes of a part, and how fast all the shards of their sender are written. */
    @Tag(103)
    public record Piece(Bytes bytes, boolean last, long writtenBytesPerSecond) implements Message {}

    @Tag(110)
    public record GetEndedFiles(int shard) implements Request<EndedFiles> {}

    /** A replica's retained files that have ended, and the present time on the clock that says when they did. */
    @Tag(111)
    public record EndedFiles(List<StoredFile> files, long nowMillis) implements Message {}

    /**
     * A replica that a forced recovery has left out offers its files for repairs. It is refused until they are of no use.
     *
     * @param shared the stamp up to which the two logs are the same
     * @param appliedNoMore whether the sender has applied nothing after that
     * @param wantsCheck whether the receiver must first read all its history, since the shard has no second copy
     */
    @Tag(118)
    public record OfferFiles(int shard, long shared, boolean appliedNoMore, boolean wantsCheck)
            implements Request<Done> {}
}
