package braid.client;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;

import braid.link.Futures;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.View;
import braid.protocol.GroupProtocol.Advance;
import braid.protocol.GroupProtocol.Checkpoints;
import braid.protocol.GroupProtocol.DeclareGroup;
import braid.protocol.GroupProtocol.DropGroup;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaStart;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.ListGroups;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.GroupProtocol.SetGroupOwner;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.Located;
import braid.wire.Message;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks at groups and manages them. A seek or a drop, and its preview, is refused while the group has workers. */
public final class Groups {
    private final BraidClient client;
    private final Supplier<CompletableFuture<Void>> stillWanted;
    private final boolean forWorkers;
    private final Consumer<Instant> onTrimmedThrough;
    private final Consumer<List<Cursor>> onSkips;

    Groups(BraidClient client) {
        this(client, () -> CompletableFuture.completedFuture(null), false, through -> {}, skips -> {});
    }

    private Groups(
            BraidClient client,
            Supplier<CompletableFuture<Void>> stillWanted,
            boolean forWorkers,
            Consumer<Instant> onTrimmedThrough,
            Consumer<List<Cursor>> onSkips) {
        this.onSkips = onSkips;
        this.client = client;
        this.stillWanted = stillWanted;
        this.forWorkers = forWorkers;
        this.onTrimmedThrough = onTrimmedThrough;
    }

    /** For a frontend, whose own client may have gone on: makes a change only once {@code check} has succeeded. */
    public Groups onlyIf(Supplier<CompletableFuture<Void>> check) {
        return new Groups(client, check, forWorkers, onTrimmedThrough, onSkips);
    }

    /** For a frontend that asks for checkpoints on behalf of workers. Otherwise the group takes it for a reader whose crash it would not see. */
    public Groups forWorkers() {
        return new Groups(client, stillWanted, true, onTrimmedThrough, onSkips);
    }

    /** Tells a listener of {@link GroupSummary#trimmedThrough} before it gives checkpoints, or a peek, that lack such changes. */
    public Groups onTrimmedThrough(Consumer<Instant> listener) {
        return new Groups(client, stillWanted, forWorkers, listener, onSkips);
    }

    /** Tells a listener which changes the group skips, before it gives checkpoints. Pass them to {@link Reader#leaveOut}. */
    public Groups onSkips(Consumer<List<Cursor>> listener) {
        return new Groups(client, stillWanted, forWorkers, onTrimmedThrough, listener);
    }

    /** Sends a request that changes a group, so that no late copy of it can undo a later change. */
    public <R extends Message> CompletableFuture<R> change(String group, Function<GroupTicket, Request<R>> request) {
        return new TicketedRequest<>(
                        () -> client.call(new GetGroupTicket(group))
                                .thenCompose(ticket -> stillWanted.get().thenApply(wanted -> ticket)),
                        ticket -> client.call(request.apply(ticket)))
                .send();
    }

    public CompletableFuture<List<GroupSummary>> list() {
        return listAfter(0);
    }

    /** For a frontend, which must not miss a group that one of so many recoveries has stopped. */
    public CompletableFuture<List<GroupSummary>> listAfter(int recoveries) {
        return listFrom(0, recoveries, new ArrayList<>());
    }

    private CompletableFuture<List<GroupSummary>> listFrom(int shard, int recoveries, List<GroupSummary> found) {
        return client.call(new ListGroups(shard, recoveries)).thenCompose(page -> {
            found.addAll(page.groups());
            return page.nextShard() > 0
                    ? listFrom(page.nextShard(), recoveries, found)
                    : CompletableFuture.completedFuture(found.stream()
                            .sorted(Comparator.comparing(GroupSummary::name))
                            .toList());
        });
    }

    /** Returns who holds each stream, what it waits for, and its lag. */
    public CompletableFuture<GroupStatus> show(String group) {
        return client.call(new ShowGroup(group));
    }

    /**
     * Gives a Kafka group an offset in every partition of a topic, so that it misses and repeats nothing before its first commit.
     * It makes the group if need be. Fails with {@code ALREADY_EXISTS} if the group has had the topic.
     */
    public CompletableFuture<GroupStatus> declare(String group, String topic, Start start) {
        SeekPlanner planner = SeekPlanner.declaring(client, group, topic, start.forAllStreams());
        return planner.plan()
                .thenCompose(plan ->
                        change(group, ticket -> new DeclareGroup(group, KafkaStart.DECLARED, plan.offsets(), ticket)))
                .thenApply(planner::withNotice);
    }

