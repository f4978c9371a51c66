package braid.http;

import braid.host.Loop;
import braid.model.Cursor;
import braid.server.FrontendContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The checkpoints about which a page has asked in vain. Its question stays open, and later pages do not wait for those
 * streams until it is answered. So an outage delays one page, and not each.
 */
final class Silences {
    /** Each may cost a subscription on the loop's link. */
    private static final int MOST = 4_096;

    private static final long UNUSED_MICROS = 60_000_000;

    /** A forced recovery changes the answer at once, while an open question may be between two tries. */
    private record Key(Cursor checkpoint, int recoveries) {}

    private static final class Question {
        boolean used;
    }

    private final FrontendContext context;
    private final Map<Key, Question> open = new HashMap<>();

    Silences(FrontendContext context) {
        this.context = context;
    }

    boolean has(Cursor checkpoint) {
        Question question = open.get(keyOf(checkpoint));
        if (question != null) {
            question.used = true;
        }
        return question != null;
    }

    /** Returns the end of the silence. The caller completes it at an answer, and this class once no page cares. */
    CompletableFuture<Void> begin(List<Cursor> checkpoints) {
        List<Key> keys = checkpoints.stream()
                .map(this::keyOf)
                .filter(key -> !open.containsKey(key))
                .toList();
        if (keys.isEmpty() || open.size() + keys.size() > MOST) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> end = new CompletableFuture<>();
        Question question = new Question();
        keys.forEach(key -> open.put(key, question));
        Loop.Timer timer = context.loop().every(UNUSED_MICROS, () -> {
            if (!question.used) {
                end.complete(null);
            }
            question.used = false;
        });
        var unused = end.thenRun(() -> {
            timer.cancel();
            keys.forEach(open::remove);
        });
        return end;
    }

    private Key keyOf(Cursor checkpoint) {
        return new Key(checkpoint, context.recoveries());
    }
}
