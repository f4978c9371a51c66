package braid.gateway;

import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.Pacer;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Written;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;

/** The writers and entrances that send to this node, and the way back to them: one message each a tick. */
final class Senders {
    private static final long FORGET_LANES_MICROS = 30_000_000;
    /** Answers go when they delay no batch: to writers just before their next ones, and to entrances in time for that. */
    private static final int WRITERS_PERCENT_OF_TICK = 90;

    private static final int ENTRANCES_PERCENT_OF_TICK = 70;

    private final NodeContext context;
    private final Pacer pacer;
    private final Map<Link, Sender> byLink = new LinkedHashMap<>();
    private Long2ObjectHashMap<Sender> byLane = new Long2ObjectHashMap<>();
    private Long2ObjectHashMap<Sender> byOlderLane = new Long2ObjectHashMap<>();
    private List<Sender> owed = new ArrayList<>();

    private static final class Sender {
        final Link link;
        List<Ack> answers = new ArrayList<>();

        Sender(Link link) {
            this.link = link;
        }
    }

    Senders(NodeContext context) {
        this.context = context;
        this.pacer = new Pacer(context.loop(), context.beat()::micros, this::flush);
        context.loop().every(FORGET_LANES_MICROS, () -> {
            byOlderLane = byLane;
            byLane = new Long2ObjectHashMap<>();
        });
    }

    /** Notes that the answers on these batches' lanes go to this link from now on. */
    void heard(Link link, List<Batch> batches) {
        Sender sender = byLink.computeIfAbsent(link, this::follow);
        for (Batch batch : batches) {
            long key = key(batch.lane(), batch.shard());
            if (byLane.get(key) != sender) { // Storing what is there already would make work for the collector.
                byLane.put(key, sender);
            }
        }
        long tick = context.tickMicros();
        int percent = link.node() == LinkProtocol.CLIENT ? WRITERS_PERCENT_OF_TICK : ENTRANCES_PERCENT_OF_TICK;
        pacer.setTick(tick, tick * percent / 100);
    }

    void answer(Ack ack) {
        long key = key(ack.lane(), ack.shard());
        Sender sender = byLane.get(key);
        sender = sender != null ? sender : byOlderLane.get(key);
        if (sender == null) {
            return;
        }
        if (sender.answers.isEmpty()) {
            owed.add(sender);
            pacer.request();
        }
        sender.answers.add(ack);
    }

    void tellWriters(Message message) {
        byLink.keySet().stream()
                .filter(link -> link.node() == LinkProtocol.CLIENT)
                .forEach(link -> link.send(message));
    }

    void tellAll(Message message) {
        byLink.keySet().forEach(link -> link.send(message));
    }

    private Sender follow(Link link) {
        link.onClosed(reason -> byLink.remove(link));
        return new Sender(link);
    }

    private void flush() {
        List<Sender> due = owed;
        owed = new ArrayList<>(due.size());
        for (Sender sender : due) {
            List<Ack> answers = sender.answers;
            sender.answers = new ArrayList<>(answers.size());
            if (sender.link.isWritable()) { // One that does not read its answers will send again, and be answered then.
                sender.link.send(new Written(answers));
            }
        }
    }

    private static long key(long lane, int shard) {
        return lane + shard * 0x9E37_79B9_7F4A_7C15L;
    }
}
