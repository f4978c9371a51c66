package braid.group;

import braid.catalog.Catalog.Recovery;
import braid.link.Futures;
import braid.model.Cursor;
import braid.peer.NodeContext;
import braid.shard.loss.LossJudge;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says whether the cursor with which a giver has arrived at a hand-off lies in the present history. One from before a restore or a
 * forced recovery may not: the giver may then have missed changes that the taker's must follow.
 */
final class ArrivalCheck {
    private static final long RETRY_MICROS = 250_000;

    private record Verdict(Cursor cursor, List<Recovery> after, boolean survived) {}

    private final NodeContext context;
    private final LossJudge judge;
    private final Runnable askAgain;
    private final Map<Integer, Verdict> byStream = new HashMap<>();

    /** Makes a check that runs {@code askAgain} when an answer may have changed. */
    ArrivalCheck(NodeContext context, LossJudge judge, Runnable askAgain) {
        this.context = context;
        this.judge = judge;
        this.askAgain = askAgain;
    }

    /** Returns false also while the cursor's shards are being asked. */
    boolean hasSurvived(Cursor cursor) {
        List<Recovery> recoveries = context.catalog().recoveries();
        if (cursor.recoveries() == recoveries.size()) {
            return true;
        }
        Verdict known = byStream.get(cursor.stream());
        if (known != null && known.cursor.equals(cursor) && known.after.equals(recoveries)) {
            return known.survived;
        }
        Verdict open = new Verdict(cursor, recoveries, false);
        byStream.put(cursor.stream(), open);
        Futures.whenDone(
                context.loop(),
                context.catalog().refresh().thenCompose(fresh -> judge.survived(cursor)),
                survived -> {
                    byStream.replace(cursor.stream(), open, new Verdict(cursor, recoveries, survived));
                    context.loop().execute(askAgain);
                },
                unknown -> context.loop().schedule(RETRY_MICROS, () -> {
                    byStream.remove(cursor.stream(), open);
                    askAgain.run();
                }));
        return false;
    }
}
