package braid.shard;

import braid.catalog.CatalogCopy;
import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Piece;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.model.Words;
import braid.partition.Storage;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.peer.OutgoingSubscriptions;
import braid.peer.PeerProtocol.Guess;
import braid.peer.PeerProtocol.WhoIsElected;
import braid.peer.ToShard;
import braid.protocol.ReadProtocol.Ended;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.CheckNumber;
import braid.raft.Checkpoint;
import braid.replication.Replica;
import braid.replication.Replicas;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import braid.shard.ShardProtocol.CutAt;
import braid.shard.ShardProtocol.Fence;
import braid.shard.ShardProtocol.FindEnd;
import braid.shard.ShardProtocol.JudgeNumber;
import braid.shard.ShardProtocol.NoteDrops;
import braid.shard.ShardProtocol.OpenWatch;
import braid.shard.ShardProtocol.Raise;
import braid.shard.ShardProtocol.ReadClosedStamp;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.ShardProtocol.RegistersRead;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.shard.loss.Anchor;
import braid.shard.loss.LossJudge;
import braid.shard.loss.RecoveredSpans;
import braid.shard.loss.SoleCopies;
import braid.shard.session.WriterNames;
import braid.shard.session.WriterRoom;
import braid.shard.subscription.HistoryPace;
import braid.shard.subscription.HistoryRate;
import braid.shard.subscription.MergerSubscription;
import braid.shard.time.ClockSurvey;
import braid.shard.time.ShardDates;
import braid.shard.time.ShiftTeller;
import braid.shard.write.BatchValidator;
import braid.shard.write.DiskSpace;
import braid.shard.write.LeaderRounds;
import braid.shard.write.PartitionHeap;
import braid.shard.write.Proposer;
import braid.shard.write.WriteRate;
import braid.wire.Bytes;
import braid.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shards that this node holds, and the requests that other nodes make of them. */
public final class Shards {
    private static final long RAISE_AGAIN_MICROS = 250_000;
    private static final long HEARTBEAT_MICROS = 1_000_000;

    /** A week's history may be made of these files, but a start reads the last several of them. */
    private static final int WINDOWS_PER_KEPT_SEGMENT = 32;

    /** Hears what happens to the shards of this node. */
    public interface Observer {
        /** This node has started or stopped leading. A new leader has applied every entry of earlier terms. */
        default void onLeadership(Shard shard, boolean leading) {}

        /** An entry has changed registers, on a leader or a follower. */
        default void onRegisters(Shard shard, List<Registers.Register> changed) {}

        /** An entry has given a shard other {@linkplain Shard#dates dates}. */
        default void onRedated(Shard shard) {}

        /** A checkpoint from another node has replaced the shard's whole state. */
        default void onRestored(Shard shard) {}

        /** The replica has left this node. */
        default void onRemoved(Shard shard) {}

        /** Returns whether a file that the shard's registers name is not here, or not sound. */
        default boolean lacksFiles(Shard shard) {
            return false;
        }

        /** Copies such files, also those that the log names beyond what is applied. */
        default CompletableFuture<?> fetchFiles(Shard shard) {
            return CompletableFuture.completedFuture(null);
        }

        /** Returns whether an ended shard still has something, besides its changes, that readers or its successors may want. */
        default boolean hasRemains(Shard shard) {
            return false;
        }

        /** Returns whether a lack is more than a new file on its way. */
        default boolean hasDamage(Shard shard) {
            return false;
        }
    }

    /** Copies from another node the history that a state of the partition logs refers to. */
    public interface Fetcher {
        CompletableFuture<Void> fetch(Shard shard, Bytes logsState, int fromNode);
    }

    public final NodeContext context;
    final Storage storage;
    final Fetcher fetcher;
    public final LeaderRounds leading;
    public final WriterNames writerNames;
    final RegisterHeap registerHeap;
    final WriteRate writeRate;
    final HistoryRate historyRate;
    final WriterRoom writerRoom = new WriterRoom(this);

    private final OutgoingSubscriptions outgoingSubscriptions;
    private final HistoryPace historyPace;
    private final PartitionHeap partitionHeap;
    private final LongAdder watchVisits = new LongAdder();
    private final Map<Integer, Shard> byId = new TreeMap<>();
    private final List<Observer> observers = new ArrayList<>();
    private final Replicas replicas;
    private final DiskSpace diskSpace;
    private final boolean beganOnCopies;

