package braid.cli;

import braid.cli.SalvagedKey.Bounds;
import braid.cli.SalvagedKey.Obstacle;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.json.ChangeInput;
import braid.json.Salvaged;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Header;
import braid.model.KeyDigest;
import braid.model.Stamps;
import braid.model.Table;
import braid.model.Words;
import braid.protocol.Deadlines;
import braid.protocol.ReadProtocol.FindRecovered;
import braid.protocol.ReadProtocol.Recovered;
import braid.wire.Bytes;
import java.io.InterruptedIOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a file's salvaged changes with their table. Each is saved with its id in a header, so the table itself says which it has, and
 * an interrupted put is simply run again. No line is saved after another change of its key without the operator's word: only the
 * operator knows whether the line is an old value, or an event that is still wanted.
 */
final class SalvageFilter {
    enum Choice {
        SKIP,
        SAVE
    }

    /** The checksum of the key and the value is part of it, since a program may copy the header of one change to another. */
    private record Id(Salvaged.Place place, int checksum) {}

    /** A pinned table may have a key in several partitions, which have no order among them. */
    private record Key(int partition, Bytes bytes) {}

    /** One shard's log, as one salvage has printed it. The stamps of its lines can be compared. */
    private record Log(int shard, long era, long keptThrough, int lastRecovery) {}

    /** A Kafka record without a key. Its producer's retry has the same time. */
    private record Keyless(int partition, long timestamp, int checksum) {}

    private record Line(
            Log log,
            long stamp,
            Recovered fate,
            @Nullable SalvagedKey key,
            @Nullable Keyless keyless,
            boolean mayBeResent,
            boolean isDelete) {}

    private static final int KEYS_SHOWN = 10;

    private final BraidClient client;
    private final Feed feed;
    private final Duration patience;
    private final @Nullable Choice outdated;
    private final @Nullable Choice doubtful;
    private final Map<FindRecovered, Recovered> recoveries = new HashMap<>();
    private final Map<Id, Integer> lineOfId = new HashMap<>();
    private final Map<Key, SalvagedKey> keys = new LinkedHashMap<>();

    /** For each line without a key, the stamp of the table's last change that is just like it, and is no line. */
    private final Map<Keyless, Long> lastLookalike = new HashMap<>();

    private final List<Line> lines = new ArrayList<>();

    /**
     * The stamp of each log's first line that the table still has in its original place. The histories are the same up to there, and
     * retention has removed nothing after it, since it trims a shard from its start.
     */
    private final Map<Log, Long> firstShared = new HashMap<>();

    /** The stamp through which each log is proven to be the table's by the ids of its terms, which outlast retention. */
    private final Map<Log, Long> sharedThrough = new HashMap<>();

    /** The lines that the table has or has had, or that repeat an earlier line. */
    private final BitSet present = new BitSet();

    private boolean hasExpired;
    private @Nullable Cursor readThrough;
    private int nextLine;
    private long repeats;
    private long skipped;
    private long savedTwice;

    SalvageFilter(
            BraidClient client, Feed table, Duration patience, @Nullable Choice outdated, @Nullable Choice doubtful) {
        this.client = client;
        this.feed = table;
        this.patience = patience;
        this.outdated = outdated;
        this.doubtful = doubtful;
    }

    /** Takes each change of the file, before the comparison. */
    void note(ChangeInput input) {
        Salvaged salvaged = input.salvaged();
        if (salvaged == null) {
            return;
        }
        ChangeFormat change = input.decode();
        int line = lines.size();
        // A change that was salvaged before, and lost again, has several ids.
        List<Id> ids = idsIn(change.headers(), checksum(change.key(), change.value()));
        int first = Objects.requireNonNullElse(lineOf(ids), line);
        ids.forEach(id -> lineOfId.putIfAbsent(id, first));
        present.set(line, first != line);

        Table table = feed.tables().get(0);
        int partition = table.partitionOf(change);
        Recovered fate = recoveries.computeIfAbsent(
                new FindRecovered(
                        feed.id(),
                        table.foundingShardOf(partition),
                        salvaged.lastRecovery(),
                        salvaged.shard(),
                        salvaged.era(),
                        salvaged.termId()),
                question -> client.await(client.call(question)));
        Log log = new Log(salvaged.shard(), salvaged.era(), salvaged.keptThrough(), salvaged.lastRecovery());
        // No other table ever gets the id of one that has a change in a shard's log.
        if (salvaged.table() == table.id() && salvaged.stamp() <= fate.termEnd()) {
            sharedThrough.merge(log, salvaged.stamp(), Math::max);
            present.set(line);
        }
        SalvagedKey key = change.hasKey()
                ? keys.computeIfAbsent(new Key(partition, Bytes.of(change.key().copy())), unused -> new SalvagedKey())
                : null;
        Keyless keyless = change.hasKey()
                ? null
                : new Keyless(partition, change.timestamp(), checksum(change.key(), change.value()));
        if (keyless != null) {
            lastLookalike.put(keyless, Stamps.NONE);
        }
        lines.add(new Line(log, salvaged.stamp(), fate, key, keyless, salvaged.mayBeResent(), change.value() == null));
    }

