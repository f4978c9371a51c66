package braid.placement;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove;
import braid.catalog.RangeMove.Successor;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.ShardNumbers;
import braid.host.Loop;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Words;
import braid.peer.Leaders;
import braid.replication.ReplicaStatus;
import braid.shard.ShardProtocol.Close;
import braid.shard.Shards;
import braid.shard.move.MoveProtocol.BeginShard;
import braid.shard.move.MoveProtocol.Beginning;
import braid.shard.move.MoveProtocol.BequestSize;
import braid.shard.move.MoveProtocol.EndShard;
import braid.shard.move.MoveProtocol.FoundMove;
import braid.shard.move.MoveProtocol.MeasureBequest;
import braid.shard.move.MoveProtocol.ReadBeginning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: carries out each {@link RangeMove}.
 *
 * <ol>
 *   <li>The catalog records the plan, and the successors are formed, empty, on their nodes.
 *   <li>Once each has a leader, the catalog records the move as decided. Or at a deadline it calls it off.
 *   <li>Each ending shard commits its end. Writers and readers of its slots wait from here.
 *   <li>Each successor commits where its partitions ended, above those stamps.
 *   <li>The catalog's map gets the ends and the successors, and writers and readers go on.
 * </ol>
 *
 * <p>Every step needs only the record and is safe to repeat, so any leader can do it.
 */
public final class RangeMover {
    private static final Logger LOG = LoggerFactory.getLogger(RangeMover.class);
    /** What is written between the measure and the end comes on top, and a message may have 16 MiB. */
    private static final long MOST_INHERITED_BYTES = 4 << 20;

    private static final long SWEEP_MICROS = 250_000;
    private static final long REST_MICROS = 30_000_000;
    private static final long FORMING_MICROS = 6_000_000;

    /** This node needs a new link to each successor, and a move waits for the slowest of them. */
    private static final long FORMING_MICROS_A_SUCCESSOR = 100_000;

    /** After the catalog has gone back, up to twice so many numbers are left out, for lost shards on nodes that it has lost too. */
    private static final int NUMBERS_LEFT_OUT = 256;

    private record CalledOff(int move, String why, long atMicros) {}

    private final Loop loop;
    private final Leaders leaders;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private final Set<Integer> running = new HashSet<>();
    private boolean needsNumbers;
    private @Nullable CalledOff calledOff;

    public RangeMover(Loop loop, Leaders leaders, CatalogCopy catalog, Editor editor, Surveyor surveyor) {
        this.loop = loop;
        this.leaders = leaders;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
    }

    public void start(Shards shards) {
        shards.serve(FoundMove.class, (shard, found) -> editor.edit(draft -> putBack(draft, found.move())));
        catalog.onChange(() -> {
            if (editor.isLeading() && isMoving()) {
                loop.execute(this::runAll);
            }
        });
        editor.whileLeading(SWEEP_MICROS, () -> {
            runAll();
            return completedFuture(null);
        });
        editor.whileLeading(SWEEP_MICROS, this::findUnusedNumbers);
    }

    boolean isMoving() {
        return !catalog.all(RangeMove.UNDER_WAY, "").isEmpty();
    }

    private void runAll() {
        if (editor.isLeading()) {
            catalog.all(RangeMove.UNDER_WAY, "").forEach(this::run);
        }
    }

    /** Returns whether {@link #plan} can take a shard now. */
    public boolean canEnd(int shard) {
        return catalog.shardMap().isOpen(shard)
                && catalog.all(RangeMove.UNDER_WAY, "").stream()
                        .noneMatch(move -> move.ending().contains(shard));
    }

