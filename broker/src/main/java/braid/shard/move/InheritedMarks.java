package braid.shard.move;

import static java.util.Objects.requireNonNull;

import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.Mark;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.session.WriterMarks;
import braid.shard.session.WriterMarks.Claim;
import braid.shard.session.WriterNameProtocol.Life;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Which epoch of each named writer may write, and how far it had come in the shards before one. */
final class InheritedMarks implements Inheritance.Part {
    @Override
    public boolean joins(String key) {
        return key.startsWith(WriterMarks.MARKS) || key.startsWith(WriterMarks.CLAIMS);
    }

    @Override
    public List<Register> bequest(Shard ended, long from, long to) {
        List<Register> left = new ArrayList<>();
        for (Register register : ended.registers().under(WriterMarks.CLAIMS)) {
            Claim claim = Records.decode(Claim.class, requireNonNull(register.value()));
            left.add(new Register(register.key(), register.stamp(), Records.encode(Claim.class, claim.over(from, to))));
        }
        for (Register register : ended.registers().under(WriterMarks.MARKS)) {
            Mark mark = Records.decode(Mark.class, requireNonNull(register.value()));
            if (mark.fromSlot() < to
                    && from < mark.toSlot()
                    && !WriterMarks.beside(ended, register).hasPassed(mark)) {
                left.add(register);
            }
        }
        return left;
    }

    /** Epochs differ only while a name is being opened, and the later one has then fenced the other at home. Lives differ after a loss too. */
    @Override
    public Bytes join(String key, List<Bytes> values) {
        if (key.startsWith(WriterMarks.MARKS)) {
            return Collections.max(
                    values,
                    Comparator.comparing(
                            value -> Records.decode(Mark.class, value),
                            Comparator.comparingLong(Mark::life)
                                    .thenComparing(Mark::position, NamedWriterProtocol::compare)));
        }
        List<Claim> claims =
                values.stream().map(value -> Records.decode(Claim.class, value)).toList();
        Claim latest = Collections.max(
                claims, Comparator.comparingLong(claim -> claim.bid().epoch()));
        Claim ofLatestLife = Collections.max(claims, Comparator.comparingLong(claim -> Life.idOf(claim.life())));
        return Records.encode(Claim.class, latest.in(ofLatestLife.life(), null));
    }
}