    /** Reads the table from where the histories parted. Throws if the operator has yet to decide. */
    void compare() throws InterruptedIOException {
        if (lines.isEmpty()) {
            return;
        }
        SalvageTarget target = new SalvageTarget(client, feed);
        target.requireNoSource();
        Map<KeyDigest, Long> erasures = target.erasures();
        if (!erasures.isEmpty()) {
            keys.forEach((name, key) -> key.onErasure(erasures.getOrDefault(KeyDigest.of(name.bytes()), Stamps.NONE)));
        }
        awaitLateWrites();
        try {
            read(Start.afterStamp(lines.stream()
                    .mapToLong(line -> boundsOf(line).keptThrough())
                    .min()
                    .orElseThrow()));
        } catch (BraidException refusal) {
            if (refusal.code() != ErrorCode.CURSOR_EXPIRED) {
                throw refusal;
            } else if (readThrough != null) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Retention overtook the comparison. Nothing was saved. Try again.",
                        1000);
            }
            hasExpired = true;
            read(Start.earliest());
            IntStream.range(0, lines.size())
                    .filter(line -> hasExpiredFromTheTable(lines.get(line)))
                    .forEach(present::set);
        }
        requireChoice(Obstacle.NEWER, outdated, "--outdated", "The table has newer changes of %s.");
        requireChoice(
                Obstacle.DOUBTFUL,
                doubtful,
                "--doubtful",
                hasExpired
                        ? "Retention has removed changes of the table, and it is not known whether the table has had the lines of %s, or newer changes."
                        : "The table has changes from before the recovery, or from another salvage, that may be older or newer than the lines of %s, or their retries.");
        requireChoice(
                Obstacle.RESENT,
                doubtful,
                "--doubtful",
                "A named writer may have written the lines of %s, and then sends them again by itself.");
    }

    /** Takes each change again, in order, and returns what to save of it, if anything. */
    @Nullable
    ChangeInput toSave(ChangeInput change) {
        if (change.salvaged() == null) {
            return change;
        } else if (readThrough == null) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Salvaged changes are first compared with the table, which takes a file and not a pipe.");
        }
        int line = nextLine++;
        if (present.get(line)) {
            repeats++;
            return null;
        }
        boolean isWanted = switch (obstacleTo(line)) {
            case NONE -> true;
            case ERASED -> false;
            case RESENT, DOUBTFUL -> doubtful == Choice.SAVE;
            case NEWER -> outdated == Choice.SAVE;
        };
        if (!isWanted) {
            skipped++;
            return null;
        }
        SalvagedKey key = lines.get(line).key();
        return key != null && key.isErasedSince(boundsOf(lines.get(line))) ? change.withOnlySalvagedIds() : change;
    }

    void report(PrintStream out) {
        if (repeats + skipped > 0) {
            out.println("Left out %s that the table has, and skipped %d."
                    .formatted(Words.count(repeats, "change"), skipped));
        }
        Set<@Nullable SalvagedKey> erased = heldBy(Obstacle.ERASED);
        if (!erased.isEmpty()) {
            out.println(
                    "Skipped lines of %s, for an erasure. To save one that was written after it, remove its field \"salvaged\"."
                            .formatted(describe(erased::contains)));
        }
    }

    /** Reads on, once all is saved, and throws if another writer has come between. Braid has no conditional write that could prevent it. */
    void verify() {
        if (readThrough == null) {
            return;
        }
        savedTwice = 0;
        read(Start.after(readThrough));
        Predicate<SalvagedKey> isSetBack =
                key -> key.coversLaterLine() || (key.coversNewerChange() && outdated != Choice.SAVE);
        if (keys.values().stream().anyMatch(isSetBack)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The lines are saved, but a salvaged value has replaced a newer one of %s. Write the newer values again."
                            .formatted(describe(isSetBack)));
        } else if (savedTwice > 0) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The lines are saved, but another put of them was under way, so the table has %s twice."
                            .formatted(Words.count(savedTwice, "change")));
        }
    }

    /** A put that was just killed may have writes on their way, which must be in the table or have lapsed before it is read. */
    private static void awaitLateWrites() throws InterruptedIOException {
        try {
            TimeUnit.MICROSECONDS.sleep(2 * Deadlines.LIFE_MICROS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private void read(Start start) {
        try (Reader reader =
                client.reader(ReadOptions.feed(feed.name()).from(start).untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(patience);
                if (batch != null) {
                    batch.changes().forEach(this::onRead);
                    readThrough = batch.cursor();
                } else if (!reader.isFinished()) {
                    throw new BraidException(
                            ErrorCode.TIMED_OUT, "The table could not be read in time. Run the command again.", 1000);
                }
            }
            readThrough = Objects.requireNonNullElse(readThrough, reader.start().get(0));
        }
    }

    private void onRead(Change change) {
        int checksum = checksum(change.key(), change.value());
        List<Id> ids = idsIn(change.headers(), checksum);
        Integer original = lineOfId.get(
                new Id(new Salvaged.Place(change.stamp(), change.partition(), change.sequence()), checksum));
        Integer line = original != null ? original : lineOf(ids);
        SalvagedKey key = change.hasKey() ? keys.get(new Key(change.partition(), change.key())) : null;
        if (original != null && lines.get(original).stamp() == change.stamp()) {
            firstShared.merge(lines.get(original).log(), change.stamp(), Math::min);
        }
        if (line != null) {
            savedTwice += present.get(line) ? 1 : 0;
            present.set(line);
        }
        if (key != null && line != null) {
            key.onLine(line, boundsOf(lines.get(line)), original != null);
        } else if (key != null) {
            key.onOtherChange(
                    change.stamp(), originsIn(change.headers()).findFirst().orElse(null));
        } else if (line == null && !change.hasKey() && change.timestamp() != null) {
            lastLookalike.replace(
                    new Keyless(change.partition(), change.timestamp().toEpochMilli(), checksum), change.stamp());
        }
    }

    private @Nullable Integer lineOf(List<Id> ids) {
        return ids.stream()
                .map(lineOfId::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private Bounds boundsOf(Line line) {
        Log log = line.log();
        long kept = Math.max(
                Math.min(log.keptThrough(), line.fate().keptThrough()), sharedThrough.getOrDefault(log, Stamps.NONE));
        return new Bounds(log.shard(), log.era(), kept, line.fate().newerAbove());
    }

    private boolean hasExpiredFromTheTable(Line line) {
        return line.stamp() < firstShared.getOrDefault(line.log(), Long.MIN_VALUE);
    }

    private Obstacle obstacleTo(int number) {
        Line line = lines.get(number);
        boolean hasGap = hasExpired && !firstShared.containsKey(line.log());
        SalvagedKey key = line.key();
        Obstacle inTable = key != null
                ? key.obstacleTo(number, boundsOf(line), hasGap, line.isDelete())
                : hasGap
                                || lastLookalike.getOrDefault(line.keyless(), Stamps.NONE)
                                        > boundsOf(line).keptThrough()
                        ? Obstacle.DOUBTFUL
                        : Obstacle.NONE;
        return inTable == Obstacle.NONE && line.mayBeResent() ? Obstacle.RESENT : inTable;
    }

    private void requireChoice(Obstacle obstacle, @Nullable Choice choice, String option, String finding) {
        Set<@Nullable SalvagedKey> held = heldBy(obstacle);
        if (choice == null && !held.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "%s Nothing was saved. Add '%s skip' to leave those lines out, or '%2$s save' to save them after what the table has."
                            .formatted(finding.formatted(describe(held::contains)), option));
        }
    }

    private Set<@Nullable SalvagedKey> heldBy(Obstacle obstacle) {
        return IntStream.range(0, lines.size())
                .filter(line -> !present.get(line) && obstacleTo(line) == obstacle)
                .mapToObj(line -> lines.get(line).key())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private String describe(Predicate<SalvagedKey> which) {
        List<String> names = keys.entrySet().stream()
                .filter(each -> which.test(each.getValue()))
                .map(each -> "'" + each.getKey().bytes().text().replaceAll("\\p{Cntrl}", "?") + "'")
                .toList();
        return names.isEmpty()
                ? "the lines without a key"
                : "%s (%s%s)"
                        .formatted(
                                Words.count(names.size(), "salvaged key"),
                                String.join(", ", names.subList(0, Math.min(names.size(), KEYS_SHOWN))),
                                names.size() > KEYS_SHOWN ? " and more" : "");
    }

    private static List<Id> idsIn(List<Header> headers, int checksum) {
        return originsIn(headers)
                .map(origin -> new Id(origin.place(), checksum))
                .toList();
    }

    private static Stream<Salvaged.Origin> originsIn(List<Header> headers) {
        return headers.stream().flatMap(header -> Salvaged.originIn(header).stream());
    }

    private static int checksum(Bytes key, @Nullable Bytes value) {
        return 31 * key.checksum() + (value == null ? -1 : value.checksum());
    }
}