    /** Fails with {@code TOO_LARGE} unless one log entry can carry what each successor would inherit, or as a shard that cannot end does. */
    CompletableFuture<?> requireFit(List<Successor> wanted) {
        List<CompletableFuture<Void>> checks = new ArrayList<>();
        for (Successor next : wanted) {
            List<CompletableFuture<BequestSize>> sizes = new ArrayList<>();
            catalog.shardMap()
                    .now()
                    .forEachIn(
                            next.from(),
                            next.to(),
                            (giver, from, to) -> sizes.add(leaders.call(new MeasureBequest(giver, from, to))));
            checks.add(Futures.all(sizes).thenAccept(parts -> {
                if (parts.stream().mapToLong(BequestSize::bytes).sum() > MOST_INHERITED_BYTES) {
                    throw new BraidException(
                            ErrorCode.TOO_LARGE,
                            "A new shard can take up about 400,000 partitions that have been written, and fewer with many Kafka producers. Ask for more parts.");
                }
            }));
        }
        return Futures.all(checks);
    }

    /** Returns why a move was called off, if it was the last that this node has called off. */
    String whyCalledOff(int move) {
        return calledOff != null && calledOff.move == move ? calledOff.why : "See the log of the catalog's leader.";
    }

    /** Returns whether this node has lately called off a move, so that the next might well fail too. */
    boolean hasFailedLately() {
        return calledOff != null && loop.nowMicros() - calledOff.atMicros < REST_MICROS;
    }

    /**
     * Records a move, which is then carried out or called off by itself. A draft takes one at most.
     *
     * @param ending adjacent shards, in the order of their slots
     * @param wanted shards with the same slots between them, in the order of those
     * @throws BraidException {@code BUSY} if it may work later
     */
    public RangeMove plan(Draft draft, List<Integer> ending, List<Successor> wanted, String reason) {
        return plan(draft, ending, wanted, reason, 0);
    }

    RangeMove plan(Draft draft, List<Integer> ending, List<Successor> wanted, String reason, long ticket) {
        ShardNumbers numbers = ShardNumbers.of(catalog);
        needsNumbers = numbers.history() != catalog.history();
        if (needsNumbers) {
            throw new BraidException(
                    ErrorCode.BUSY,
                    "The catalog was restored or recovered, so every node must first say which shards it has. Start or remove those that are down.");
        }
        if (!catalog.charter().formed()
                || !catalog.all(Schema.TAKEOVER, "").isEmpty()
                || !ending.stream().allMatch(this::canEnd)) {
            throw new BraidException(
                    ErrorCode.BUSY, "The partitions of " + Words.shards(ending) + " cannot move just now.");
        }
        requireSameSlots(
                ending.stream()
                        .map(shard -> requireNonNull(catalog.shardMap().range(shard)))
                        .toList(),
                wanted);
        List<Successor> successors = new ArrayList<>();
        for (Successor each : wanted) {
            requireMembers(each);
            successors.add(new Successor(numbers.next(), each.from(), each.to(), each.nodes()));
            numbers = numbers.above(numbers.next());
        }
        RangeMove move = new RangeMove(
                ending,
                successors,
                reason,
                false,
                catalog.history(),
                catalog.recoveries().size(),
                List.of(),
                ticket);
        record(draft, move);
        return move;
    }

    private static void requireSameSlots(List<ShardRange> ending, List<Successor> wanted) {
        require(!ending.isEmpty() && !wanted.isEmpty(), "A move ends a shard and begins one, or several.");
        require(
                IntStream.range(1, ending.size())
                        .allMatch(i -> ending.get(i).from() == ending.get(i - 1).to()),
                "The shards that a move ends must be adjacent.");
        long reached = ending.get(0).from();
        for (Successor each : wanted) {
            require(each.from() == reached && each.to() > reached, "The successors must have each slot once.");
            reached = each.to();
        }
        require(reached == ending.get(ending.size() - 1).to(), "The successors must have each slot once.");
    }

    private void requireMembers(Successor successor) {
        List<Integer> nodes = successor.nodes();
        require(
                !nodes.isEmpty()
                        && nodes.stream()
                                        .distinct()
                                        .filter(node -> catalog.member(node) != null)
                                        .count()
                                == nodes.size(),
                "A successor needs different nodes of the cluster.");
    }