    /** Replays the journal, and starts every replica in it. */
    public Shards(NodeContext context, Storage storage, Fetcher fetcher, OutgoingSubscriptions outgoingSubscriptions)
            throws IOException {
        this.context = context;
        this.storage = storage;
        this.fetcher = fetcher;
        this.outgoingSubscriptions = outgoingSubscriptions;
        this.writeRate = new WriteRate(context.loop());
        this.historyRate = new HistoryRate(
                context.loop(),
                context::tickMicros,
                writeRate::bytesPerSecond,
                context.config().tuning().historyBytesPerSecond());
        this.historyPace = new HistoryPace(context.loop(), historyRate);
        this.partitionHeap = new PartitionHeap(context.catalog());
        this.leading = new LeaderRounds(context, () -> replicas().recentSyncMicros());
        this.registerHeap = new RegisterHeap(this);
        this.writerNames = new WriterNames(context);

        List<Integer> outgrown = SoleCopies.requireWhole(context);
        if (CatalogCopy.wasDeletedFrom(context.host().disk())) {
            // That is the way back to a history that the cluster had left, and clients may know the other.
            Anchor.markRestored(context.host().disk());
        }
        Anchor anchor = new Anchor(context.host());
        this.replicas = Replicas.open(
                context.host(),
                context.self(),
                new PeerTransport(context.peers(), context.catalog()),
                this::create,
                context.config().tuning().windowBytes());
        outgrown.forEach(replicas::markOutgrown);
        anchor.start(replicas);
        this.beganOnCopies = anchor.isCopy() || replicas.areAnyCopied();
        context.catalog().onChange(this::holdOrRelease);
        replicas.keptSegments()
                .allow(
                        (long) WINDOWS_PER_KEPT_SEGMENT
                                * context.config().tuning().windowBytes(),
                        context.config().tuning().keptFromBytesPerSecond());
        new StrayHistory(context.loop(), context.catalog(), context.self(), this).start();
        new JournalExpiry(context.loop(), context.catalog(), this).start();
        // A window takes about half its size on disk.
        this.diskSpace =
                new DiskSpace(context.host(), storage, context.config().tuning().windowBytes() / 2);
        replicas.watchDisk(diskSpace);
        context.counters().add("elections_total", replicas::electionsWon);
        context.peers().onLost(replicas::onPeerLost);
        context.loop().every(HEARTBEAT_MICROS, () -> leading.clock.lookAt(all()));
        context.loop().every(RAISE_AGAIN_MICROS, () -> all().forEach(Shard::askToClose));
        context.loop()
                .every(
                        HEARTBEAT_MICROS,
                        () -> all().forEach(shard -> shard.watches().heartbeat()));
        context.counters()
                .add(
                        "watches",
                        () -> all().stream()
                                .mapToInt(shard -> shard.watches().size())
                                .sum());
        context.counters().add("watch_visits_total", watchVisits::sum);
        listen(context.dispatcher());
    }

    /** Returns how fast changes come to all the shards here. */
    public long writtenBytesPerSecond() {
        return writeRate.bytesPerSecond();
    }

    /** Returns how many partitions of all the shards here have ever had a change. */
    public long writtenPartitions() {
        long written = 0;
        for (Shard shard : byId.values()) {
            written += shard.logs().writtenPartitions();
        }
        return written;
    }

    public Storage storage() {
        return storage;
    }

    /** Returns whether this process found a folder that may be a backup. */
    public boolean beganOnCopies() {
        return beganOnCopies;
    }

    public Replicas replicas() {
        return replicas;
    }

    public @Nullable Shard get(int id) {
        return byId.get(id);
    }

    public List<Shard> all() {
        return List.copyOf(byId.values());
    }

    public boolean lacksFiles(Shard shard) {
        return observers.stream().anyMatch(observer -> observer.lacksFiles(shard));
    }

    /** Returns whether a replica is known to need repair. */
    public boolean hasDamage(Shard shard) {
        return !shard.logs().history().damage().isEmpty()
                || observers.stream().anyMatch(observer -> observer.hasDamage(shard));
    }

    /** Completes when pieces that were read from files may go to a reader, at the pace that live readers can bear. */
    public CompletableFuture<Void> paceHistory(List<Piece> pieces) {
        CompletableFuture<Void> due = new CompletableFuture<>();
        historyPace.admit(pieces, false, () -> due.complete(null));
        return due;
    }

    /** Returns the shards whose history here is damaged, or has not been checked since the start. */
    public List<Integer> lackingHistory() {
        return byId.values().stream()
                .filter(shard -> !shard.logs().history().isWhole() || lacksFiles(shard))
                .map(Shard::id)
                .toList();
    }

