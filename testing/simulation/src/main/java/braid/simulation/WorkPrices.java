package braid.simulation;

import braid.peer.PeerProtocol.PassBatches;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.WriteProtocol.Pass;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import braid.raft.RaftMessage;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.shard.ShardProtocol.News;
import braid.testing.Prices;
import braid.wire.Message;

/**
 * About what Braid's work takes on a quiet core. It is charged where messages are sent and read, by what they hold, so a repeat
 * costs as much as a first copy. See journal/priced-simulation.md.
 */
public final class WorkPrices implements Prices {
    public static final WorkPrices USUAL = new WorkPrices();

    private static final double MESSAGE = 2;
    private static final double BATCH = 2;
    private static final double ACK = 1;
    private static final double PAGE = 40;

    /** One shard's round, at a follower, and at the leader for each follower. */
    private static final double APPEND = 100;

    /** Entries that come together, as when a replica catches up, cost far less than in rounds of their own. */
    private static final double ENTRY_SENT = 3;

    private static final double ENTRY_APPLIED = 20;

    private static final double BYTES_A_MICROSECOND = 250;

    private WorkPrices() {}

    @Override
    public double task() {
        return 2;
    }

    @Override
    public double job() {
        return 100;
    }

    @Override
    public double dial() {
        return 200;
    }

    @Override
    public double socketCall() {
        return 12;
    }

    @Override
    public double sending(Message message, int bytes) {
        return priceOf(message, bytes, ENTRY_SENT);
    }

    @Override
    public double reading(Message message, int bytes) {
        return priceOf(message, bytes, ENTRY_APPLIED);
    }

    private static int batchesIn(Message message) {
        if (message instanceof Write write) {
            return write.batches().size();
        } else if (message instanceof Pass pass) {
            return pass.batches().size();
        }
        return message instanceof PassBatches pass ? pass.batches().size() : 0;
    }

    private static double priceOf(Message message, int bytes, double ofAnEntry) {
        double price = MESSAGE + bytes / BYTES_A_MICROSECOND + BATCH * batchesIn(message);
        if (message instanceof Written written) {
            price += ACK * written.acks().size();
        } else if (message instanceof Deliver deliver) {
            price += PAGE * deliver.pages().size();
        } else if (message instanceof News) {
            price += PAGE;
        } else if (message instanceof PeerMessage peer) {
            for (RaftMessage each : peer.raftMessages()) {
                price += MESSAGE;
                if (each.body() instanceof RaftMessage.Append append
                        && !append.entries().isEmpty()) {
                    price += APPEND + ofAnEntry * append.entries().size();
                }
            }
        }
        return price;
    }
}