    private void record(Draft draft, RangeMove move) {
        draft.put(RangeMove.UNDER_WAY, move.id(), move);
        draft.put(
                ShardNumbers.KIND,
                "",
                ShardNumbers.of(catalog).above(move.id() + move.successors().size() - 1));
        move.successors().stream()
                .filter(each -> catalog.holding(each.shard()) == null)
                .forEach(each -> draft.put(Holding.at(each.shard(), each.nodes())));
    }

    /** If the catalog has lost earlier moves too, those come first. Which recoveries came after this one is not known. */
    private void putBack(Draft draft, RangeMove lost) {
        RangeMove known = catalog.get(RangeMove.UNDER_WAY, lost.id());
        if (known == null ? lost.ending().stream().allMatch(this::canEnd) : !known.isDecided()) {
            LOG.warn("Taking up the move of {}, which the catalog had lost", Words.shards(lost.ending()));
            record(draft, lost.decided(0));
        }
    }

    private void run(RangeMove move) {
        if (running.add(move.id())) {
            CompletableFuture<?> step = move.isDecided() ? carryOut(move) : decide(move);
            Futures.whenDone(
                    loop,
                    step,
                    done -> {
                        running.remove(move.id());
                        if (!move.isDecided()) {
                            loop.execute(this::runAll);
                        }
                    },
                    refusal -> {
                        LOG.warn("The move of {} has to wait: {}", Words.shards(move.ending()), refusal.getMessage());
                        loop.schedule(refusal.isRetryable() ? 0 : 10 * SWEEP_MICROS, () -> running.remove(move.id()));
                    });
        }
    }

    /** An ending shard that is down would hold up the others, so it too must answer first. */
    private CompletableFuture<?> decide(RangeMove move) {
        CompletableFuture<String> obstacle = !move.isForming(catalog)
                ? completedFuture("")
                : awaitLeaders(move)
                        .thenCompose(led -> requireFit(move.successors()))
                        .handle((fits, refusal) -> refusal == null
                                ? ""
                                : String.valueOf(Futures.cause(refusal).getMessage()));
        return obstacle.thenCompose(why -> editor.edit(draft -> {
            if (!move.equals(catalog.get(RangeMove.UNDER_WAY, move.id()))) {
                return;
            }
            if (!move.isForming(catalog)
                    || move.recoveries() != catalog.recoveries().size()) {
                callOff(draft, move, "A forced recovery or a restore came in between.");
            } else if (!why.isEmpty()) {
                callOff(draft, move, why);
            } else {
                draft.put(
                        RangeMove.UNDER_WAY,
                        move.id(),
                        move.decided(catalog.recoveries().size()));
            }
        }));
    }

    private CompletableFuture<Void> awaitLeaders(RangeMove move) {
        return Futures.retrying(
                loop,
                FORMING_MICROS + FORMING_MICROS_A_SUCCESSOR * move.successors().size(),
                () -> readBeginnings(move).thenCompose(led -> closeAll(move.ending())));
    }

    /** A catalog that has gone back only forgets the successors. They may have changes, and an ended shard then names them. */
    private void callOff(Draft draft, RangeMove move, String why) {
        LOG.warn("Calling off the move of {}: {}", Words.shards(move.ending()), why);
        calledOff = new CalledOff(move.id(), why, loop.nowMicros());
        List<Integer> successors =
                move.successors().stream().map(Successor::shard).toList();
        draft.remove(RangeMove.UNDER_WAY, move.id());
        successors.forEach(shard -> ShardRetirer.forget(draft, catalog, shard));
        if (move.isForming(catalog)) {
            draft.put(ShardNumbers.KIND, "", ShardNumbers.of(catalog).retiring(successors));
        }
    }

