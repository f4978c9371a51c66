package braid.replication;

import static java.util.Objects.requireNonNull;

import braid.host.Host;
import braid.host.Loop;
import braid.host.Network;
import braid.journal.Journal;
import braid.journal.KeptSegments;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.raft.Budgets;
import braid.raft.Eras;
import braid.raft.HardState;
import braid.raft.Members;
import braid.raft.Raft;
import braid.raft.RaftMessage;
import braid.raft.Tombstone;
import braid.replication.ReplicationProtocol.KnownProcess;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.wire.Message;
import braid.wire.Records;
import braid.wire.Since;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All replicas of one node. Events only change their state. One flush a turn of the loop then sends each peer one
 * message, starts one sync, and applies what has been committed. Used only on the loop.
 */
public final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    /** A commit that takes longer than this gets the help of the spare followers. */
    private static final long HEDGE_MICROS = 4_000;

    private static final int MOST_BUSY_SHARDS = 32;
    private static final int MIN_SEGMENT_BYTES = 16 << 10;

    @Since(9)
    private static final int EXACT_MARK_VERSION = 9;

    /** Hears of a message from a later era, in which a replica's log has no part. The message has no other effect. */
    public interface SupersededListener {
        void onSuperseded(int shard, int node, long term);
    }

    private final Loop loop;
    private final Network network;
    private final StateMachine.Factory factory;
    private final NodeProcesses processes = new NodeProcesses();
    private final Contacts contacts;
    private final GroupCommit commits;
    private final ReplicaEnvironment surroundings;
    private final MissingReplicas absences;
    private final Applier applier;
    private final LogMemory memory;
    private final JournalRoom room;
    private final SpareCheckpoints spareCheckpoints;
    private final Runnable flush = this::flush;
    private final Map<Integer, HostedReplica> byShard = new TreeMap<>();
    /** A copy to go through, since a state machine may add or remove replicas. */
    private List<HostedReplica> all = List.of();

    private SupersededListener superseded = (shard, node, term) -> {};
    private BiPredicate<Integer, Long> mayJoinEra = (shard, term) -> true;
    private Supplier<CompletableFuture<?>> askAround = () -> CompletableFuture.completedFuture(null);
    private IntFunction<CompletableFuture<?>> confirm = shard -> CompletableFuture.completedFuture(null);
    private BooleanSupplier expectsOneMoment = () -> false;
    private CompletableFuture<?> askedSincePause = CompletableFuture.completedFuture(null);
    private long awakeAtMicros = Long.MAX_VALUE;
    private long electionsWon;
    private boolean flushDue;
    private Loop.@Nullable Timer hedge;

    private Replicas(
            Host host, int self, Transport transport, StateMachine.Factory factory, Journal journal, Budgets budgets)
            throws IOException {
        this.loop = host.loop();
        this.network = host.network();
        spareCheckpoints = new SpareCheckpoints(host);
        applier = new Applier(host.calculator(), Math.max(1, budgets.appendBytes() / 4));
        memory = new LogMemory(host);
        this.factory = factory;
        contacts = new Contacts(self, loop.random().nextLong() | 1, transport, new ContactEvents(), processes);
        commits = new GroupCommit(loop, journal, 4 * budgets.appendBytes(), new SyncEvents());
        room = new JournalRoom(commits, self, this::canSave);
        surroundings = new ReplicaEnvironment(
                self,
                loop,
                contacts,
                commits,
                room,
                budgets,
                this::wake,
                () -> electionsWon++,
                shard -> askAround.get().thenCompose(asked -> confirm.apply(shard)),
                () -> expectsOneMoment.getAsBoolean());
        absences = new MissingReplicas(surroundings, this::create);
    }

    /**
     * Replays the journal and starts every stored replica, untrusted. Blocks.
     *
     * @param checkpointBytes about how much log lies between a shard's checkpoints; all buffers are sized from it
     */
    public static Replicas open(
            Host host, int self, Transport transport, StateMachine.Factory factory, int checkpointBytes)
            throws IOException {
        int segmentBytes = Math.max(MIN_SEGMENT_BYTES, 4 * checkpointBytes);
        return open(host, self, transport, factory, segmentBytes, new Budgets(checkpointBytes, checkpointBytes));
    }

    static Replicas open(
            Host host, int self, Transport transport, StateMachine.Factory factory, int segmentBytes, Budgets budgets)
            throws IOException {
        Map<Integer, Replay> stored = new TreeMap<>();
        List<KnownProcess> met = new ArrayList<>();
        Journal journal = Journal.open(host, segmentBytes, (bytes, place) -> {
            Stored record = Records.decode(Stored.class, bytes);
            if (record instanceof Stored.Met more) {
                met.addAll(more.processes());
            } else {
                stored.computeIfAbsent(record.shard(), shard -> new Replay()).add(record, bytes, place);
            }
        });
        Replicas replicas = new Replicas(host, self, transport, factory, journal, budgets);
        replicas.processes.learn(met);
        replicas.processes.onNews(replicas::saveProcesses);
        stored.forEach(replicas::resume);
        if (journal.isWaitingForRoom()) {
            replicas.all.forEach(replica -> replica.touch().onStartedUnsaved());
        }
        if (journal.wasCutBeforeItsMark()) {
            replicas.all.forEach(replica -> replica.touch().onDamaged());
        }
        if (journal.endedInDoubt()) {
            LOG.info(
                    "The journal ends in a write that is torn or damaged. Until its replicas have caught up, they cannot make up for an empty disk.");
            replicas.all.forEach(replica -> replica.touch().onDoubtful());
        }
        journal.describeMarks(replicas::hasOnlyCopy, () -> transport.version() >= EXACT_MARK_VERSION);
        host.loop().every(Raft.TICK_MICROS, replicas::tick);
        return replicas;
    }

    /** Returns whether any replica is from a copy of the folder, and has since neither led nor caught up. */
    public boolean areAnyCopied() {
        return all.stream().anyMatch(replica -> replica.raft().hardState().copied());
    }

    /** Tells the replicas, before any message, that their folder is a copy. Completes once they have saved that. */
    public CompletableFuture<Void> markCopied() {
        all.forEach(replica -> replica.command(raft -> raft.onCopied()));
        CompletableFuture<Void> saved = new CompletableFuture<>();
        commits.whenDurable(() -> saved.complete(null));
        wake();
        return saved;
    }

    /** Keeps a replica that has just started as the only voter from leading alone, since its log may be from before others joined. */
    public void markOutgrown(int shard) {
        command(shard, Raft::onOutgrown);
    }

    /** Keeps a replica that has just started from standing, until {@link #nameWitnesses}. */
    public void awaitWitnesses(int shard) {
        command(shard, Raft::awaitWitnesses);
    }

    /** Has an only voter that has just started wait for these nodes, in place of those that were named before. */
    public void nameWitnesses(int shard, List<Integer> nodes) {
        command(shard, raft -> raft.onWitnesses(nodes));
    }

    /** Sets what replicas wait for before they go on after a long silence. That may {@linkplain #setAside set them aside}. */
    public void askAroundBy(Supplier<CompletableFuture<?>> way) {
        askAround = way;
    }

    /** Sets what a shard's replica waits for besides, unless the silence was only a pause of its process. */
    public void confirmBy(IntFunction<CompletableFuture<?>> way) {
        confirm = way;
    }

    /** While a condition holds, the node stops if it has started from a copy that is newer than all other voters' disks. */
    public void expectOneMomentWhile(BooleanSupplier condition) {
        expectsOneMoment = condition;
    }

    /** Takes a {@link PeerMessage}. */
    public void onMessage(int fromNode, Message message) {
        if (fromNode < 0 || fromNode == surroundings.self() || !(message instanceof PeerMessage raftMessages)) {
            throw new BraidException(ErrorCode.FORBIDDEN, "Only the cluster's other nodes take part in replication.");
        }
        if (hasAskedSincePause()) {
            contacts.get(fromNode).receive(raftMessages);
            wake();
        }
    }

    /** Returns the random number that tells this process from all others of its node. */
    public long incarnation() {
        return contacts.incarnation();
    }

    /** Returns the incarnation of the process that is reachable as a node, or 0. */
    public long reachedAs(int node) {
        return contacts.reached(node);
    }

    /** Returns whether another process is known to have taken this one's place as a node. */
    public boolean isReplaced(int node, long incarnation) {
        return processes.isReplaced(node, incarnation);
    }

    public void onProcessesChanged(Runnable listener) {
        processes.onNews(news -> listener.run());
    }

    /** The connection to a node was reset or has fallen silent. Its shards look for new leaders at once. */
    public void onPeerLost(int node) {
        contacts.lose(node);
    }

    /** A node, maybe this one, is about to stop. Its shards record at once if another voter's process has ended. */
    public void onStopping(int node) {
        all.forEach(replica -> replica.command(raft -> raft.onStopping(node)));
    }

    /** Returns whether some shard has yet to record that a voter has gone or come back, which it cannot without this node. */
    public boolean hasOutdatedRoll() {
        return all.stream().anyMatch(replica -> replica.raft().hasOutdatedRoll());
    }

    /**
     * Starts an empty replica, unless there is one.
     *
     * @param members the catalog's idea of them, which holds until the log says otherwise
     * @param neverLed whether the catalog knows of no leader that the shard has had, so that empty replicas may found it
     */
    public void ensure(int shard, Members members, boolean neverLed) {
        HostedReplica replica = byShard.get(shard);
        if (replica == null) {
            absences.create(shard, HardState.blank(0, neverLed, members));
        } else if (replica.hasOutlivedItsInvitation(members)) {
            startAnew(shard, 0, members);
        } else if (!neverLed) {
            replica.command(raft -> raft.onKnownToHaveBeenLed());
            if (members.isVoter(surroundings.self())) {
                replica.command(raft -> raft.onNamedAsVoter());
            }
        }
    }

    /** Ends this node's replica of a shard, and deletes its data. The shard's members must no longer name this node. */
    public void remove(int shard) {
        HostedReplica replica = byShard.remove(shard);
        absences.cancelCreation(shard);
        if (replica != null) {
            all = List.copyOf(byShard.values());
            absences.bury(shard, replica.remove(), replica::onRemovalSaved);
        }
    }

    /** Says which shards are gone for good. Their last replicas must not rebuild those that were removed first. */
    public void neverRebuild(IntPredicate retired) {
        absences.ignore(retired);
    }

    /** Deletes this node's replica of a shard, and starts an empty one in a term. */
    public void startAnew(int shard, long term, Members members) {
        remove(shard);
        absences.create(shard, HardState.blank(term, false, members));
    }

    /** Deletes this node's replica of an era that the shard has not followed. Unlike {@link #remove}, that leaves no trace of its terms. */
    public void removeOverruled(int shard, long presentTerm, Members members) {
        HostedReplica replica = requireNonNull(byShard.remove(shard));
        all = List.copyOf(byShard.values());
        replica.remove();
        absences.bury(shard, Tombstone.empty(presentTerm, members), replica::onRemovalSaved);
    }

    /** Keeps a replica's data but lets it take no part in its shard, or ends that. It does not outlast a restart. */
    public void setAside(int shard, boolean wanted) {
        HostedReplica replica = byShard.get(shard);
        if (replica != null && replica.raft().isAside() != wanted) {
            LOG.warn("{} the replica of shard {}", wanted ? "Setting aside" : "Taking back", shard);
            replica.command(raft -> raft.setAside(wanted));
        }
    }

    public void onSuperseded(SupersededListener listener) {
        superseded = listener;
    }

    /** Sets whether a shard's replica may follow a recovery with a term that has kept its whole log. If not, it counts as superseded. */
    public void guardEras(BiPredicate<Integer, Long> mayJoin) {
        mayJoinEra = mayJoin;
    }

    public List<ReplicaStatus> statuses() {
        return all.stream().map(HostedReplica::status).toList();
    }

    public List<Integer> shards() {
        return List.copyOf(byShard.keySet());
    }

    /** Returns null if this node has no replica of the shard. */
    public @Nullable ReplicaStatus status(int shard) {
        HostedReplica replica = byShard.get(shard);
        return replica == null ? null : replica.status();
    }

    /** Returns how often a replica of this node has come to lead, since the node started. */
    public long electionsWon() {
        return electionsWon;
    }

    /** Returns the shards whose replicas have been removed from this node. */
    public List<Integer> removedShards() {
        return absences.removedShards();
    }

    /** Returns whether a replica has saved anything since the start or the last {@link #purgeJournal}. */
    public boolean isChangedSincePurge() {
        return commits.isChangedSincePurge();
    }

    /** Starts to erase, from all the journal's files, the entries and checkpoints that have been replaced. */
    public void purgeJournal() {
        commits.purge();
    }

    /** Does the same for the kept segments and the spare checkpoints too, and returns what says whether all that is done. The disk must have room. */
    public BooleanSupplier purgeJournalWhole() {
        BooleanSupplier isPurged = commits.purgeAll();
        return () -> isPurged.getAsBoolean() && !spareCheckpoints.isWriting();
    }

    /** Frees the entries before the checkpoints that no follower needs, so that a new replica cannot be sent them. */
    public void forgetCheckpointedEntries() {
        all.forEach(replica -> replica.raft().keepSpareAtMost(0));
    }

    /** Returns how long the slowest sync since the last call took, or has taken so far. */
    public long takeSlowestSyncMicros() {
        return commits.takeSlowestSyncMicros();
    }

    /** Returns how long the last sync took, or the present one has so far if that is longer. */
    public long recentSyncMicros() {
        return commits.recentSyncMicros();
    }

    public KeptSegments keptSegments() {
        return commits.keptSegments();
    }

    /** Adds a test for a full disk to the journal's own, for the state machines' files. */
    public void watchDisk(FreeSpace space) {
        commits.watchDisk(space);
    }

    /** Returns whether this node's disk is full. It then passes its leaderships on, and tells its peers. */
    public boolean isDiskFull() {
        return commits.isFull();
    }

    public boolean isDiskFull(int node) {
        return node == surroundings.self() ? isDiskFull() : contacts.isDiskFull(node);
    }

    /** Returns whether a sync has gone on for seconds, though there is room for it. */
    public boolean isDiskHung() {
        return commits.isHung();
    }

    /** Returns whether no more entries can be taken, for want of room in the journal or in memory. */
    public boolean isWaitingForRoom() {
        return commits.isWaitingForRoom() || room.isRefusing() || memory.isBackedUp();
    }

    /** Returns the voters whose disks are full, unless the reachable others are a majority. */
    public List<Integer> fullDisksStalling(int shard) {
        HostedReplica replica = byShard.get(shard);
        if (replica == null || replica.members().hasMajority(this::canSave)) {
            return List.of();
        }
        return replica.members().voters().stream()
                .filter(this::isDiskFull)
                .sorted()
                .toList();
    }

    /** Tries for a moment to pass leadership on. It does nothing unless this node leads and that one is a sound voter with room. */
    public void transferLeadership(int shard, int node) {
        if (!isDiskFull(node)) {
            command(shard, raft -> raft.transferLeadership(node));
        }
    }

    /**
     * Moves toward these voters, if this node leads. A new leader may not know of it, so repeat the call until the
     * shard's members are these.
     */
    public void changeMembers(int shard, List<Integer> voters) {
        changeMembers(shard, voters, List.of());
    }

    /** Does the same, but lets some of the voters join only as learners until the next call. */
    public void changeMembers(int shard, List<Integer> voters, List<Integer> notYet) {
        requireVoters(voters);
        command(shard, raft -> raft.changeMembers(voters, notYet));
    }

    /**
     * The operator's override for a shard without a majority. This replica becomes its only voter, commits its whole
     * log, and grows to these voters. Whatever it lacks is lost, and other replicas are {@linkplain #onSuperseded superseded}.
     *
     * @param knownTerm of the latest era that the shard is known to have had, or 0
     */
    public void forceRecover(int shard, List<Integer> voters, long knownTerm) {
        forceRecover(shard, voters, knownTerm, Long.MAX_VALUE);
    }

    /** Does the same without the entries above a stamp, unless they are known to be committed. */
    public void forceRecover(int shard, List<Integer> voters, long knownTerm, long throughStamp) {
        requireVoters(voters);
        HostedReplica replica = byShard.get(shard);
        if (replica == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "Node %d has no replica of shard %d. Recover it from one that has."
                            .formatted(surroundings.self(), shard));
        }
        if (replica.isInstalling()) {
            throw new BraidException(ErrorCode.BUSY, "Shard " + shard + " is being copied to this node. Try again.");
        }
        LOG.warn("Forcing the recovery of shard {} from this node's log: {}", shard, replica.status());
        replica.command(raft -> {
            raft.giveUpAfter(throughStamp);
            raft.forceRecover(voters, knownTerm, loop.wallMicros());
        });
    }

    private static void requireVoters(List<Integer> voters) {
        if (voters.isEmpty() || new TreeSet<>(voters).size() < voters.size()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A shard needs at least one voter, each named once, not " + voters + ".");
        }
    }

    /** A blank replica commits nothing, though its log may be at a point where this node was the only voter. */
    private boolean hasOnlyCopy() {
        for (HostedReplica replica : all) {
            if (replica.isOnlyCopy() && !replica.raft().hardState().blank()) {
                return true;
            }
        }
        return false;
    }

    private List<Stored.Saved> onlyCheckpoints() {
        return all.stream()
                .filter(HostedReplica::isOnlyCopy)
                .flatMap(replica -> Stream.ofNullable(replica.raft().log().checkpoint())
                        .map(checkpoint -> new Stored.Saved(replica.shard(), checkpoint, false)))
                .toList();
    }

    private void saveProcesses(List<KnownProcess> some) {
        commits.write(new Stored.Met(some), new Footprint());
    }

    private boolean canSave(int node) {
        return !isDiskFull(node) && (node == surroundings.self() || contacts.isReachable(node));
    }

    private void command(int shard, Consumer<Raft> command) {
        HostedReplica replica = byShard.get(shard);
        if (replica != null) {
            replica.command(command);
        }
    }

    private void resume(int shard, Replay stored) {
        HardState state = stored.state();
        if (state != null) {
            start(shard, state, stored);
        } else {
            absences.remember(shard, requireNonNull(stored.tombstone(), "The journal lacks a shard's state"));
        }
    }

    private void create(int shard, HardState state) {
        start(shard, state, new Replay());
    }

    private void start(int shard, HardState state, Replay stored) {
        byShard.put(shard, new HostedReplica(shard, surroundings, state, stored, factory));
        all = List.copyOf(byShard.values());
        sizeJournal();
        watchContacts();
        wake();
    }

    private void sizeJournal() {
        commits.expectObsoleteWithin(usualLogBytes() * 3 / 2);
    }

    /**
     * Busy shards take turns in the journal, so each reaches its next checkpoint after about one of every other's. Idle
     * shards count too, since each release copies their checkpoints.
     */
    private long usualLogBytes() {
        long windows = (long) Math.min(all.size(), MOST_BUSY_SHARDS)
                * surroundings.budgets().appendBytes();
        long checkpoints = 0;
        for (HostedReplica replica : all) {
            checkpoints += replica.bytesBetweenCheckpoints();
        }
        return Math.max(windows, checkpoints);
    }

    /** Replicas that were paused together still have their leader, and an only voter needs nobody. Either would commit at once. */
    private boolean hasAskedSincePause() {
        askAroundIfPaused();
        return askedSincePause.isDone();
    }

    private void askAroundIfPaused() {
        long now = loop.nowMicros();
        if (now - Raft.LONG_SILENCE_MICROS > awakeAtMicros && !all.isEmpty()) {
            askedSincePause = askAround.get();
        }
        awakeAtMicros = now;
    }

    private void tick() {
        askAroundIfPaused();
        sizeJournal();
        contacts.tick();
        commits.tick();
        memory.tick(all);
        room.tick(all, usualLogBytes());
        all.forEach(replica -> replica.touch().tick());
        watchContacts();
        wake();
    }

    private void watchContacts() {
        all.forEach(replica -> replica.raft().forEachContact(contacts::need));
        contacts.watchNeeded();
    }

    private void wake() {
        if (!flushDue) {
            flushDue = true;
            loop.execute(flush);
        }
    }

    /** Messages go first, so that followers save an entry while its leader does. */
    private void flush() {
        flushDue = false;
        if (hasAskedSincePause()) {
            all.forEach(HostedReplica::flushLog);
        }
        contacts.flush(isDiskFull(), commits.wasSlowLately());
        commits.flush();
        network.hurry(); // Other nodes need not wait while this one applies.
        applier.applyAll(all);
        all.forEach(HostedReplica::flushMachine);
        boolean hedged = contacts.isHolding() && awaitsCommit();
        if (hedged && hedge == null) {
            hedge = loop.schedule(HEDGE_MICROS, this::onSlowCommit);
        } else if (!hedged && hedge != null) {
            hedge.cancel();
            hedge = null;
        }
    }

    private boolean awaitsCommit() {
        for (HostedReplica replica : all) {
            if (replica.raft().awaitsCommit()) {
                return true;
            }
        }
        return false;
    }

    private void onSlowCommit() {
        hedge = null;
        contacts.hurry();
        wake();
    }

    private final class ContactEvents implements Contact.Listener {
        @Override
        public void onRestarted(int node, long incarnation) {
            commits.whenDurable(() -> contacts.get(node).onRemembered(incarnation));
            all.forEach(replica -> replica.command(raft -> raft.onPeerRestarted(node)));
        }

        @Override
        public void onUnreachable(int node) {
            LOG.warn("Lost touch with node {}", node);
            all.forEach(replica -> replica.command(raft -> raft.onPeerUnreachable(node)));
        }

        @Override
        public void onMessagesLost(int node) {
            all.forEach(replica -> replica.command(raft -> raft.onMessagesLost(node)));
        }

        @Override
        public void onRaftMessage(int node, RaftMessage raftMessage) {
            HostedReplica replica = byShard.get(raftMessage.shard());
            if (raftMessage.body() instanceof RaftMessage.Detour detour) {
                onDetour(node, raftMessage, detour, replica);
            } else if (replica == null) {
                absences.receive(node, raftMessage);
            } else if (replica.raft().isSupersededBy(raftMessage)
                    || (Eras.of(raftMessage.term()) > Eras.of(replica.raft().term())
                            && !mayJoinEra.test(raftMessage.shard(), raftMessage.term()))) {
                if (replica.raft().log().lastIndex() == 0) {
                    startAnew(raftMessage.shard(), raftMessage.term(), replica.members());
                } else {
                    superseded.onSuperseded(raftMessage.shard(), node, raftMessage.term());
                }
            } else {
                if (raftMessage.body() instanceof RaftMessage.Append append
                        && !append.entries().isEmpty()) {
                    commits.onEntriesFrom(node);
                    contacts.get(node).onEntries(loop.nowMicros());
                }
                replica.touch().receive(node, raftMessage);
            }
        }

        /**
         * The node in between has told of the origin's process that it hears. If another is known here, that one may still be taking part.
         */
        private void onDetour(
                int node, RaftMessage around, RaftMessage.Detour detour, @Nullable HostedReplica replica) {
            if (detour.target() != surroundings.self()) {
                if (detour.origin() == node && contacts.isReachable(detour.target())) {
                    contacts.send(detour.target(), around);
                }
            } else if (replica != null
                    && detour.origin() != surroundings.self()
                    && Eras.of(around.term()) == Eras.of(replica.term())
                    && processes.of(detour.origin()).stream()
                                    .filter(each -> !each.isReplaced())
                                    .count()
                            == 1) {
                replica.touch().receive(detour.origin(), around.with((RaftMessage.Body) detour.content()));
            }
        }
    }

    private final class SyncEvents implements GroupCommit.Listener {
        @Override
        public void onSyncStarted() {
            all.forEach(HostedReplica::onSyncStarted);
        }

        @Override
        public void onSynced() {
            all.forEach(HostedReplica::onSynced);
            wake();
        }

        @Override
        public List<Runnable> copiesFor(long segment) {
            List<Runnable> copies = new ArrayList<>();
            all.forEach(replica -> copies.add(() -> replica.copyForward(segment)));
            copies.add(absences::copyForward);
            copies.add(() -> spareCheckpoints.replace(isDiskFull() ? List.of() : onlyCheckpoints()));
            processes.nodes().forEach(node -> copies.add(() -> saveProcesses(processes.of(node))));
            return copies;
        }

        @Override
        public long bytesToCopy() {
            return all.stream()
                    .map(replica -> replica.raft().log())
                    .mapToLong(log -> log.payloadBytesAfter(log.checkpointIndex()))
                    .sum();
        }
    }
}
