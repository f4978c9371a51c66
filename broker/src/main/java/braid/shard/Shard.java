package braid.shard;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.history.Manifest;
import braid.host.HeapShare;
import braid.link.Futures;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErasedKeys;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.model.TraceMark.Point;
import braid.partition.PartitionLogs;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.Batch;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.replication.Replica;
import braid.replication.StateMachine;
import braid.shard.Command.Append;
import braid.shard.Command.Block;
import braid.shard.Command.MoveStart;
import braid.shard.Command.Redate;
import braid.shard.Command.Seal;
import braid.shard.Command.Trim;
import braid.shard.Command.Update;
import braid.shard.ShardProtocol.News;
import braid.shard.ShardProtocol.Raise;
import braid.shard.loss.EraStart;
import braid.shard.loss.LoggedEras;
import braid.shard.loss.RecoveryNote;
import braid.shard.move.ShardSpan;
import braid.shard.session.ProducerStates;
import braid.shard.session.WriterRoom;
import braid.shard.subscription.MergerSubscriptions;
import braid.shard.time.DateNote;
import braid.shard.time.StampClock;
import braid.shard.write.LeaderStopwatch;
import braid.shard.write.Proposer;
import braid.shard.write.WriteSampler;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** This node's replica of one shard: the state that its log builds, and the way to add to that log. */
public final class Shard implements StateMachine {
    /** What an entry counts toward its window beyond its payload, so that empty ones do not pile up either. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** The {@link braid.shard.write.WriteGate} bounds a node's backlog. These bound that of a shard that is stuck, or has many light writers. */
    private static final long LEAST_BACKLOG_BYTES = 4 << 20;

    private static final int BACKLOG_PART_OF_HEAP = 128;

    /** The state in a checkpoint. */
    public record Saved(
            Bytes logs,
            ProducerStates.Saved sessions,
            List<Registers.Register> registers,
            LogMarks.@Nullable Saved marks,
            @Nullable EraStart eraStart,
            List<EraStart> earlierEras) {}

    /** The next entry, whose changes are in the logs and whose other effects are still to come. Changes after the shard's end are void. */
    private record Prepared(@Nullable Command command, Sequencer sequencer, boolean isVoid) {}

    private final Shards shards;
    private final NodeContext context;
    private final Replica replica;
    private final PartitionLogs logs;
    private final WindowBlocks blocks;
    private final ReplicaRoom room;
    private final LeaderStopwatch tenure;
    private final Proposer proposer;
    private final MergerSubscriptions watches;
    private final ShardSpan span;
    private final WriteSampler sampler;
    private ProducerStates sessions = new ProducerStates(ProducerStates.Saved.NONE);
    private Registers registers = new Registers(List.of());
    private LogMarks marks = new LogMarks(null);
    private LoggedEras eras = LoggedEras.NONE;
    private Dates inherited = Dates.NONE;
    private Dates inheritedFrom = Dates.NONE;
    private @Nullable Prepared prepared;
    private long closedStamp = Stamps.NONE;
    private long windowBytes;
    private long checkpointBytes;
    private long checkpointedStamp = Stamps.NONE;
    private long bytesSinceCheckpoint;
    private boolean writtenSinceSeal;
    private long stampToClose = Stamps.NONE;
    private long mostGathered;
    private long ledTerm;
    /** The term in which the observers take this replica for the leader, or 0. */
    private long servedTerm;

    private boolean held;
    private boolean awaitsIntakes;
    private Consumer<Batch> writeCheck = batch -> {};
    /** Counts the times that the state was replaced, which outdates the seals under way. */
    private int generation;

    Shard(Shards shards, Replica replica, @Nullable Checkpoint checkpoint) {
        this.shards = shards;
        this.context = shards.context;
        this.replica = replica;
        this.span = new ShardSpan(replica.shard(), context.catalog());
        this.sampler = new WriteSampler(context);
        this.blocks = new WindowBlocks(replica);
        this.logs = shards.storage.open(replica.shard(), checkpoint == null ? null : load(checkpoint));
        followErasures();
        this.room = new ReplicaRoom(shards, logs);
        this.tenure = new LeaderStopwatch(context.loop(), replica);
        this.proposer = new Proposer(this, shards.leading);
        this.watches = new MergerSubscriptions(this, context);
    }

