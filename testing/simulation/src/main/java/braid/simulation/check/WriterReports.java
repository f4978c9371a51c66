package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an idempotent Kafka producer has been told, or a numbered HTTP writer up to its first final error. */
public final class WriterReports {
    private final List<Write> saved = new ArrayList<>();
    private final boolean keepsPoints;
    private boolean wasTold;

    /** For a writer that keeps no position, so that a rollback without a trace escapes it. */
    public WriterReports() {
        this(false);
    }

    public WriterReports(boolean keepsPoints) {
        this.keepsPoints = keepsPoints;
    }

    public void onSaved(List<Write> writes) {
        if (!wasTold) {
            saved.addAll(writes);
        }
    }

    public void onFinalError() {
        wasTold = true;
    }

    /** No shard acknowledges a write on top of a lost one. */
    public void verify(@Nullable Loss loss) {
        if (loss == null || (loss.isTraceless() && !keepsPoints)) {
            return;
        }
        List<Write> lost = new ArrayList<>();
        for (Write write : saved) {
            if (loss.hasEndedBefore(write.sentAt)) {
                lost.stream()
                        .filter(write::isInShardOf)
                        .forEach(earlier -> require(
                                !loss.isSentAfterLossOf(earlier, write),
                                "A writer was not told that its write was lost",
                                earlier,
                                write));
            }
            if (write.lost) {
                lost.add(write);
            }
        }
    }
}
