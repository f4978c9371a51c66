package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import braid.model.Cursor;
import braid.model.Feed;
import braid.model.Header;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.Table;
import braid.model.View;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that the clients of one run did and saw.
 *
 * <p>A write counts as saved once it is acknowledged <em>or anyone has read it</em>. So a write of unknown outcome must
 * be seen by every reader that passes its position, or by none.
 */
public final class ClientHistory {
    /** A cursor may be resumed by a reader that differs in whether it follows moves. Only numbered streams have any. */
    private record Resumption(Cursor cursor, boolean followsLayouts) {}

    private record Pruning(int feed, long through, int trimmableWrites) {}

    private final List<Pruning> prunings = new ArrayList<>();
    private final List<Write> writes = new ArrayList<>();
    private final List<Cursor> givenCursors = new ArrayList<>();
    private final List<Reading> readings = new ArrayList<>();
    private final List<PartitionReading> partitionReadings = new ArrayList<>();
    private final List<TeamLog> teams = new ArrayList<>();
    private final Map<Resumption, Reading.Origin> origins = new HashMap<>();
    private final BitSet loggedEnds = new BitSet();
    private @Nullable Loss loss;
    private boolean trimsByTable;
    private ShardMap shards = ShardMap.NONE;
    private boolean hasMoves;
    private boolean settled;
    private int trimmableAtSettling;
    private long moment;
    private long deliveries;

    /** Makes the next write: a put whose value ends in {@code filler}, or with null a delete. */
    public Write send(String writer, Table table, String key, @Nullable String filler) {
        shards = shards.ranges().isEmpty() ? ShardMap.founding(table.shards()) : shards;
        Write write = new Write(writes.size(), writer, table, Bytes.utf8(key), filler, now(), this::shards);
        writes.add(write);
        return write;
    }

    public void acknowledged(Write write, int partition, long sequence, long stamp) {
        acknowledged(write);
        write.hasReceipt = true;
        place(write, new Position(stamp, PartitionIds.of(write.table().id(), partition), sequence));
    }

    /** Notes an acknowledgement that names no position. */
    public void acknowledged(Write write) {
        require(!write.isAcknowledged(), "A write was acknowledged twice", write);
        write.acknowledgedAt = now();
        write.firstKnownAt = Math.min(write.firstKnownAt, write.acknowledgedAt);
    }

    /** Notes that Braid has refused a write or hung up on it, or that its client gave up on a node that is long paused. */
    public void lapsed(Write write) {
        write.lapsedAt = now();
    }

    /** Returns every shard that has had changes, retired or not. */
    public ShardMap shards() {
        return shards;
    }

    public void setShards(ShardMap all) {
        shards = all;
        hasMoves |= all.ranges().stream().anyMatch(range -> !range.isOpen());
    }

    /** A replica has applied its shard's end. */
    public void onEndLogged(int shard) {
        loggedEnds.set(shard);
    }

    boolean hasLoggedEnd(int shard) {
        return shard >= 0 && loggedEnds.get(shard);
    }

    /** Returns whether any shard has ended in this run, also in a history that is lost. Only then is any rule relaxed for moves. */
    public boolean hasMoves() {
        return hasMoves;
    }

    /** Says that all disks are being copied, and will later be put back. */
    public Loss expectRestore() {
        loss = new Loss(this, now());
        return loss;
    }

    public Loss expectForcedRecovery() {
        loss = new Loss(this, Write.NEVER);
        return loss;
    }

    public @Nullable Loss loss() {
        return loss;
    }

    /**
     * Takes the reading of everything, made once all has healed, for the truth about what a loss has taken, and about
     * the writes that were acknowledged without a position.
     */
    public void settle(Reading ofEverything, int trimmableWrites) {
        Map<Write, Position> kept = new HashMap<>();
        ofEverything
                .deliveries()
                .forEach(each ->
                        require(kept.put(each.write(), each.position()) == null, "A write was saved twice", each));
        for (Write write : writes) {
            if (loss != null && loss.mayTake(write)) {
                write.position = kept.get(write);
                write.lost = write.position == null;
                require(!loss.isSavedAgain(write), "A lost write was saved again", write);
            } else {
                require(
                        !write.isAcknowledged() || write.position != null || write.id < trimmableWrites,
                        "An acknowledged write was never delivered",
                        write);
            }
        }
        settled = true;
        trimmableAtSettling = trimmableWrites;
    }