    private CompletableFuture<?> carryOut(RangeMove move) {
        List<Catalog.Recovery> recoveries = catalog.recoveries();
        Map<Integer, Long> terms = new HashMap<>();
        long startedAt = loop.nowMicros();
        return readBeginnings(move)
                .thenCompose(begun -> Futures.all(move.ending().stream()
                        .map(shard -> end(shard, move, begun, terms))
                        .toList()))
                .thenCompose(ended -> Futures.all(move.successors().stream()
                                .map(each -> leaders.call(new BeginShard(each.shard(), move.id(), ended)))
                                .toList())
                        .thenCompose(begun -> editor.edit(draft -> {
                            if (recoveries.equals(catalog.recoveries())
                                    && move.equals(catalog.get(RangeMove.UNDER_WAY, move.id()))) {
                                publish(
                                        draft,
                                        move.done(move.ending().stream()
                                                .map(terms::get)
                                                .toList()),
                                        ended);
                            }
                        })))
                .thenRun(() -> LOG.info(
                        "The move of {} took {} ms",
                        Words.shards(move.ending()),
                        (loop.nowMicros() - startedAt) / 1000));
    }

    private CompletableFuture<ShardRange> end(
            int shard, RangeMove move, List<Beginning> begun, Map<Integer, Long> terms) {
        ShardRange range = catalog.shardMap().range(shard);
        if (range == null) {
            return Futures.refused(ErrorCode.CONFLICT, "The catalog has gone back.");
        }
        long knownEnd = begun.stream()
                .flatMap(each -> each.predecessors().stream())
                .filter(predecessor -> predecessor.shard() == shard)
                .mapToLong(ShardRange::until)
                .min()
                .orElse(Stamps.NONE);
        long atLeast = begun.stream().mapToLong(Beginning::closed).max().orElseThrow();
        return leaders.call(new EndShard(shard, move.id(), knownEnd, atLeast)).thenApply(end -> {
            terms.put(shard, end.leaderTerm());
            return range.endedAt(end.stamp());
        });
    }

    private static void publish(Draft draft, RangeMove move, List<ShardRange> ended) {
        long since = ended.stream().mapToLong(ShardRange::until).max().orElseThrow();
        ended.forEach(range -> draft.put(Schema.RANGE, range.shard(), range));
        for (Successor each : move.successors()) {
            draft.put(
                    Schema.RANGE,
                    each.shard(),
                    new ShardRange(each.shard(), each.from(), each.to(), since, ShardRange.OPEN));
        }
        draft.remove(RangeMove.UNDER_WAY, move.id());
        draft.put(RangeMove.DONE, move.id(), move);
        LOG.info(
                "The partitions of {} go on in {}: {}",
                Words.shards(move.ending()),
                Words.shards(move.successors().stream().map(Successor::shard).toList()),
                move.reason());
    }

    private CompletableFuture<List<Beginning>> readBeginnings(RangeMove move) {
        return Futures.all(move.successors().stream()
                .map(each -> leaders.call(new ReadBeginning(each.shard())))
                .toList());
    }

    /** Fails with {@code MOVED} if any has ended. */
    private CompletableFuture<Void> closeAll(List<Integer> shards) {
        return Futures.all(shards.stream()
                        .map(shard -> leaders.call(new Close(shard, Stamps.NONE)))
                        .toList())
                .thenRun(() -> {});
    }

    /** A catalog that has gone back plans no move until it has all that it had lost, and every node has said which numbers are in use. */
    private CompletableFuture<?> findUnusedNumbers() {
        if (!needsNumbers) {
            return completedFuture(null);
        }
        needsNumbers = false;
        long history = catalog.history();
        return closeAll(catalog.shardMap().now().shards())
                .thenCompose(open -> surveyor.surveyAll())
                .thenCompose(census -> editor.edit(draft -> {
                    ShardNumbers known = ShardNumbers.of(catalog);
                    int highest = census.reports().stream()
                            .flatMap(report -> report.replicas().stream())
                            .mapToInt(ReplicaStatus::shard)
                            .reduce(known.next(), Math::max);
                    if (history == catalog.history()
                            && history != known.history()
                            && catalog.members().stream().allMatch(member -> census.isUp(member.node()))) {
                        draft.put(
                                ShardNumbers.KIND,
                                "",
                                new ShardNumbers(
                                        highest + loop.random().nextInt(NUMBERS_LEFT_OUT, 2 * NUMBERS_LEFT_OUT),
                                        history,
                                        known.retired()));
                    }
                }));
    }
}
