package braid.cli;

import braid.cli.SalvagedKey.Line;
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
import braid.model.Table;
import braid.model.Words;
import braid.wire.Bytes;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares a file's salvaged changes with their table. It leaves out those that the table has, and lets none follow a newer change of
 * its key without the operator's word. Only the operator knows whether such a change is an old value, or an event that is still wanted.
 *
 * <p>Nor does the table say who saved a change. So what an interrupted put saved counts as that only if the operator names the stamp
 * at which it began, and no key that merely looks half saved is skipped.
 */
final class SalvageFilter {
    enum Outdated {
        SKIP,
        SAVE,

        /** Skips only keys with a change that is stamped after all their salvaged ones. */
        TIME
    }

    private record Saving(long stamp, Bytes key, int valueChecksum) {}

    private final @Nullable Outdated outdated;
    private final @Nullable Long resume;
    private final int lastRecovery;
    private final Map<Saving, Queue<Line>> perhapsKept = new HashMap<>();
    private final Map<Bytes, SalvagedKey> keys = new HashMap<>();
    private final BitSet kept = new BitSet();
    private long leastKept = Long.MAX_VALUE;
    private long newest = Stamps.NONE;
    private int noted;
    private int judged;
    private boolean lacksItsBeginning;
    private boolean compared;
    private long repeats;
    private long skipped;

    /** Takes the stamp at which an interrupted put of the same lines began, if the operator has named one, and the checksum of the cluster's last recovery. */
    SalvageFilter(@Nullable Outdated outdated, @Nullable Long resume, int lastRecovery) {
        this.outdated = outdated;
        this.resume = resume;
        this.lastRecovery = lastRecovery;
    }

    /** Takes each change of the file, before the comparison. */
    void note(ChangeInput change, Table table) {
        Salvaged salvaged = change.salvaged();
        if (salvaged == null) {
            return;
        }
        requireCurrent(salvaged);
        Line line = new Line(noted++, checksum(change.value()));
        Bytes key = Bytes.of(change.key().copy());
        lacksItsBeginning |= line.number == 0 && salvaged.number() > 0;
        leastKept = Math.min(leastKept, salvaged.keptThrough());
        if (salvaged.keptThrough() == Stamps.NONE) {
            perhapsKept
                    .computeIfAbsent(
                            new Saving(salvaged.stamp(), key, line.valueChecksum), first -> new ArrayDeque<>(1))
                    .add(line);
        }
        if (change.decode().hasKey()) {
            keys.computeIfAbsent(key, first -> new SalvagedKey(table.partitionOf(change.decode())))
                    .add(line, salvaged);
        }
    }

