package braid.shard.move;

import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Mark;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.session.WriterMarks;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** How far each named writer had come in the shards before one. Claims are not passed on, so such a writer is opened again after a move. */
final class InheritedMarks implements Inheritance.Part {
    @Override
    public boolean joins(String key) {
        return key.startsWith(WriterMarks.MARKS);
    }

    @Override
    public List<Register> bequest(Shard ended, long from, long to) {
        return ended.registers().under(WriterMarks.MARKS);
    }

    @Override
    public Bytes join(String key, List<Bytes> values) {
        return Collections.max(
                values,
                Comparator.comparing(
                        value -> Records.decode(Mark.class, value).position(), NamedWriterProtocol::compare));
    }
}
