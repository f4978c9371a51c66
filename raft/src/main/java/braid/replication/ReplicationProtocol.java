package braid.replication;

import braid.raft.RaftMessage;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Fields;
import braid.wire.Message;
import braid.wire.Records;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** What nodes that share shards say to each other. Tags 80 to 99. */
public final class ReplicationProtocol implements Vocabulary.Protocol {
    /**
     * All that one turn of a node's loop has for another node. With no Raft messages it is a heartbeat.
     *
     * @param incarnation drawn at random when the sender's node started
     * @param sequence counts that incarnation's messages to the receiver, so that a loss shows
     * @param token changes each time the sender loses the receiver
     * @param echo the receiver's token, or 0 if the sender does not hear it
     * @param wanted whether the sender needs heartbeats in return
     * @param diskFull whether the sender's disk is full
     * @param heard the {@code sequence} of the receiver's last message, if there is an {@code echo}
     * @param processes those of the nodes that the sender deals with, until it knows that the receiver has them
     * @param remembers whether the sender has saved that the process which it hears runs as the receiver's node
     * @param diskSlow whether one of the sender's syncs has lately taken very long
     */
    @Tag(80)
    public record PeerMessage(
            long incarnation,
            long sequence,
            long token,
            long echo,
            boolean wanted,
            List<RaftMessage> raftMessages,
            boolean diskFull,
            long heard,
            List<KnownProcess> processes,
            boolean remembers,
            boolean diskSlow)
            implements Message {
        static final Fields<PeerMessage> FIELDS = new Fields<>() {
            @Override
            public void write(ByteWriter out, PeerMessage message) {
                out.writeSigned(message.incarnation());
                out.writeSigned(message.sequence());
                out.writeSigned(message.token());
                out.writeSigned(message.echo());
                out.writeByte(message.wanted() ? 1 : 0);
                Records.writeList(out, RaftMessage.class, message.raftMessages());
                out.writeByte(message.diskFull() ? 1 : 0);
                out.writeSigned(message.heard());
                Records.writeList(out, KnownProcess.class, message.processes());
                out.writeByte(message.remembers() ? 1 : 0);
                out.writeByte(message.diskSlow() ? 1 : 0);
            }

            @Override
            public PeerMessage read(ByteReader in) {
                return new PeerMessage(
                        in.readSigned(),
                        in.readSigned(),
                        in.readSigned(),
                        in.readSigned(),
                        in.readByte() != 0,
                        Records.readList(in, RaftMessage.class),
                        in.readByte() != 0,
                        in.readSigned(),
                        Records.readList(in, KnownProcess.class),
                        in.readByte() != 0,
                        in.readByte() != 0);
            }
        };
    }

    /**
     * A process that some node has admitted as another node.
     *
     * @param replacedAs 0 until it is replaced, and then above that of the node's earlier processes
     */
    public record KnownProcess(int node, long incarnation, int replacedAs) {
        boolean isReplaced() {
            return replacedAs > 0;
        }
    }
}