    /** Reads the table from where the histories parted, and says how to resume. Throws if the operator has yet to decide. */
    void compare(BraidClient client, String table, Duration patience, PrintStream out) {
        if (resume != null && noted == 0) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "--resume is only for the lines of 'braid node salvage'.");
        }
        compared = true;
        if (perhapsKept.isEmpty() && keys.isEmpty()) {
            return;
        } else if (outdated == Outdated.TIME) {
            keys.values().forEach(SalvagedKey::ignoreOlderChanges);
        }
        boolean trimmed = false;
        try {
            read(client, table, Start.afterStamp(leastKept), patience);
        } catch (BraidException refusal) {
            if (refusal.code() != ErrorCode.CURSOR_EXPIRED) {
                throw refusal;
            } else if (newest != Stamps.NONE) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Retention overtook the comparison. Nothing was saved. Try again.",
                        1000);
            } else if (outdated == null) {
                throw undecided(
                        "Retention has removed some of the table's changes since the recovery, so it is not known"
                                + " which salvaged keys have changed. Only the others can be compared.");
            }
            trimmed = true;
            read(client, table, Start.earliest(), patience);
        }
        distrustMatches();
        requireNoDoubt(trimmed);
        long changed = keys.values().stream().filter(SalvagedKey::hasChanged).count();
        if (outdated == null && changed > 0) {
            throw undecided("The table has newer changes of " + Words.count(changed, "salvaged key") + ".");
        }
        out.println("If this put is interrupted, keep the table's writers paused and repeat it with --resume %d."
                .formatted(resume == null ? newest : Math.min(resume, newest)));
    }

    /** Takes each change again, in order. */
    boolean isWanted(ChangeInput change) {
        Salvaged salvaged = change.salvaged();
        if (!compared
                && (resume != null
                        || (salvaged != null
                                && (outdated != Outdated.SAVE || salvaged.keptThrough() == Stamps.NONE)))) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Salvaged changes are first compared with the table, which takes a file and not a pipe.");
        } else if (salvaged == null) {
            return true;
        }
        requireCurrent(salvaged);
        int line = judged++;
        SalvagedKey key = change.decode().hasKey() ? keys.get(change.key()) : null;
        if (kept.get(line) || (key != null && key.wasSaved(line))) {
            repeats++;
            return false;
        } else if (outdated != Outdated.SAVE && key != null && key.hasChanged()) {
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

    /** After a further recovery the table may lack what a salvage left out as shared, and take older values from another folder. */
    private void requireCurrent(Salvaged salvaged) {
        if (salvaged.keptThrough() != Stamps.NONE && salvaged.lastRecovery() != lastRecovery) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The node of this salvage had not heard of the cluster's last recovery or restore, so the table may lack more of"
                            + " its changes. Start that node once more, let it stop, and salvage again. If you cannot, remove the"
                            + " lines' \"salvaged\" fields: they are then saved over any newer values.");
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
        newest = Math.max(newest, change.stamp());
        int value = checksum(change.value());
        Queue<Line> same = perhapsKept.get(new Saving(change.stamp(), change.key(), value));
        SalvagedKey key = change.hasKey() ? keys.get(change.key()) : null;
        if (same != null && !same.isEmpty()) {
            Line line = same.remove();
            line.kept = true;
            kept.set(line.number);
        } else if (same == null && key != null) {
            key.onChange(change.stamp(), value, resume == null ? Stamps.NONE : resume);
        }
    }

    /** A put saves a partition's lines in order, so an equal value beyond a line that is missing came from another writer. */
    private void distrustMatches() {
        Map<Integer, Integer> firstMissing = new HashMap<>();
        keys.values().stream()
                .filter(key -> !key.hasChanged())
                .forEach(key -> firstMissing.merge(key.partition, key.firstUnmatched(), Math::min));
        keys.values()
                .forEach(key -> key.distrustMatchesAfter(
                        resume == null ? -1 : firstMissing.getOrDefault(key.partition, Integer.MAX_VALUE)));
    }

    private void requireNoDoubt(boolean trimmed) {
        String fromOthers = " If all the table's changes came from other writers";
        String repeat = "If it was a put, add the --resume that it printed first, or --resume 0 if no other has written"
                + " since the recovery.";
        if (outdated == Outdated.SAVE) {
            refuseIfAny(
                    key -> resume == null && key.isSuperseded(),
                    "An earlier put or another writer has already saved the values of %s, and then others",
                    repeat + fromOthers);
            return;
        }
        refuseIfAny(
                SalvagedKey::looksOlder,
                "By the clocks, the table's changes since the histories parted are older than the last lines of %s",
                "'--outdated time' saves those, and skips only keys with later changes. If the clocks were wrong");
        String whose = "It is not known whether an earlier put or another writer last changed %s";
        refuseIfAny(
                key -> lacksItsBeginning && key.hasChanged() && key.isTouched(),
                whose,
                "This file lacks the salvage's first lines. If they were put, put the whole salvage with the --resume"
                        + " that was printed then." + fromOthers);
        String mixed = "The changes since that --resume are not just what a put would have saved. '--outdated save'"
                + " saves such a key's lines after them.";
        refuseIfAny(
                key -> key.hasChanged() && key.mayBeHalfSaved(trimmed),
                whose,
                (resume == null ? repeat : mixed) + fromOthers);
    }

    private void refuseIfAny(Predicate<SalvagedKey> isDoubtful, String finding, String advice) {
        List<Bytes> doubtful = keys.entrySet().stream()
                .filter(each -> isDoubtful.test(each.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        if (!doubtful.isEmpty()) {
            String which = "%s, such as '%s'"
                    .formatted(
                            Words.count(doubtful.size(), "salvaged key"),
                            doubtful.get(0).text().replaceAll("\\p{Cntrl}", "?"));
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "%s. Nothing was saved. %s, add --resume %d.".formatted(finding.formatted(which), advice, newest));
        }
    }

    private static int checksum(@Nullable Bytes value) {
        return value == null ? -1 : value.checksum();
    }

    private static BraidException undecided(String finding) {
        return new BraidException(
                ErrorCode.CONFLICT,
                finding
                        + " Nothing was saved. Add '--outdated skip' to keep the newer values, or '--outdated save' to save"
                        + " the salvaged changes after them.");
    }
}