    /** Notes that a reader was given a cursor, so that whoever resumes from it inherits its past. */
    public void gave(Cursor cursor, Reading reading) {
        origins.putIfAbsent(new Resumption(cursor, reading.view.followsLayouts()), reading.originAt(cursor));
        givenCursors.add(cursor);
    }

    /** Returns every cursor that any reader has been given, through any interface. */
    public List<Cursor> givenCursors() {
        return givenCursors;
    }

    Reading.@Nullable Origin originOf(Cursor cursor, View view) {
        return origins.get(new Resumption(cursor, view.followsLayouts()));
    }

    /** Begins the record of one reader of one view. */
    public Reading read(String reader, View view) {
        Reading reading = new Reading(this, reader, view, now());
        readings.add(reading);
        return reading;
    }

    /** Begins the record of one Kafka consumer of one partition. */
    public PartitionReading readPartition(String reader, int feed, int partition) {
        PartitionReading reading = new PartitionReading(this, reader, feed, partition);
        partitionReadings.add(reading);
        return reading;
    }

    /** Begins the record of a team that reads a feed from its start, with any number of workers. */
    public TeamLog team(String name, int feed) {
        TeamLog team = new TeamLog(name, feed);
        teams.add(team);
        return team;
    }

    /** Notes that a feed has dropped its layouts up to a stamp, when retention can have taken only so many writes. */
    public void pruned(int feed, long through, int trimmableWrites) {
        prunings.add(new Pruning(feed, through, trimmableWrites));
    }

    /** Returns the write that a delivered change is, having checked its content and its position. */
    public Write identify(Position position, Bytes key, @Nullable Bytes value, List<Header> headers) {
        Write write = identify(key, value, headers);
        place(write, position);
        return write;
    }

    /** The same for a change that names no position. */
    public Write identify(Bytes key, @Nullable Bytes value, List<Header> headers) {
        int id = Write.idIn(value, headers);
        require(id >= 0 && id < writes.size(), "A change was delivered that nobody wrote", key.text());
        Write write = writes.get(id);
        boolean intact =
                key.equals(write.key()) && Objects.equals(value, write.value()) && headers.equals(write.headers());
        require(intact, "A change was corrupted", write);
        deliveries++;
        return write;
    }

    public List<Write> writes() {
        return writes;
    }

    public long deliveries() {
        return deliveries;
    }

    /** Checks all that needs hindsight, given each feed as it is at the end. */
    public void verify(IntFunction<Feed> feeds) {
        List<Write> saved = saved();
        verifyPartitions(saved);
        if (loss != null) {
            loss.verifyWritersWereTold(writes);
            loss.verifySalvage(writes);
        }
        Map<View, List<Write>> views = new HashMap<>();
        for (Reading reading : readings) {
            Feed feed = feeds.apply(reading.view.feed());
            reading.verify(feed, views.computeIfAbsent(reading.view, view -> select(saved, feed, view)), loss);
        }
        partitionReadings.forEach(reading -> reading.verify(feeds.apply(reading.feed)));
        for (Pruning pruning : prunings) {
            Feed feed = feeds.apply(pruning.feed);
            for (Write write : select(saved, feed, View.of(feed, View.WHOLE_FEED))) {
                require(
                        write.id < pruning.trimmableWrites || write.position().stamp() > pruning.through,
                        "A layout was dropped before its changes",
                        write,
                        pruning);
            }
        }
        for (TeamLog team : teams) {
            Feed feed = feeds.apply(team.feed);
            team.verify(select(saved, feed, View.of(feed, View.WHOLE_FEED)));
        }
    }

    /** Returns a number that orders the events of the run. */
    long now() {
        return ++moment;
    }

    List<Write> savedIn(Feed feed, View view) {
        return select(saved(), feed, view);
    }

    /** Returns whether a write may be saved though no reader with cursors has met it. */
    boolean mayBeUnread(Write write) {
        return !settled || write.id < trimmableAtSettling;
    }

    /** Returns whether an ended shard may have lost changes of a slot between two stamps, which its successors have counted. */
    public boolean mayLackNumbers(long slot, long after, long before) {
        Loss known = loss;
        return known != null
                && shards.ranges().stream()
                        .anyMatch(range -> range.contains(slot)
                                && range.until() >= after
                                && range.until() < before
                                && known.mayHaveLostItsMiddle(range.shard()));
    }

