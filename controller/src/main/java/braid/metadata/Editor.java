package braid.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.catalog.Kind;
import braid.catalog.Schema;
import braid.link.Futures;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.link.RequestBoundary;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.GetTicket;
import braid.protocol.AdminProtocol.Ticket;
import braid.shard.LogMarks;
import braid.shard.RegisterRoom;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the catalog, on its leader, one change at a time.
 *
 * <p>A change reads this node's copy and is proposed in the same turn of the loop, and the next waits until it has been
 * applied. A leader has applied all of earlier terms, so a change that commits follows exactly the state that it saw.
 * A leader that begins to hand over refuses a change that is in its log already. If the handover fails, that change commits
 * in the same term, so the next waits for it too.
 */
public final class Editor {
    private static final int MAX_WAITING = 4096;

    private record Restatement(long stamp, Consumer<Draft> change) {}

    private final class TicketRound {
        int askers;

        final CompletableFuture<Long> first = inTurn(urgent, shard -> {
            nextTickets = null;
            return shard.close(shard.replica().lastStamp() + askers).thenApply(last -> last - askers + 1);
        });
    }

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final RequestOrdering orders;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
    /** These have every other turn, so that no flood of other changes keeps out what would end it. */
    private final ArrayDeque<Runnable> urgent = new ArrayDeque<>();

    private final List<Supplier<CompletableFuture<?>>> leadingJobs = new ArrayList<>();
    private final List<Consumer<Draft>> lossJobs = new ArrayList<>();
    private @Nullable Restatement restatement;
    private @Nullable TicketRound nextTickets;

    /** The registers that the copy last took in whole, and how far they had come when it last took in any. */
    private @Nullable Registers copied;

    private Edition copiedEdition = Edition.NONE;
    private boolean busy;
    private boolean lastWasUrgent;

    /** Whether the last change was proposed and is not known to be applied or lost. */
    private boolean lastInDoubt;