    /** Makes a Kafka group that starts where its consumers' {@code auto.offset.reset} says, wherever it has not committed. */
    public CompletableFuture<GroupStatus> declareClientStart(String group) {
        return change(group, ticket -> new DeclareGroup(group, KafkaStart.CLIENT, List.of(), ticket));
    }

    /** Moves a group as {@link SeekOptions#to} says, and returns the group as it is then. */
    public CompletableFuture<GroupStatus> seek(String group, Start to) {
        return seek(group, SeekOptions.to(to));
    }

    /** Refuses to move some streams across a hand-off if changes of a key would then come out of order. */
    public CompletableFuture<GroupStatus> seek(String group, SeekOptions options) {
        return seek(group, options, false);
    }

    public CompletableFuture<GroupStatus> previewSeek(String group, Start to) {
        return previewSeek(group, SeekOptions.to(to));
    }

    public CompletableFuture<GroupStatus> previewSeek(String group, SeekOptions options) {
        return seek(group, options, true);
    }

    /**
     * Makes a group pass over one change and no other, while its workers run. A repeat changes nothing. A Kafka group must have committed
     * up to the record, and otherwise gets {@code CONFLICT}.
     */
    public CompletableFuture<Skipped> skip(String group, SkipOptions options) {
        return show(group).thenCompose(status -> new Skipper(client, this, status, options).run(false));
    }

    public CompletableFuture<Skipped> previewSkip(String group, SkipOptions options) {
        return show(group).thenCompose(status -> new Skipper(client, this, status, options).run(true));
    }

    /**
     * Lets a group that a restore or a forced recovery has stopped go on from its checkpoints, or one with its own cursors trust its start again. Fails with
     * {@code CURSOR_UNSAFE} if a checkpoint itself was lost, since only a seek can replace that. A lost Kafka offset fails at its fetch.
     */
    public CompletableFuture<GroupStatus> resume(String group) {
        return show(group).thenCompose(status -> {
            boolean hasOwnCursors = status.group().kind() == Kind.OWN_CURSORS;
            if (!status.group().stopped() && !hasOwnCursors) {
                return CompletableFuture.completedFuture(status);
            }
            List<Cursor> checkpoints = status.streams().stream()
                    .filter(stream -> !hasOwnCursors)
                    .flatMap(stream -> Stream.ofNullable(stream.cursor()))
                    .toList();
            long feed = checkpoints.isEmpty() ? 0 : checkpoints.get(0).feedIdentity();
            return change(
                    group,
                    ticket -> new SeekGroup(group, feed, null, List.of(), List.of(), checkpoints, false, ticket));
        });
    }

    /** Gives a group without workers to the tokens of an owner. It takes an admin of the cluster. */
    public CompletableFuture<GroupStatus> setOwner(String group, String owner) {
        return change(group, ticket -> new SetGroupOwner(group, owner, ticket));
    }

