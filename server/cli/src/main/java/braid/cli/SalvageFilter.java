package braid.cli;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.json.ChangeInput;
import braid.json.Salvaged;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.Words;
import braid.wire.Bytes;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares a file's salvaged changes with their table. It leaves out those that the table has, and lets none follow a newer change of
 * its key without the operator's word. Only the operator knows whether such a change is an old value, or an event that is still wanted.
 */
final class SalvageFilter {
    enum Outdated {
        SKIP,
        SAVE
    }

    private record Saving(long stamp, Bytes key, int valueChecksum) {
        static Saving of(long stamp, Bytes key, @Nullable Bytes value) {
            return new Saving(stamp, Bytes.of(key.copy()), value == null ? -1 : value.checksum());
        }
    }

    private final @Nullable Outdated outdated;
    private final Map<Saving, Integer> inTable = new HashMap<>();
    private final Map<Bytes, Long> keptThrough = new HashMap<>();
    private final Set<Bytes> changedKeys = new HashSet<>();
    private long leastKept = Long.MAX_VALUE;
    private boolean compared;
    private long repeats;
    private long skipped;

    SalvageFilter(@Nullable Outdated outdated) {
        this.outdated = outdated;
    }

    /** Takes each change of the file, before the comparison. */
    void note(ChangeInput change) {
        Salvaged salvaged = change.salvaged();
        if (salvaged != null) {
            Saving saving = Saving.of(salvaged.stamp(), change.key(), change.value());
            leastKept = Math.min(leastKept, salvaged.keptThrough());
            if (salvaged.keptThrough() == Stamps.NONE) {
                inTable.put(saving, 0);
            }
            if (change.decode().hasKey()) {
                keptThrough.merge(saving.key, salvaged.keptThrough(), Math::min);
            }
        }
    }

    /** Reads the table from where the histories parted. Throws if the operator has yet to decide. */
    void compare(BraidClient client, String table, Duration patience) {
        compared = true;
        if (inTable.isEmpty() && (keptThrough.isEmpty() || outdated == Outdated.SAVE)) {
            return;
        }
        try {
            read(client, table, Start.afterStamp(leastKept), patience);
        } catch (BraidException refusal) {
            if (refusal.code() != ErrorCode.CURSOR_EXPIRED) {
                throw refusal;
            } else if (outdated == null) {
                throw undecided(
                        "Retention has removed some of the table's changes since the recovery, so it is not known"
                                + " which salvaged keys have changed. Only the others can be compared.");
            }
            inTable.replaceAll((saving, count) -> 0);
            read(client, table, Start.earliest(), patience);
        }
        if (outdated == null && !changedKeys.isEmpty()) {
            throw undecided("The table has newer changes of " + Words.count(changedKeys.size(), "salvaged key") + ".");
        }
    }

    /** Takes each change again, in order. */
    boolean isWanted(ChangeInput change) {
        Salvaged salvaged = change.salvaged();
        if (salvaged == null) {
            return true;
        } else if (!compared && (outdated != Outdated.SAVE || salvaged.keptThrough() == Stamps.NONE)) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Salvaged changes are first compared with the table, which takes a file and not a pipe.");
        }
        Saving saving = Saving.of(salvaged.stamp(), change.key(), change.value());
        if (inTable.getOrDefault(saving, 0) > 0) {
            inTable.merge(saving, -1, Integer::sum);
            repeats++;
            return false;
        } else if (outdated == Outdated.SKIP && change.decode().hasKey() && changedKeys.contains(saving.key)) {
            skipped++;
            return false;
        }
        return true;
    }

    void report(PrintStream out) {
        if (repeats + skipped > 0) {
            out.println("Left out %s that the table has, and %s."
                    .formatted(Words.count(repeats, "change"), Words.count(skipped, "outdated change")));
        }
    }

    private void read(BraidClient client, String table, Start start, Duration patience) {
        try (Reader reader = client.reader(ReadOptions.feed(table).from(start).untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(patience);
                if (batch != null) {
                    batch.changes().forEach(this::onRead);
                } else if (!reader.isFinished()) {
                    throw new BraidException(
                            ErrorCode.TIMED_OUT, "The table could not be read in time. Nothing was saved.", 1000);
                }
            }
        }
    }

    private void onRead(Change change) {
        Saving saving = Saving.of(change.stamp(), change.key(), change.value());
        if (inTable.containsKey(saving)) {
            inTable.merge(saving, 1, Integer::sum);
        } else if (change.hasKey() && change.stamp() > keptThrough.getOrDefault(saving.key, Long.MAX_VALUE)) {
            changedKeys.add(saving.key);
        }
    }

    private static BraidException undecided(String finding) {
        return new BraidException(
                ErrorCode.CONFLICT,
                finding
                        + " Nothing was saved. Add '--outdated skip' to keep the newer values, or '--outdated save' to save"
                        + " the salvaged changes after them.");
    }
}
