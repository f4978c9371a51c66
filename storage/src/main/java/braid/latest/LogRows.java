package braid.latest;

import braid.host.Background;
import braid.model.ChangeFormat;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Run;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/** The rows of a part of the log, which is in memory. A change without a key is no row. */
final class LogRows extends Rows {
    private final ChangeFormat change = new ChangeFormat();
    private final Iterator<Run> runs;
    private final LongConsumer onKeyless;
    private ByteReader in = Bytes.EMPTY.reader();

    private LogRows(List<Run> runs, LongConsumer onKeyless) {
        this.onKeyless = onKeyless;
        this.runs = runs.iterator();
    }

    /** Expands pieces that are in stream order. Each pass tells of the stamps of the changes without a key. */
    static Source of(List<Piece> pieces, LongConsumer onKeyless) {
        List<Run> runs = byPartition(pieces);
        return new Source() {
            @Override
            public Rows after(long partition, long sequence) {
                int first = 0;
                while (first < runs.size() && runs.get(first).partition() < partition) {
                    first++;
                }
                return new LogRows(runs.subList(first, runs.size()), onKeyless).skipThrough(partition, sequence);
            }

            @Override
            public boolean isResolved() {
                return false;
            }
        };
    }

    /** It sorts only the partitions, since each one's runs come in order. */
    private static List<Run> byPartition(List<Piece> pieces) {
        Long2ObjectHashMap<List<Run>> ofPartition = new Long2ObjectHashMap<>();
        for (Piece piece : pieces) {
            Background.giveWay();
            for (Run run : Piece.runsOf(List.of(piece))) {
                ofPartition
                        .computeIfAbsent(run.partition(), (long first) -> new ArrayList<>(2))
                        .add(run);
            }
        }
        List<Run> runs = new ArrayList<>();
        ofPartition.keySet().stream()
                .mapToLong(partition -> partition)
                .sorted()
                .forEach(partition -> runs.addAll(ofPartition.get(partition)));
        return runs;
    }

    @Override
    void next() {
        do {
            while (!in.hasRemaining()) {
                if (!runs.hasNext()) {
                    partition = PartitionIds.END;
                    return;
                }
                Run run = runs.next();
                in = run.changes().reader();
                partition = run.partition();
                sequence = run.firstSequence() - 1;
                stamp = run.stamp();
            }
            flags = in.array()[in.position()];
            change.read(in);
            sequence++;
            if (!change.hasKey()) {
                onKeyless.accept(stamp);
            }
        } while (!change.hasKey());
        isDelete = change.valueLength() < 0;
        keyArray = change.array();
        keyOffset = change.keyOffset();
        keyLength = change.keyLength();
        sectionsLength = in.position() - keyOffset - keyLength;
    }

    @Override
    void writeSections(ByteWriter out) {
        out.writeRaw(keyArray, keyOffset + keyLength, sectionsLength);
    }

    @Override
    long heldBytes() {
        return 0;
    }
}
