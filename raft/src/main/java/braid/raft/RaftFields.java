package braid.raft;

import braid.raft.RaftMessage.Ack;
import braid.raft.RaftMessage.Append;
import braid.raft.RaftMessage.Body;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Fields;
import braid.wire.Records;
import braid.wire.Since;

/** The {@link Fields} of the records that travel in every tick. */
final class RaftFields {
    static final Fields<RaftMessage> RAFT_MESSAGE = new Fields<>() {
        @Override
        public void write(ByteWriter out, RaftMessage message) {
            out.writeSigned(message.shard());
            out.writeSigned(message.term());
            out.writeSigned(message.from());
            out.writeSigned(message.to());
            Records.write(out, Body.class, message.body());
        }

        @Override
        public RaftMessage read(ByteReader in) {
            return new RaftMessage(
                    (int) in.readSigned(),
                    in.readSigned(),
                    in.readSigned(),
                    in.readSigned(),
                    Records.read(in, Body.class));
        }
    };

    static final Fields<Append> APPEND = new Fields<>() {
        @Override
        public void write(ByteWriter out, Append append) {
            Records.write(out, LogPosition.class, append.previous());
            Records.writeList(out, Entry.class, append.entries());
            out.writeSigned(append.commit());
            out.writeSigned(append.trustIndex());
            out.writeByte(append.inTouch() ? 1 : 0);
            out.writeByte(append.wantsAck() ? 1 : 0);
            writeVouched(out, append.vouched());
        }

        @Since(9)
        private void writeVouched(ByteWriter out, long vouched) {
            if (vouched != 0) {
                out.writeSigned(vouched);
            }
        }

        @Override
        public Append read(ByteReader in) {
            return new Append(
                    Records.read(in, LogPosition.class),
                    Records.readList(in, Entry.class),
                    in.readSigned(),
                    in.readSigned(),
                    in.readByte() != 0,
                    in.readByte() != 0,
                    in.hasRemaining() ? in.readSigned() : 0);
        }
    };

    static final Fields<Ack> ACK = new Fields<>() {
        @Override
        public void write(ByteWriter out, Ack ack) {
            out.writeSigned(ack.matched());
            out.writeSigned(ack.saved());
            out.writeByte(ack.trusted() ? 1 : 0);
            out.writeByte(ack.wantsCommits() ? 1 : 0);
            out.writeByte(ack.wantsAppend() ? 1 : 0);
        }

        @Override
        public Ack read(ByteReader in) {
            return new Ack(
                    in.readSigned(), in.readSigned(), in.readByte() != 0, in.readByte() != 0, in.readByte() != 0);
        }
    };

    static final Fields<Entry> ENTRY = new Fields<>() {
        @Override
        public void write(ByteWriter out, Entry entry) {
            out.writeSigned(entry.index());
            out.writeSigned(entry.term());
            out.writeSigned(entry.stamp());
            out.writeSized(entry.payload());
            Records.writeNullable(out, Members.class, entry.members());
            Records.writeNullable(out, TermStart.class, entry.termStart());
        }

        @Override
        public Entry read(ByteReader in) {
            return new Entry(
                    in.readSigned(),
                    in.readSigned(),
                    in.readSigned(),
                    in.readSized(),
                    Records.readNullable(in, Members.class),
                    in.hasRemaining() ? Records.readNullable(in, TermStart.class) : null);
        }
    };

    static final Fields<LogPosition> POSITION = new Fields<>() {
        @Override
        public void write(ByteWriter out, LogPosition position) {
            out.writeSigned(position.term());
            out.writeSigned(position.index());
        }

        @Override
        public LogPosition read(ByteReader in) {
            return new LogPosition(in.readSigned(), in.readSigned());
        }
    };

    private RaftFields() {}
}