    public int id() {
        return replica.shard();
    }

    public Replica replica() {
        return replica;
    }

    public LeaderStopwatch tenure() {
        return tenure;
    }

    public PartitionLogs logs() {
        return logs;
    }

    /** Returns the registers as of the last applied entry. */
    public Registers registers() {
        return registers;
    }

    /** Returns the erasures as of the last applied entry. */
    public ErasedKeys erased() {
        return logs.history().eraser().erased();
    }

    public ShardSpan span() {
        return span;
    }

    public WriteSampler sampler() {
        return sampler;
    }

    public LogMarks marks() {
        return marks;
    }

    /** Returns for some partitions' tables up to which stamp a reader leaves changes out that began at the earliest. */
    public TableStamps startsAt(long earliestAt, PartitionSet partitions) {
        TableStamps own = marks.startsAt(earliestAt, partitions);
        return span.hasPassedPredecessors(earliestAt) ? own.atLeast(span.since()) : own;
    }

    /** Returns the stamp of the last applied entry: nothing more can appear at or below it. */
    public long closedStamp() {
        return closedStamp;
    }

    /** Returns about how much log has been applied since the last checkpoint was begun. */
    public long logBytes() {
        return bytesSinceCheckpoint + windowBytes;
    }

    /** Returns the stamp of the last change in the log, applied or not: any of them may have been acknowledged. */
    public long lastLoggedChange() {
        return replica.unapplied().stream()
                .filter(entry -> mayAddChanges(commandOf(entry)))
                .mapToLong(Entry::stamp)
                .max()
                .orElseGet(logs::lastStamp);
    }

    /** Returns the registers under a prefix, followed by the values that entries which are not yet applied would set. */
    public List<Registers.Register> loggedRegisters(String prefix) {
        List<Registers.Register> all = new ArrayList<>(registers.under(prefix));
        for (Entry entry : replica.unapplied()) {
            if (commandOf(entry) instanceof Update update) {
                update.puts().stream()
                        .filter(put -> put.key().startsWith(prefix) && put.value() != null)
                        .forEach(put -> all.add(new Registers.Register(put.key(), entry.stamp(), put.value())));
            }
        }
        return all;
    }

