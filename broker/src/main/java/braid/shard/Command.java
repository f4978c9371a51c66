package braid.shard;

import braid.history.EndPositions;
import braid.model.Dates;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.TableStamps;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.session.ProducerMarks;
import braid.shard.session.WriterRoom;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Fields;
import braid.wire.Records;
import braid.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of a log entry. */
public sealed interface Command {
    /** Writers' batches as they came, repeats and all. Earlier releases logged all writes so; now only a cold start does. */
    @Tag(1)
    record Append(List<Batch> batches) implements Command {}

    @Tag(2)
    record Update(List<Registers.Put> puts, RegisterRoom.Limit limit) implements Command {}

    /** Seals the open window early, and perhaps ends its history file. */
    @Tag(3)
    record Seal(boolean endFile) implements Command {}

    /**
     * Drops the history files that lie wholly at or below a stamp.
     *
     * @param lapse how far the shard's changes were past retention then. Older logs do not say
     * @param tables null unless some tables are trimmed further, each up to the end of a file
     */
    @Tag(4)
    record Trim(
            long throughStamp,
            LogMarks.@Nullable Lapse lapse,
            @Nullable TableStamps tables) implements Command {
        public Trim(long throughStamp) {
            this(throughStamp, null, null);
        }

        public Trim(TableStamps through, TableStamps lapsed) {
            this(through.all(), LogMarks.Lapse.of(lapsed), through.unlessUniform());
        }

        TableStamps through() {
            return TableStamps.stored(throughStamp, tables);
        }
    }

    /**
     * From now on, readers that start at the earliest change leave out those at or below a stamp.
     *
     * @param mayLower false in older logs, where such an entry does nothing unless it raises the start
     * @param tables those whose own start moves. A table starts at the later of that and the stamp for all
     */
    @Tag(5)
    record MoveStart(long throughStamp, boolean mayLower, List<TableStart> tables) implements Command {}

    record TableStart(int table, long throughStamp) {}

    /** Takes up the partitions of ended shards, with their {@link braid.history.EndPositions} and registers. Only the first counts. */
    @Tag(20)
    record Begin(Bytes endPositions, List<Registers.Put> puts) implements Command {
        public List<Position> ends() {
            return EndPositions.decode(endPositions, PartitionSet.ALL);
        }
    }

    /** Replaces the shard's dates. It changes the time of no change before it. */
    @Tag(7)
    record Redate(Dates dates) implements Command {}

    /**
     * Writers' changes, sorted and compressed by the leader, which has dropped the repeats.
     *
     * @param receipts for each batch: its session, number, acknowledged number and checksum, and how many changes it
     * has;
     *     then, for each change in the order of the batches, its place among the pieces' changes
     * @param pieces with no stamp and no sequence numbers yet
     * @param roomKib the {@link ReplicaRoom} of the leader. It is in the log since all replicas must apply it alike. Older logs
     *     have 0, for no limit
     * @param marks only in a block of idempotent Kafka producers' changes to pinned tables, which has one batch
     * @param mostSessions the limit that the leader's {@link WriterRoom} sets, or 0 for none
     */
    @Tag(6)
    record Block(
            int batches,
            Bytes receipts,
            List<Piece> pieces,
            int roomKib,
            @Nullable ProducerMarks marks,
            int mostSessions)
            implements Command {
        static final Fields<Block> FIELDS = new Fields<>() {
            @Override
            public void write(ByteWriter out, Block block) {
                out.writeSigned(block.batches);
                out.writeSized(block.receipts);
                Records.writeList(out, Piece.class, block.pieces);
                out.writeSigned(block.roomKib);
                if (block.marks != null || block.mostSessions != WriterRoom.NO_LIMIT) {
                    Records.writeNullable(out, ProducerMarks.class, block.marks);
                    out.writeSigned(block.mostSessions);
                }
            }

            @Override
            public Block read(ByteReader in) {
                return new Block(
                        (int) in.readSigned(),
                        in.readSized(),
                        Records.readList(in, Piece.class),
                        in.hasRemaining() ? (int) in.readSigned() : 0,
                        in.hasRemaining() ? Records.readNullable(in, ProducerMarks.class) : null,
                        in.hasRemaining() ? (int) in.readSigned() : WriterRoom.NO_LIMIT);
            }
        };

        public Block(int batches, Bytes receipts, List<Piece> pieces, int roomKib) {
            this(batches, receipts, pieces, roomKib, null, WriterRoom.NO_LIMIT);
        }

        public Block withMarks(ProducerMarks added) {
            return new Block(batches, receipts, pieces, roomKib, added, mostSessions);
        }

        public Block withRoom(int kib) {
            return new Block(batches, receipts, pieces, kib, marks, mostSessions);
        }

        public Block withMostSessions(int most) {
            return new Block(batches, receipts, pieces, roomKib, marks, most);
        }
    }
}