    /** Returns the shards that are {@linkplain Shard#isHeld held} here. */
    public List<Integer> held() {
        return byId.values().stream()
                .filter(shard -> shard.isHeld() || shard.isAboutToBeHeld())
                .map(Shard::id)
                .toList();
    }

    public void observe(Observer observer) {
        observers.add(observer);
    }

    /** Returns a shard that this node leads, or throws {@code NOT_LEADER}, or {@code UNAVAILABLE} while it is held. */
    public Shard led(int id) {
        Shard shard = ledOrHeld(id);
        if (shard.isHeld()) {
            throw shard.awaitingRecord();
        }
        if (!shard.span().isSettled()) {
            throw shard.span().unsettled();
        }
        return shard;
    }

    /** Does the same as {@link #led}, but also returns a shard that is {@linkplain Shard#isHeld held}. */
    public Shard ledOrHeld(int id) {
        Shard shard = byId.get(id);
        if (shard == null || !shard.replica().isLeader()) {
            throw leading.notLeader(id);
        }
        return shard;
    }

    /** Answers a kind of request for the shards that this node leads. Send it with {@link Leaders#call}. */
    public <R extends Message, Q extends ToShard<R>> void serve(
            Class<Q> type, BiFunction<Shard, Q, CompletableFuture<R>> handler) {
        context.dispatcher().serve(type, (link, request) -> handler.apply(led(request.shard()), request));
    }

    /** Takes a proxy's batches for the next entries of their shards. */
    public void write(Link proxy, List<Batch> batches) {
        long written = writtenPartitions();
        Shard shard = null;
        Proposer.Arrival arrival = null;
        for (Batch batch : batches) {
            try {
                if (shard == null
                        || arrival == null
                        || shard.id() != batch.shard()) { // A proxy sends each shard's together.
                    arrival = null;
                    shard = led(batch.shard());
                    requireSound(shard);
                    arrival = shard.arrivalFrom(proxy);
                }
                takeRoom(shard, batch.changes().length());
                BatchValidator.requireSize(batch);
                if (!shard.span().hasEnded()) {
                    partitionHeap.require(shard, batch, written);
                }
                arrival.add(batch);
            } catch (BraidException refusal) {
                leading.answer(proxy, Ack.refusing(batch, refusal));
            }
        }
    }

    /** Returns the refusal for writes to a shard whose disks are full, or null. */
    public @Nullable BraidException lackOfRoom(Shard shard) {
        List<Integer> full = replicas.fullDisksStalling(shard.id());
        return full.isEmpty()
                ? null
                : new BraidException(
                        ErrorCode.DISK_FULL,
                        "Shard %d has no room for writes: the disk is full on %s %s."
                                .formatted(shard.id(), full.size() == 1 ? "node" : "nodes", Words.ranges(full)),
                        500);
    }

    /** Throws if a shard that this node leads should not take so many bytes of changes just now. */
    public void requireRoom(Shard shard, int bytes) {
        requireSound(shard);
        takeRoom(shard, bytes);
    }

    public DiskSpace diskSpace() {
        return diskSpace;
    }

    public boolean hasRemains(Shard shard) {
        return observers.stream().anyMatch(observer -> observer.hasRemains(shard));
    }

    CompletableFuture<?> fetchNamedFiles(Shard shard) {
        return CompletableFuture.allOf(
                observers.stream().map(observer -> observer.fetchFiles(shard)).toArray(CompletableFuture<?>[]::new));
    }

    public void tell(Consumer<Observer> event) {
        observers.forEach(event);
    }

    void forget(Shard shard) {
        byId.remove(shard.id(), shard);
        tell(observer -> observer.onRemoved(shard));
    }

    /** A full leader of a shard that can do without it is about to hand over, so its writers need not hear of the disk. */
    private void requireSound(Shard shard) {
        if (shard.span().hasEnded()) {
            return; // It only answers.
        }
        BraidException full = lackOfRoom(shard);
        if (full != null) {
            throw full;
        }
        if (replicas.isDiskFull()) {
            throw leading.notLeader(shard.id());
        }
        shard.requireSound();
    }

    private void takeRoom(Shard shard, int bytes) {
        if (shard.span().hasEnded()) {
            return;
        }
        if (!diskSpace.admit(bytes)) {
            throw new BraidException(ErrorCode.OVERLOADED, "The disk of node " + context.self() + " is nearly full.");
        }
        shard.requireRoom();
    }

    private void holdOrRelease() {
        if (all().stream().anyMatch(shard -> shard.isHeld() || shard.lacksRecord())) {
            context.loop().execute(() -> all().forEach(Shard::onCatalogChanged));
        }
    }