    public static @Nullable Command commandOf(Entry entry) {
        try {
            return entry.payload().length() == 0 ? null : Records.decode(Command.class, entry.payload());
        } catch (MalformedException unknown) {
            // The entry has passed its checksum, so it is as its writer meant it.
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "A shard's log has an entry in a format that no release up to this one writes (%s). A build from between two releases may have made the data folder."
                            .formatted(unknown.getMessage()));
        }
    }

    /** No leader has dropped the repeats from an {@link Append}. */
    private boolean mayAddChanges(@Nullable Command command) {
        return command instanceof Append append
                ? append.batches().stream().anyMatch(batch -> batch.number() > sessions.lastNumberOf(batch.session()))
                : hasChanges(command);
    }

    public static boolean hasChanges(@Nullable Command command) {
        return command instanceof Block || command instanceof Append;
    }

    /** Returns the highest id of a table that has ever had a change here, or 0. */
    public int lastTable() {
        return logs.lastTable();
    }

    /** Returns whether writes or updates have come since the last {@link Seal} or {@link Trim}, which checkpoint. */
    public boolean isWrittenSinceSeal() {
        return writtenSinceSeal;
    }

    /**
     * Returns whether this node's catalog has no record of the shard's start from copies, or of a recovery that the shard has
     * {@linkplain RecoveryNote noted}. It then serves nobody, since the record is what tells clients of the loss.
     */
    public boolean isHeld() {
        return held;
    }

    /** Returns whether a new leader has found that it starts from copies, and has yet to apply the entry that says so. */
    boolean isAboutToBeHeld() {
        return id() != Catalog.SHARD
                && replica.unapplied().stream()
                        .map(Entry::termStart)
                        .anyMatch(start -> start != null
                                && start.restored()
                                && !context.catalog().hasRecorded(id(), start.id()));
    }

    /** Commits an entry as {@link #close} does, also while the shard is held. */
    public CompletableFuture<Long> closeForRecord() {
        return proposer.wantEntry(Stamps.NONE);
    }

    /** Commits a command, and returns its stamp. After {@code NOT_LEADER} it may or may not have been committed. */
    public CompletableFuture<Long> submit(Command command) {
        return submitFrom(Stamps.NONE, command);
    }

    /** Does the same at or above a stamp. */
    public CompletableFuture<Long> submitFrom(long stamp, Command command) {
        if (isHeldFromObservers()) {
            return CompletableFuture.failedFuture(awaitingRecord());
        }
        if (!replica.isLeader()) {
            return CompletableFuture.failedFuture(shards.leading.notLeader(id()));
        }
        if (hasChanges(command) && !span.takesChanges()) {
            return CompletableFuture.failedFuture(span.isSettled() ? span.moved() : span.unsettled());
        }
        BraidException undated = hasChanges(command) ? shards.leading.clock.obstacle(replica) : null;
        return undated == null ? proposer.propose(stamp, command) : CompletableFuture.failedFuture(undated);
    }

    /** Returns the stamp of a command that is submitted now. It follows the clock, also while the shard is idle. */
    public long nextStamp() {
        return proposer.nextStamp();
    }

    /** Sets registers, all or none; {@code CONFLICT} if one is not as expected. */
    public CompletableFuture<Long> update(List<Registers.Put> puts) {
        return update(puts, RegisterRoom.Limit.QUOTA);
    }

    public CompletableFuture<Long> update(List<Registers.Put> puts, RegisterRoom.Limit limit) {
        if (puts.isEmpty() && !held && isSparingEntries()) {
            return confirm();
        }
        return shards.registerHeap.admit(this, puts, limit, () -> submit(new Update(puts, limit)));
    }

    /**
     * Commits a new entry at or above a stamp, and returns its stamp. By then this replica has applied all that was
     * committed before the call, so this is also the way to read the present. On full disks the last entry will do, if
     * it is high enough.
     */
    public CompletableFuture<Long> close(long stamp) {
        if (isHeldFromObservers()) {
            return CompletableFuture.failedFuture(awaitingRecord());
        }
        if (awaitsIntakes && replica.isLeader()) {
            return CompletableFuture.failedFuture(awaitingIntakes());
        }
        return stamp <= replica.lastStamp() && isSparingEntries() ? confirm() : proposer.wantEntry(stamp);
    }

    /** Returns a stamp that no committed change is above. On full disks it is one that needs no entry to be passed, if any is. */
    CompletableFuture<Long> findEnd() {
        return close(Stamps.NONE)
                .thenApply(closed -> isSparingEntries() ? Math.max(closed - 1, logs.lastStamp()) : closed);
    }

    /** Without room for history there is no checkpoint, so every entry stays in the journal. The catalog has no history. */
    private boolean isSparingEntries() {
        return id() != Catalog.SHARD
                && !shards.replicas().fullDisksStalling(id()).isEmpty();
    }

    private CompletableFuture<Long> confirm() {
        return replica.confirmLeadership().thenApply(leads -> {
            if (!leads) {
                throw shards.leading.notLeader(id());
            }
            return closedStamp;
        });
    }

    /** Sees to it that a stamp gets closed, unless an entry that will do so is on its way. */
    void raise(long stamp) {
        if (stamp > stampToClose) {
            stampToClose = stamp;
            askToClose();
        }
    }

    /** Asks the leader for the entry that is still lacking. Repeated, since a request or a leader can be lost. */
    void askToClose() {
        if (stampToClose <= replica.lastStamp()) {
            return;
        }
        if (replica.isLeader()) {
            shards.leading.onAskedToClose(this);
            var unused = close(stampToClose);
        } else if (replica.leader() != Replica.NO_LEADER && replica.leader() != context.self()) {
            context.peers().send(replica.leader(), new Raise(id(), stampToClose));
        }
    }

    /** Closes a stamp that a merger is likely to ask for, unless the next entry has changes anyway. */
    public void closeAhead(long stamp) {
        if (proposer.gatheredBytes() == 0 && replica.isLeader() && stamp > replica.lastStamp() && !isSparingEntries()) {
            var unused = close(stamp);
        }
    }

    /** Says whether writers, and readers of the present, must wait while this leader fetches older writes from intakes. */
    public void awaitIntakes(boolean waiting) {
        awaitsIntakes = waiting;
    }

    /** Sets what throws if a batch that comes to this leader must wait for an intake's older part. */
    public void checkWritesBy(Consumer<Batch> check) {
        writeCheck = check;
    }

    public void checkWrite(Batch batch) {
        writeCheck.accept(batch);
    }

    /** Returns the number of the last part that is saved here of the intake in some shard, or 0. */
    public long lastPartFrom(int intake) {
        return sessions.lastNumberOf(Batch.permanentSession(intake));
    }

    /** Throws if the shard should take no writes for now. That holds for all batches of one message. */
    void requireSound() {
        if (awaitsIntakes) {
            throw awaitingIntakes();
        }
        StampClock clock = shards.leading.clock;
        BraidException undated = clock.obstacle(replica);
        undated = undated != null ? undated : clock.objectionTo(replica.lastStamp(), this);
        if (undated != null) {
            throw undated;
        }
        if (logs.isBackedUp()) {
            throw new BraidException(
                    ErrorCode.OVERLOADED, "Node " + context.self() + " is behind with writing history.");
        }
        long most = Math.max(LEAST_BACKLOG_BYTES, context.host().heapBytes() / BACKLOG_PART_OF_HEAP);
        mostGathered = HeapShare.WRITES_UNDER_WAY.of(context.host(), most) - replica.unappliedBytes();
    }

    /** Throws if it has gathered too much since it was {@linkplain #requireSound found sound}. */
    void requireRoom() {
        if (proposer.gatheredBytes() > mostGathered) {
            throw new BraidException(ErrorCode.OVERLOADED, "Shard " + id() + " is behind with its writes.");
        }
    }

    Proposer.Arrival arrivalFrom(Link proxy) {
        return proposer.arrivalFrom(proxy);
    }

    /** Returns the stamp of the last entry that a saved checkpoint has taken the place of. */
    public long checkpointedStamp() {
        return checkpointedStamp;
    }

    public ReplicaRoom room() {
        return room;
    }

    /** Returns whether this node's heap lets its shards remember more Kafka producers. */
    public boolean hasRoomForProducers() {
        return shards.writerRoom.hasRoomForProducers();
    }

    public WriterRoom writerRoom() {
        return shards.writerRoom;
    }

    public LoggedEras eras() {
        return eras;
    }

    /** Returns what gives this shard's changes their times. */
    @SuppressWarnings("ReferenceEquality") // Each change of the catalog makes a new one.
    public Dates dates() {
        Dates logged = marks.dates();
        if (logged != null) {
            return logged;
        }
        if (inheritedFrom != context.catalog().inheritedDates()) {
            inheritDates();
        }
        return inherited;
    }

    /** Returns whether this node has heard of a shift that the shard has yet to apply. */
    public boolean lacksAShift() {
        return context.catalog().dates().leadMillis() > dates().leadMillis();
    }

    public ProducerStates sessions() {
        return sessions;
    }

    public MergerSubscriptions watches() {
        return watches;
    }

    /** Only changes are costly. Any other command takes effect in one step with its stamp. */
    @Override
    public void prepare(Entry entry) {
        Command logged = commandOf(entry);
        boolean isVoid = span.hasEndedInLog() && hasChanges(logged);
        Command command = isVoid ? null : logged;
        Sequencer sequencer = new Sequencer();
        prepared = new Prepared(command, sequencer, isVoid);
        long lastChange = logs.lastStamp();
        if (command instanceof Block block) {
            advanceTo(entry);
            sequencer.apply(entry.stamp(), block, sessions, logs::append);
        } else if (command instanceof Append append) {
            advanceTo(entry);
            sequencer.apply(entry.stamp(), append.batches(), sessions, logs::append);
        }
        marks.gaps.onChange(lastChange, logs.lastStamp());
    }

    @Override
    public void apply(Entry entry) {
        Command command = requireNonNull(prepared).command;
        Sequencer sequencer = prepared.sequencer;
        BraidException refusal = prepared.isVoid ? span.moved() : null;
        prepared = null;
        if (!hasChanges(command)) {
            advanceTo(entry);
        }

        if (command instanceof Block block) {
            shards.replicas().keptSegments().noteLasting(blocks.add(entry, block));
            if (block.marks() != null) {
                block.marks().apply(registers, entry.stamp(), sequencer.sequencesOf(0));
            }
            sampler.onWritten(block.pieces());
            shards.writeRate.onWritten(News.weightOf(block.pieces()));
            if (watches.size() > 0) {
                context.counters().tracer().mark(Point.APPLIED, id(), entry.stamp());
            }
            if ((replica.isLeader() || watches.size() > 0) && replica.isTrusted()) {
                long tickStart = dates().millisOf(entry.stamp()) * 1000 - context.tickMicros();
                shards.historyRate.onLiveWait(context.beat().micros() - tickStart);
            }
        } else if (command instanceof Update update) {
            refusal = applyUpdate(update);
        } else if (command instanceof Command.Begin begin && !span.hasBegunInLog()) {
            logs.inherit(begin.ends());
            applyPuts(begin.puts());
        } else if (command instanceof Trim trim) {
            logs.trim(trim.through());
            marks.onTrimmed(trim);
        } else if (command instanceof MoveStart move) {
            marks.onStartMoved(entry.stamp(), move);
        } else if (command instanceof Redate redate) {
            marks.onRedated(redate.dates(), logs.lastStamp());
            context.catalog().hearOf(dates().shifts());
            shards.tell(observer -> observer.onRedated(this));
        }
        boolean sealAsked = command instanceof Seal || command instanceof Trim;
        if (command != null) {
            writtenSinceSeal = !sealAsked;
        }
        long roomBytes = ReplicaRoom.bytesBy(command);
        if (sealAsked || windowBytes >= context.config().tuning().windowBytes() || logs.openIndexBytes() >= roomBytes) {
            sessions.limitReceiptsTo(roomBytes);
            seal(entry, command instanceof Seal seal && seal.endFile(), sealAsked);
        }
        proposer.onApplied(entry, sequencer, refusal);
    }

    @Override
    public void onApplied() {
        watches.pump();
    }

    @Override
    public void onStatusChanged() {
        long term = replica.isLeader() ? replica.term() : 0;
        if (term != ledTerm) {
            if (ledTerm != 0) {
                proposer.abandon();
            }
            ledTerm = term;
        }
        tellOfLeadership();
        if (replica.leader() != Replica.NO_LEADER) {
            context.leaders().learn(id(), replica.leader());
        }
        askToClose();
        watches.onStatusChanged();
    }

    @Override
    public CompletableFuture<Void> fetch(Checkpoint checkpoint, int fromNode) {
        watches.refuseAll();
        return shards.fetcher.fetch(this, Records.decode(Saved.class, checkpoint.state()).logs, fromNode);
    }

    @Override
    public CompletableFuture<?> fetchNamedFiles() {
        return shards.fetchNamedFiles(this);
    }

    @Override
    public void restore(Checkpoint checkpoint) {
        generation++;
        watches.refuseAll();
        logs.restore(load(checkpoint));
        followErasures();
        shards.tell(observer -> observer.onRestored(this));
    }

    @Override
    public int termIdAt(long stamp) {
        return marks.epochAt(stamp);
    }

    @Override
    public long coldStartAfter() {
        return marks.coldStartAfter();
    }

    @Override
    public void onRemoved() {
        generation++;
        shards.forget(this);
        proposer.abandon();
        if (servedTerm != 0) {
            shards.tell(observer -> observer.onLeadership(this, false));
        }
        watches.refuseAll();
        logs.delete();
    }

    private void advanceTo(Entry entry) {
        check(entry.stamp() > closedStamp, "A stamp went back", id(), closedStamp, entry.stamp());
        if (entry.termStart() != null) {
            marks.onTermStart(closedStamp, entry.termStart());
            sessions.forgetByCountOnly();
            holdIfUnrecorded();
        }
        eras = eras.after(entry);
        closedStamp = entry.stamp();
        windowBytes += entry.payload().length() + ENTRY_OVERHEAD_BYTES;
    }

    /** Lets a shard that was held serve once the catalog has its record, and holds one whose record it has lost. */
    void onCatalogChanged() {
        holdIfUnrecorded();
        tellOfLeadership();
    }

    public BraidException awaitingRecord() {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Shard %d was restored or recovered, and serves once the catalog has a record of that. For a restore, that takes a leader in every shard: see 'braid cluster status'."
                        .formatted(id()));
    }

    boolean lacksRecord() {
        LogMarks.Restore restore = marks.restore();
        Catalog catalog = context.catalog();
        return id() != Catalog.SHARD
                && ((restore != null && !(catalog.hasRecorded(id(), restore.id()) && catalog.isHistorySaved()))
                        || RecoveryNote.in(registers).holdsUp(id(), catalog));
    }

    private void holdIfUnrecorded() {
        held = lacksRecord();
        if (held) {
            watches.refuseAll();
        }
    }

    /** Observers keep a leadership until its term ends. If the shard is held meanwhile, only new requests are refused. */
    private boolean isHeldFromObservers() {
        return held && (servedTerm == 0 || servedTerm != ledTerm);
    }

    private void tellOfLeadership() {
        long term = isHeldFromObservers() ? 0 : ledTerm;
        if (term != servedTerm) {
            servedTerm = term;
            shards.tell(observer -> observer.onLeadership(this, term != 0));
        }
    }

    private BraidException awaitingIntakes() {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Shard " + id() + " has just started, and first needs the writes that Kafka producers had under way.");
    }

    private @Nullable BraidException applyUpdate(Update update) {
        BraidException refusal = registers.refusalOf(update);
        if (refusal == null) {
            applyPuts(update.puts());
        }
        return refusal;
    }

    private void applyPuts(List<Registers.Put> puts) {
        List<Registers.Register> changed = registers.apply(closedStamp, puts);
        span.onRegisters(changed);
        for (Registers.Register register : changed) {
            if (register.key().startsWith(ErasedKeyNotes.PREFIX)) {
                logs.history().eraser().follow(ErasedKeyNotes.after(erased(), changed, registers));
                break;
            }
        }
        if (changed.size() == 1 && changed.get(0).key().equals(DateNote.KEY)) {
            inheritDates();
        }
        watches.onRegistersChanged();
        shards.tell(observer -> observer.onRegisters(this, changed));
    }

    private void followErasures() {
        logs.history().eraser().follow(ErasedKeyNotes.in(registers, closedStamp));
    }

    private void inheritDates() {
        inheritedFrom = context.catalog().inheritedDates();
        inherited = DateNote.datesIn(registers, inheritedFrom, context.catalog().epoch());
        context.catalog().hearOf(dates().shifts());
    }

    /**
     * Seals the open window. Once it is durable, a checkpoint takes the place of the log up to here, if one was asked
     * for or the log has grown enough to pay for it.
     */
    private void seal(Entry last, boolean endFile, boolean checkpointAsked) {
        bytesSinceCheckpoint += windowBytes;
        windowBytes = 0;
        sessions.limitReceipts();
        CompletableFuture<Manifest> sealed = logs.seal(last.stamp(), blocks, endFile);
        blocks.clear();
        shards.leading.onSealing(last.payload().length(), sealed);
        if (room.isAheadOfDisk()) {
            replica.pauseApplying(sealed);
        }
        if (!checkpointAsked && bytesSinceCheckpoint < bytesBetweenCheckpoints()) {
            return;
        }
        bytesSinceCheckpoint = 0;
        ProducerStates.Saved savedSessions = sessions.toCheckpoint();
        List<Registers.Register> savedRegisters = registers.under("");
        LogMarks.Saved savedMarks = marks.toCheckpoint();
        LoggedEras savedEras = eras;
        long index = last.index(); // The steps below must not keep its payload.
        long stamp = last.stamp();
        Function<Manifest, Saved> toSave = manifest -> new Saved(
                manifest.encode(), savedSessions, savedRegisters, savedMarks, savedEras.last(), savedEras.earlier());
        unlessReplaced(
                sealed,
                manifest -> unlessReplaced(
                        context.host().worker("checkpoint").submit(() -> Encoded.of(toSave.apply(manifest))),
                        encoded -> {
                            registers.moveInto(encoded.largeRegisters);
                            checkpoint(index, stamp, manifest, encoded.state);
                        }));
    }

    /** A checkpoint's state, and the registers whose values are to stay in it. */
    private record Encoded(Bytes state, List<Registers.Register> largeRegisters) {
        static Encoded of(Saved saved) {
            Bytes state = Records.encode(Saved.class, saved);
            return saved.registers.stream().noneMatch(Registers::staysInCheckpoint)
                    ? new Encoded(state, List.of())
                    : new Encoded(
                            state,
                            Records.decode(Saved.class, state).registers.stream()
                                    .filter(Registers::staysInCheckpoint)
                                    .toList());
        }
    }

    /** The log since the checkpoint is in memory. Where the heap is short, it is no longer than a checkpoint. */
    private long bytesBetweenCheckpoints() {
        long share = HeapShare.LOGS_AFTER_CHECKPOINTS.of(context.host())
                / Math.max(1, shards.all().size());
        return Math.min(Replica.LOG_BYTES_PER_CHECKPOINT_BYTE * checkpointBytes, Math.max(checkpointBytes, share));
    }

    private void checkpoint(long index, long stamp, Manifest manifest, Bytes state) {
        checkpointBytes = state.length();
        unlessReplaced(replica.checkpoint(index, state), durable -> {
            checkpointedStamp = stamp;
            logs.onCheckpointed(manifest);
        });
    }

    /** Goes on once a step is done, unless the shard's state has been replaced or removed meanwhile. */
    private <T> void unlessReplaced(CompletableFuture<T> step, Consumer<T> next) {
        int begunIn = generation;
        Futures.whenDone(
                context.loop(),
                step,
                result -> {
                    if (begunIn == generation) {
                        next.accept(result);
                    }
                },
                outdated -> {});
    }

    /** Takes over a checkpoint's state, and returns the part that belongs to the partition logs. */
    private Bytes load(Checkpoint checkpoint) {
        Saved saved = Records.decode(Saved.class, checkpoint.state());
        sessions = new ProducerStates(saved.sessions);
        registers = new Registers(saved.registers);
        span.load(registers);
        marks = new LogMarks(saved.marks);
        inheritDates();
        eras = saved.eraStart == null ? LoggedEras.NONE : new LoggedEras(saved.earlierEras, saved.eraStart);
        held = lacksRecord();
        closedStamp = checkpoint.stamp();
        checkpointedStamp = checkpoint.stamp();
        blocks.clear();
        windowBytes = 0;
        checkpointBytes = checkpoint.state().length();
        bytesSinceCheckpoint = 0;
        writtenSinceSeal = true; // The other replicas may not have checkpointed here.
        return saved.logs;
    }
}