    /** Forgets a group, and returns it as it was. */
    public CompletableFuture<GroupStatus> drop(String group) {
        // If an answer is lost, the request is repeated, and finds that the group has gone.
        return previewDrop(group)
                .thenCompose(before -> change(group, ticket -> new DropGroup(group, false, ticket))
                        .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.NOT_FOUND)
                                ? CompletableFuture.completedFuture(before)
                                : CompletableFuture.failedFuture(failure)));
    }

    public CompletableFuture<GroupStatus> previewDrop(String group) {
        return client.call(new DropGroup(group, true, GroupTicket.NONE));
    }

    /** Returns a group's checkpoint on every stream, retired ones too. With a start, makes the group if it is new. */
    public CompletableFuture<List<Cursor>> checkpoints(String group, String feed, @Nullable Start ifNew) {
        return advance(group, feed, Kind.CHECKPOINTS, ifNew, List.of());
    }

    /** Returns one of those, or with {@link View#WHOLE_FEED} the only checkpoint of a group that reads the whole feed. */
    public CompletableFuture<Cursor> checkpoint(String group, String feed, int stream, @Nullable Start ifNew) {
        return advance(group, feed, kindFor(stream), ifNew, List.of())
                .thenCompose(all -> all.stream()
                        .filter(cursor -> cursor.stream() == stream)
                        .findAny()
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> refuseStream(group, feed, stream)));
    }

    private CompletableFuture<Cursor> refuseStream(String group, String feed, int stream) {
        return client.describe(feed)
                .thenCompose(now -> stream >= 0 && stream < now.homes().size()
                        ? Futures.refused(
                                ErrorCode.UNAVAILABLE,
                                "The coordinator of group '" + group + "' has not heard of the last resize yet.")
                        : Futures.refused(
                                ErrorCode.NOT_FOUND,
                                "The group's streams are 0 to " + (now.homes().size() - 1) + "."));
    }

    /**
     * Moves checkpoints forward without being a worker, so with no fencing, and returns them all. Refused for a stream
     * that a worker holds.
     */
    public CompletableFuture<List<Cursor>> commit(String group, String feed, List<Cursor> done) {
        return advance(group, feed, kindFor(done.isEmpty() ? 0 : done.get(0).stream()), null, List.copyOf(done));
    }

    /** Reads what a group would get next, with each key in order, and neither joins nor advances it. */
    public CompletableFuture<Source> peek(String group, boolean untilNow) {
        return showNative(group).thenCompose(status -> {
            status.group().trimmedThrough().ifPresent(onTrimmedThrough);
            List<Cursor> checkpoints = status.streams().stream()
                    .map(stream -> requireNonNull(stream.cursor()))
                    .toList();
            List<Cursor> skips = status.skippedChanges();
            if (status.group().kind() == Kind.WHOLE_FEED) {
                ReadOptions options =
                        ReadOptions.feed(status.group().feeds().get(0)).from(Start.after(checkpoints));
                return client.openReader(untilNow ? options.untilNow() : options)
                        .thenApply(reader -> reader.leaveOut(skips));
            }
            return client.describe(status.group().feeds().get(0)).thenCompose(feed -> {
                // The group may not have heard of the streams that a resize has just made.
                ReadOptions options = ReadOptions.feed(feed.name())
                        .streams(IntStream.range(0, Math.max(feed.homes().size(), checkpoints.size()))
                                .toArray())
                        .from(Start.after(checkpoints).orElse(Start.afterStamp(Stamps.NONE)));
                return client.openReader(untilNow ? options.untilNow() : options)
                        .thenApply(reader -> new Peek(reader.leaveOut(skips), untilNow));
            });
        });
    }

    private CompletableFuture<GroupStatus> showNative(String group) {
        return show(group).thenApply(status -> {
            require(
                    status.group().kind() != Kind.KAFKA,
                    "'%s' is a Kafka group, which has offsets instead of cursors. Use Kafka's tools on it.",
                    group);
            return status;
        });
    }

    private CompletableFuture<GroupStatus> seek(String group, SeekOptions options, boolean preview) {
        return show(group).thenCompose(status -> {
            SeekPlanner planner = new SeekPlanner(client, status.group(), options, preview);
            return planner.plan()
                    .thenCompose(seek -> preview ? client.call(seek) : change(group, seek::with))
                    .thenApply(planner::withNotice);
        });
    }

    /** For a frontend: finds where a new group starts. */
    public CompletableFuture<Located> locate(String group, Start start, Described described) {
        return start.locateForGroup(
                described, client.loop(), client::call, () -> client.call(new GetGroupTicket(group)));
    }

    private static Kind kindFor(int stream) {
        return stream == View.WHOLE_FEED ? Kind.WHOLE_FEED : Kind.CHECKPOINTS;
    }

    private CompletableFuture<List<Cursor>> advance(
            String group, String feed, Kind kind, @Nullable Start ifNew, List<Cursor> done) {
        Start origin = ifNew == null ? null : ifNew.forAllStreams();
        return client.call(new Describe(feed))
                .thenCompose(described -> makingIfNew(
                        start -> {
                            Function<GroupTicket, Request<Checkpoints>> advance = ticket -> new Advance(
                                    group,
                                    described.feed().id(),
                                    kind,
                                    start,
                                    done,
                                    ticket,
                                    forWorkers,
                                    described.recoveries());
                            return start == null && done.isEmpty()
                                    ? client.call(advance.apply(GroupTicket.NONE))
                                    : change(group, advance);
                        },
                        origin == null ? null : () -> locate(group, origin, described)))
                .thenApply(saved -> {
                    saved.trimmedThrough().ifPresent(onTrimmedThrough);
                    onSkips.accept(saved.skips());
                    return saved.cursors();
                });
    }

    /** Fixing a start may ask every shard, so that is done only if the group turns out to be new. */
    public static <T> CompletableFuture<T> makingIfNew(
            Function<@Nullable Located, CompletableFuture<T>> request,
            @Nullable Supplier<CompletableFuture<Located>> start) {
        return request.apply(null)
                .exceptionallyCompose(error -> start != null
                                && Futures.cause(error) instanceof BraidException no
                                && no.code() == ErrorCode.NOT_FOUND
                        ? start.get().thenCompose(request)
                        : CompletableFuture.failedFuture(error));
    }
}