    private Shard create(Replica replica, @Nullable Checkpoint checkpoint) {
        Shard shard = new Shard(this, replica, checkpoint);
        byId.put(shard.id(), shard);
        return shard;
    }

    private void listen(Dispatcher dispatcher) {
        dispatcher.on(PeerMessage.class, (link, message) -> {
            replicas.onMessage(link.node(), message);
            leading.clock.onHeard(link.node());
        });
        dispatcher.serve(WhoIsElected.class, (link, who) -> {
            Shard own = get(who.shard());
            return CompletableFuture.completedFuture(
                    new Guess(own == null ? Leaders.UNKNOWN : own.replica().leader()));
        });
        dispatcher.on(OpenWatch.class, this::openWatch);
        dispatcher.on(Raise.class, this::raise);
        dispatcher.on(CutAt.class, this::cutAt);
        serve(
                Close.class,
                (shard, close) -> shard.close(close.stamp()).thenApply(closed -> {
                    shard.span().requireReaching(close.stamp());
                    return new Stamped(closed);
                }));
        serve(
                ReadClosedStamp.class,
                (shard, read) -> CompletableFuture.completedFuture(new Stamped(shard.closedStamp())));
        serve(
                FindEnd.class,
                (shard, find) -> shard.findEnd().thenApply(end -> {
                    shard.span().requireReaching(Stamps.NONE);
                    return new Stamped(end);
                }));
        serve(Fence.class, Fences::place);
        serve(
                UpdateRegisters.class,
                (shard, update) -> shard.update(update.puts()).thenApply(Stamped::new));
        serve(
                ReadRegisters.class,
                (shard, read) -> shard.close(Stamps.NONE)
                        .thenApply(stamp -> new RegistersRead(shard.registers().under(read.prefix()))));
        dispatcher.serve(
                CheckNumber.class,
                (link, check) ->
                        context.leaders().call(new JudgeNumber(check.empty().shard(), check)));
        serve(
                JudgeNumber.class,
                (shard, judge) ->
                        CompletableFuture.completedFuture(shard.sessions().check(judge.check())));
        serve(Count.class, Shards::count);
        serve(NoteDrops.class, DropNotes::note);
        LossJudge.serve(this, context.catalog());
        ShardDates.serve(this);
        writerNames.serve(this);
        ShiftTeller.start(context);
        ClockSurvey.serve(this, context);
        RecoveredSpans.serve(this, context);
    }

    private static CompletableFuture<Counted> count(Shard shard, Count count) {
        shard.span().requireReaching(Math.max(1, count.stamp()));
        TableStamps stamps = shard.startsAt(count.earliestAt(), count.partitions())
                .atLeast(count.stamp())
                .atMost(shard.closedStamp());
        long stamp = stamps.all();
        return count.cuts().length == 0
                ? shard.logs()
                        .countThrough(count.partitions(), stamps)
                        .thenApply(changes -> new Counted(changes, stamp))
                : shard.logs()
                        .countThrough(count.partitions(), stamp, count.cuts())
                        .thenApply(sums -> new Counted(Arrays.stream(sums).sum(), stamp, sums));
    }

    private void raise(Link link, Raise raise) {
        Shard shard = byId.get(raise.shard());
        if (shard != null) {
            shard.raise(raise.stamp());
        }
    }

    private void cutAt(Link link, CutAt request) {
        Shard shard = byId.get(request.shard());
        if (shard != null && shard.replica().members().all().contains(link.node())) {
            shard.watches().cuts.onTold(link.node(), request.bounds());
        }
    }

    private void openWatch(Link link, OpenWatch request) {
        Shard shard = byId.get(request.shard());
        if (shard == null || !shard.watches().canServe()) {
            BraidException reason = shard != null
                    ? shard.watches().refusal()
                    : new BraidException(
                            ErrorCode.UNAVAILABLE,
                            "Node " + context.self() + " has no replica of shard " + request.shard() + ".");
            link.send(new Ended(request.id(), Failure.of(reason)));
            return;
        }
        if (context.catalog().wasRecoveredSince(request.recoveries(), request.shard())) {
            // The recovery may have lost a fence, on which a merger with an old catalog relies.
            String why = "Node " + link.node() + " has not heard that shard " + shard.id() + " was recovered by force.";
            link.send(new Ended(request.id(), Failure.of(new BraidException(ErrorCode.UNAVAILABLE, why))));
            return;
        }
        MergerSubscription watch =
                new MergerSubscription(shard, context.loop(), historyPace, watchVisits, link, request);
        outgoingSubscriptions.open(watch);
        watch.start();
    }
}
