package braid.topic.producer;

import braid.catalog.RetentionRules;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.topic.broker.TopicProtocol.EraseParts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Tells the intakes of trims that can come before the cluster's retention, since their journals have the values that they forwarded. */
public final class TrimNotices {
    private static final long ROUND_MICROS = 1_000_000;

    private final NodeContext context;

    /** By shard, the trim of which all its intakes know. */
    private final Map<Integer, Long> told = new HashMap<>();

    private final Set<Integer> telling = new HashSet<>();

    private TrimNotices(NodeContext context) {
        this.context = context;
    }

    public static void start(NodeContext context, Shards shards) {
        TrimNotices notices = new TrimNotices(context);
        context.loop().every(ROUND_MICROS, () -> {
            RetentionRules rules = context.catalog().rules();
            if (rules != null
                    && (rules.cluster().limitsSize()
                            || !rules.areUniform()
                            || !rules.dropped().ids().isEmpty())) {
                shards.all().forEach(notices::tellIfDue);
            }
        });
    }

    private void tellIfDue(Shard shard) {
        long trimmed = shard.logs().history().trims().highest();
        if (!shard.replica().isLeader() || trimmed <= told.getOrDefault(shard.id(), 0L) || !telling.add(shard.id())) {
            return;
        }
        Futures.whenDone(
                context.loop(),
                Futures.all(ColdStart.intakesOf(shard).stream()
                        .map(intake ->
                                context.leaders().call(new EraseParts(intake, shard.id(), shard.lastPartFrom(intake))))
                        .toList()),
                all -> {
                    told.put(shard.id(), trimmed);
                    telling.remove(shard.id());
                },
                refusal -> telling.remove(shard.id()));
    }
}
