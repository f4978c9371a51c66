package braid.proxy;

import braid.host.Loop;
import braid.link.Link;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Written;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The way back for batches that this node passes to a leader for a proxy that is cut from it. Each batch is answered
 * once. A way back for its whole session would close a circle, since the batch may have come through this node before.
 */
final class DetourStop {
    /** A batch that has not been answered by then has been sent again. */
    private static final long FORGET_MICROS = 5_000_000;

    private record Name(int shard, long session, long number) {}

    private record Owed(Link proxy, long since) {}

    private final Loop loop;
    private final Map<Name, Owed> owed = new LinkedHashMap<>();
    private final Map<Link, List<Ack>> answers = new LinkedHashMap<>();

    DetourStop(Loop loop) {
        this.loop = loop;
        loop.every(FORGET_MICROS, () -> owed.values().removeIf(each -> loop.nowMicros() - each.since > FORGET_MICROS));
    }

    void heard(Link proxy, List<Batch> batches) {
        Owed now = new Owed(proxy, loop.nowMicros());
        batches.forEach(batch -> owed.put(new Name(batch.shard(), batch.session(), batch.number()), now));
    }

    /** Passes an answer back, and returns whether it belonged to a detour. */
    boolean answer(Ack ack) {
        Owed to = owed.isEmpty() ? null : owed.remove(new Name(ack.shard(), ack.session(), ack.number()));
        if (to == null) {
            return false;
        }
        if (answers.isEmpty()) {
            loop.execute(this::sendAnswers);
        }
        answers.computeIfAbsent(to.proxy, key -> new ArrayList<>()).add(ack);
        return true;
    }

    /** This node has lost the leader of these shards too. */
    void onLost(List<Integer> shards) {
        List<Name> lost = owed.keySet().stream()
                .filter(name -> shards.contains(name.shard))
                .toList();
        lost.stream()
                .map(owed::remove)
                .map(Owed::proxy)
                .distinct()
                .forEach(proxy -> proxy.send(new Resend(shards, false)));
    }

    private void sendAnswers() {
        answers.forEach((proxy, acks) -> proxy.send(new Written(acks)));
        answers.clear();
    }
}