    boolean mayBeInherited(Write write) {
        return loss != null && loss.mayBeInherited(write);
    }

    private List<Write> saved() {
        return writes.stream()
                .filter(write -> write.position != null)
                .sorted(Comparator.comparing(Write::position))
                .toList();
    }

    private void place(Write write, Position position) {
        require(position.partition() == write.partition, "A write is in the wrong partition", write, position);
        if (write.savedIn < 0) {
            write.savedIn = write.shardAt(position.stamp());
            write.savedAmong = shards.range(write.savedIn);
        }
        write.firstKnownAt = Math.min(write.firstKnownAt, now());
        if (loss != null && loss.mayTake(write)) {
            write.position = settled || write.position != null ? write.position : position;
            return;
        }
        require(
                write.position == null || write.position.equals(position),
                "A write has two positions",
                write,
                position);
        write.position = position;
    }

    private void verifyPartitions(List<Write> saved) {
        Map<Long, List<Write>> partitions = new TreeMap<>();
        saved.forEach(write -> partitions
                .computeIfAbsent(write.partition, id -> new ArrayList<>())
                .add(write));
        Map<Long, Integer> unknown = new HashMap<>();
        writes.stream()
                .filter(write -> write.position == null && (!write.lost || mayBeInherited(write)))
                .forEach(write -> unknown.merge(write.partition, 1, Integer::sum));
        partitions.forEach((id, log) -> verifyPartition(log, unknown.getOrDefault(id, 0)));
    }

    /** Writes of unknown outcome that nobody read may fill gaps in the sequence numbers, and so may those that an ended shard has lost. */
    private static void verifyPartition(List<Write> log, int unknown) {
        Map<String, Write> lastOfWriter = new HashMap<>();
        Write lastSent = log.get(0);
        long sequence = 0;
        for (int i = 0; i < log.size(); i++) {
            Write write = log.get(i);
            require(write.position().sequence() > sequence, "Sequence numbers do not rise", write);
            sequence = write.position().sequence();
            require(sequence - i - 1 <= unknown, "Sequence numbers have a gap", write, log.get(Math.max(0, i - 1)));
            Write earlier = lastOfWriter.put(write.writer, write);
            require(
                    earlier == null || earlier.id < write.id,
                    "One writer's writes were swapped",
                    write,
                    String.valueOf(earlier));
            require(
                    lastSent.sentAt < write.acknowledgedAt,
                    "A write went before one already acknowledged",
                    lastSent,
                    write);
            require(lastSent.sentAt < write.lapsedAt, "A write outlived its sender", write, lastSent);
            lastSent = write.sentAt > lastSent.sentAt ? write : lastSent;
        }
    }

    private static List<Write> select(List<Write> saved, Feed feed, View view) {
        return saved.stream().filter(write -> isIn(write, feed, view)).toList();
    }

    static boolean isIn(Write write, Feed feed, View view) {
        boolean wanted = feed.prefixes().isEmpty()
                || feed.prefixes().stream().anyMatch(write.key().text()::startsWith);
        return wanted && isInPartitions(write, write.position().stamp(), feed, view);
    }

    /** Returns whether a write's partition belongs to a view at a stamp. */
    static boolean isInPartitions(Write write, long stamp, Feed feed, View view) {
        int partition = PartitionIds.partition(write.partition);
        if (!feed.tables().contains(write.table())
                || !(feed.prefixes().isEmpty()
                        || feed.prefixes().stream()
                                .anyMatch(prefix -> write.table().partitionOf(Bytes.utf8(prefix)) == partition))) {
            return false;
        }
        if (view.stream() < 0) {
            return view.stream() == View.WHOLE_FEED || view.stream() == View.partition(partition);
        }
        return view.stream() == feed.streamOf(write.partition, view.firstLayout() ? 0 : stamp);
    }

    /** From now on a shard may trim one table further than another, as under a size limit or by a table's own retention. */
    public void allowTrimsByTable() {
        trimsByTable = true;
    }

    /** Names what has one start for a reader from the earliest: a write's shard, or only its table there. */
    List<Integer> trimmedTogetherWith(Write write) {
        return trimsByTable ? List.of(write.shard(), write.table().id()) : List.of(write.shard());
    }
}