    public Editor(NodeContext context, Shards shards, CatalogCopy catalog) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.orders = new RequestOrdering(
                catalog, () -> shards.led(Catalog.SHARD).replica().lastStamp());
        serve(GetTicket.class, get -> ticket().thenApply(Ticket::new));
        whileLeading(RequestOrdering.LOOK_MICROS, () -> {
            orders.look();
            return completedFuture(null);
        });
        shards.observe(new Shards.Observer() {
            @Override
            public void onLeadership(Shard shard, boolean leading) {
                copyFrom(shard);
                if (leading && shard.id() == Catalog.SHARD) {
                    restatement = null;
                    orders.forgetAges();
                    leadingJobs.forEach(Editor.this::attempt);
                }
            }

            @Override
            public void onRegisters(Shard shard, List<Registers.Register> changed) {
                copyChanged(shard, changed);
            }

            @Override
            public void onRestored(Shard shard) {
                copyFrom(shard);
            }
        });
    }

    /** Answers a client's request on the catalog's leader, whichever node it is sent to. It must be safe to repeat. */
    public <R extends Message, Q extends Request<R>> void serve(
            Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        context.dispatcher().serve(type, (link, request) -> {
            if (link.node() == LinkProtocol.CLIENT) {
                return forward(request, catalog.replicasOf(Catalog.SHARD).size());
            }
            shards.led(Catalog.SHARD);
            return handler.apply(request);
        });
    }

    /**
     * Makes a change, which reads the catalog, fills in the draft, and may throw a {@link BraidException}. Completes
     * with its result once this node's copy has it. After {@code NOT_LEADER} it may or may not have been made.
     */
    public <R> CompletableFuture<R> decide(Function<Draft, R> change) {
        return inTurn(shard -> commit(shard, change));
    }

    /** Does the same as {@link #decide} for a change with no result. */
    public CompletableFuture<Done> edit(Consumer<Draft> change) {
        return decide(draft -> {
            change.accept(draft);
            return new Done();
        });
    }

    /** Makes an operator's change, unless one with a later ticket has been made about the same subject. */
    public CompletableFuture<Done> order(String subject, long ticket, Consumer<Draft> change) {
        return order(waiting, subject, ticket, change);
    }

    /** Does the same ahead of other changes, for one that only the cluster's admins can ask for. */
    public CompletableFuture<Done> orderUrgently(String subject, long ticket, Consumer<Draft> change) {
        return order(urgent, subject, ticket, change);
    }

    private CompletableFuture<Done> order(Queue<Runnable> queue, String subject, long ticket, Consumer<Draft> change) {
        return inTurn(
                queue,
                shard -> commit(shard, draft -> {
                    change.accept(draft);
                    orders.confirm(draft, subject, ticket);
                    return new Done();
                }));
    }

    /** Returns whether a record is newer than the copy by which a node made its request, which may then be a late one. */
    public boolean hasChangedSince(Edition seen, Kind<?> kind, Object name) {
        String key = kind.key(name);
        return catalog.factsAfter(seen).stream().anyMatch(fact -> fact.key().equals(key));
    }

    public RequestOrdering orders() {
        return orders;
    }

    /** Returns whether this node leads the catalog, and hears from a majority of it. */
    public boolean isLeading() {
        Shard shard = shards.get(Catalog.SHARD);
        return shard != null && shard.replica().isLeader() && shard.replica().isInTouch();
    }

    /** Completes once the leader's copy is known to be the present one. It waits for no change but the note of a restore. */
    public CompletableFuture<Long> confirm(Shard own) {
        return unnotedRestoreOf(own) == null ? own.close(Stamps.NONE) : inTurn(shard -> shard.close(Stamps.NONE));
    }

    /**
     * Makes the change that puts this node's copy in place of its log's facts, above a stamp. It precedes all others of this
     * leadership, since the note of a restore would put the log's facts in place of the copy.
     */
    public CompletableFuture<?> restate(long stamp, Consumer<Draft> change) {
        restatement = new Restatement(stamp, change);
        return inTurn(CompletableFuture::completedFuture);
    }

    /** Adds to each change with which the catalog goes on after a restore, or a recovery that may have lost some. */
    public void onLoss(Consumer<Draft> job) {
        lossJobs.add(job);
    }

    /** Runs a job each time this node comes to lead. */
    public void onLeading(Supplier<CompletableFuture<?>> job) {
        leadingJobs.add(job);
    }

    /** Runs a job for which nobody waits, and which will be tried again if it is refused. */
    public void attempt(Supplier<CompletableFuture<?>> job) {
        Futures.whenDone(context.loop(), job.get(), done -> {}, refusal -> {});
    }

    /** Runs a job again and again while this node leads, with a pause after each run. A refusal waits for the next. */
    public void whileLeading(long pauseMicros, Supplier<CompletableFuture<?>> job) {
        Runnable again = () -> context.loop().scheduleOnGrid(pauseMicros, () -> whileLeading(pauseMicros, job));
        if (isLeading()) {
            Futures.whenDone(context.loop(), job.get(), done -> again.run(), refusal -> again.run());
        } else {
            again.run();
        }
    }

    /** Any client may ask for tickets, so all who wait share a turn. Each gets its own of the stamps that the turn's entry passes. */
    public CompletableFuture<Long> ticket() {
        TicketRound round = nextTickets;
        if (round == null || round.first.isDone()) {
            round = new TicketRound();
            nextTickets = round;
        }
        int place = round.askers++;
        return round.first.thenApply(first -> first + place);
    }

    private <R> CompletableFuture<R> inTurn(Function<Shard, CompletableFuture<R>> step) {
        return inTurn(waiting, step);
    }

    private <R> CompletableFuture<R> inTurn(Queue<Runnable> queue, Function<Shard, CompletableFuture<R>> step) {
        if (queue.size() >= MAX_WAITING) {
            return Futures.refused(ErrorCode.OVERLOADED, "The catalog has " + MAX_WAITING + " changes waiting.");
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        queue.add(() -> Futures.whenDone(
                context.loop(),
                completedFuture(Catalog.SHARD)
                        .thenApply(shards::led)
                        .thenCompose(this::awaitLastChange)
                        .thenCompose(this::settlePast)
                        .thenCompose(step),
                value -> {
                    context.loop().execute(this::runNext);
                    result.complete(value);
                },
                refusal -> {
                    context.loop().execute(this::runNext);
                    result.completeExceptionally(refusal);
                }));
        if (!busy) {
            busy = true;
            context.loop().execute(this::runNext);
        }
        return result;
    }

    private CompletableFuture<Shard> awaitLastChange(Shard shard) {
        return !lastInDoubt
                ? completedFuture(shard)
                : shard.close(Stamps.NONE)
                        .thenApplyAsync(
                                closed -> {
                                    lastInDoubt = false;
                                    return shards.led(Catalog.SHARD);
                                },
                                context.loop());
    }

    /** A catalog that has started from copies puts in doubt what it may have lost, before it decides or confirms anything. */
    private CompletableFuture<Shard> settlePast(Shard shard) {
        Restatement due = restatement;
        if (due == null) {
            return unnotedRestoreOf(shard) == null
                    ? completedFuture(shard)
                    : commit(shard, draft -> noteRestore(draft, shard));
        }
        return shard.close(due.stamp)
                .thenComposeAsync(
                        closed -> commit(shard, draft -> {
                            if (!due.equals(restatement)) {
                                throw noLeader(catalog);
                            }
                            due.change.accept(draft);
                            return noteRestore(draft, shard);
                        }),
                        context.loop())
                .thenApply(restated -> {
                    restatement = null;
                    return shard;
                });
    }

    private Shard noteRestore(Draft draft, Shard shard) {
        Schema.Noted due = unnotedRestoreOf(shard);
        if (due != null) {
            draft.noteLoss();
            draft.put(Schema.BRANCH, "", catalog.branch().next());
            draft.put(Schema.NOTED, "", due);
            draft.put(Schema.DOUBT, "", new Schema.Doubt(catalog.recoveries().size()));
        }
        return shard;
    }

    private Schema.@Nullable Noted unnotedRestoreOf(Shard shard) {
        LogMarks.Restore restore = shard.marks().restore();
        Schema.Noted due = restore == null ? null : new Schema.Noted(restore.id());
        return Objects.equals(due, catalog.get(Schema.NOTED, "")) ? null : due;
    }

    private void runNext() {
        lastWasUrgent = !urgent.isEmpty() && (waiting.isEmpty() || !lastWasUrgent);
        Runnable next = (lastWasUrgent ? urgent : waiting).poll();
        busy = next != null;
        if (next != null) {
            next.run();
        }
    }

    /** Even an answer that changes nothing waits for an entry, or a deposed leader could give it from old facts. */
    private <R> CompletableFuture<R> commit(Shard shard, Function<Draft, R> change) {
        Draft draft = new Draft();
        try {
            R result = change.apply(draft);
            if (draft.followsLoss()) {
                lossJobs.forEach(job -> job.accept(draft));
            }
            MarginChangeNotes.addTo(draft, catalog, context.clock().millis());
            if (draft.neededVersion() > shard.registers().version() && catalog.cluster() != 0) {
                throw new BraidException(
                        ErrorCode.UNSUPPORTED_VERSION,
                        "This change needs cluster version " + draft.neededVersion()
                                + ". See 'braid cluster upgrade'.");
            }
            if (draft.puts().isEmpty()) {
                return shard.close(Stamps.NONE).thenApply(stamp -> result);
            }
            lastInDoubt = true;
            return shard.update(draft.puts(), RegisterRoom.Limit.CATALOG).thenApply(stamp -> {
                lastInDoubt = false;
                return result;
            });
        } catch (RuntimeException failure) {
            BraidException refusal = RequestBoundary.refusalFor(context.loop(), failure);
            return shard.close(Stamps.NONE).thenCompose(stamp -> CompletableFuture.failedFuture(refusal));
        }
    }

    /** Tries each replica at most once. Waiting for an election is left to the client. */
    private <R extends Message> CompletableFuture<R> forward(Request<R> request, int tries) {
        int node = context.leaders().of(Catalog.SHARD);
        if (node == Leaders.UNKNOWN || tries == 0) {
            return CompletableFuture.failedFuture(noLeader(catalog));
        }
        return context.peers().call(node, request).exceptionallyCompose(error -> {
            if (Futures.isRefusal(error, ErrorCode.NOT_LEADER)) {
                context.leaders().refusedBy(Catalog.SHARD, node);
                return forward(request, tries - 1);
            }
            return CompletableFuture.failedFuture(error);
        });
    }

    public static BraidException noLeader(Catalog catalog) {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                catalog.cluster() == 0
                        ? "This node is in no cluster yet. A new one needs 'braid cluster init'. See 'braid cluster status'."
                        : "The catalog, on nodes %s, has no leader within reach. See 'braid cluster status'."
                                .formatted(catalog.replicasOf(Catalog.SHARD)));
    }

    private void copyFrom(Shard shard) {
        if (shard.id() == Catalog.SHARD) {
            List<Fact> all = factsIn(shard);
            copied = shard.registers();
            copiedEdition = Edition.of(all);
            catalog.absorb(all);
        }
    }

    /** A copy that has all earlier entries of the same history needs only the facts of this one. */
    private void copyChanged(Shard shard, List<Registers.Register> changed) {
        if (shard.id() != Catalog.SHARD) {
            return;
        }
        if (!shard.registers().equals(copied)
                || !copiedEdition.sharesHistoryWith(catalog.edition())
                || copiedEdition.isAfter(catalog.edition())
                || changed.stream().anyMatch(Editor::needsWholeCopy)) {
            copyFrom(shard);
            return;
        }
        copiedEdition = new Edition(
                copiedEdition.epoch(),
                copiedEdition.branch(),
                changed.stream()
                        .filter(register -> register.value() != null)
                        .mapToLong(Registers.Register::stamp)
                        .reduce(copiedEdition.version(), Math::max));
        catalog.absorb(factsOf(changed));
    }

    private static boolean needsWholeCopy(Registers.Register changed) {
        return Stream.of(Schema.CHARTER, Schema.BRANCH, Schema.PURGED)
                .anyMatch(kind -> changed.key().startsWith(kind.prefix()));
    }

    public static List<Fact> factsIn(Shard own) {
        return factsOf(own.registers().under(""));
    }

    private static List<Fact> factsOf(List<Registers.Register> registers) {
        return registers.stream()
                .filter(register -> register.value() != null)
                .map(register -> new Fact(register.key(), register.stamp(), requireNonNull(register.value())))
                .toList();
    }
}
