package braid.group;

import braid.group.CoordinatorProtocol.Forward;
import braid.group.CoordinatorProtocol.ListInShard;
import braid.group.CoordinatorProtocol.PeekGroups;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.Link;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.Advance;
import braid.protocol.GroupProtocol.DeclareGroup;
import braid.protocol.GroupProtocol.DropGroup;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupList;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.KeepKafkaGroup;
import braid.protocol.GroupProtocol.ListGroups;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.GroupProtocol.SetGroupOwner;
import braid.protocol.GroupProtocol.ShowGroup;
import braid.protocol.GroupProtocol.SkipChange;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.ToGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.shard.DropSweeper;
import braid.shard.Shards;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes clients' requests about groups, on any node, and passes each to its group's coordinator. */
public final class GroupRouter {
    /** A page of the list ends with the shard that takes it past this. One shard's groups, and this, fit in a frame. */
    private static final int PAGE_BYTES = 2 << 20;

    private static final int SHARDS_A_PAGE = 16;
    private static final long LEADER_PATIENCE_MICROS = 2_000_000;

    private final NodeContext context;
    private final StatusBudget measurings;
    private final Function<Link, @Nullable Token> tokens;

    private GroupRouter(NodeContext context, Function<Link, @Nullable Token> tokens) {
        this.tokens = tokens;
        this.context = context;
        this.measurings = new StatusBudget(context.loop(), context.host());
    }

    /** Starts; {@code tokens} gives the caller of each request, as {@link Forward} has it. */
    public static void start(NodeContext context, Shards shards, Function<Link, @Nullable Token> tokens) {
        Coordinators coordinators = new Coordinators(context, shards);
        coordinators.start();
        new Requests(context, shards, coordinators).start();
        DropSweeper.start(context, shards, new OrphanSweeper(context.catalog(), shards, coordinators)::sweep);
        GroupRouter groups = new GroupRouter(context, tokens);
        groups.pass(GetGroupTicket.class);
        groups.pass(Join.class);
        groups.pass(Sync.class);
        groups.pass(Advance.class);
        groups.pass(ReadKafkaGroup.class);
        groups.pass(WriteKafkaGroup.class);
        groups.pass(KeepKafkaGroup.class);
        groups.passAndMeasure(ShowGroup.class);
        groups.passAndMeasure(SeekGroup.class);
        groups.passAndMeasure(SkipChange.class);
        groups.passAndMeasure(DeclareGroup.class);
        groups.passAndMeasure(DropGroup.class);
        groups.passAndMeasure(SetGroupOwner.class);
        context.dispatcher().serve(ListGroups.class, (link, list) -> groups.list(list));
    }

    /** Returns the shard that keeps a group. */
    public static int shardOf(String group, int shards) {
        return Math.floorMod(Bytes.utf8(group).checksum(), shards);
    }

    private <R extends Message, Q extends Request<R> & ToGroup> void pass(Class<Q> type) {
        context.dispatcher().serve(type, (link, request) -> this.<R, Q>forward(link, request));
    }

    private <Q extends Request<GroupStatus> & ToGroup> void passAndMeasure(Class<Q> type) {
        context.dispatcher().serve(type, (link, request) -> {
            context.leaders().requireRoom();
            LagMeter meter = new LagMeter(context); // Its time runs from now, as the client's does.
            return measurings.run(
                    link.isFloodingWith(request),
                    () -> this.<GroupStatus, Q>forward(link, request),
                    status -> Statuses.measured(status, meter, context.catalog()));
        });
    }

    @SuppressWarnings("unchecked") // A request's type says what answers it.
    private <R extends Message, Q extends Request<R> & ToGroup> CompletableFuture<R> forward(Link link, Q request) {
        Edits.checkName("group", request.group());
        return (CompletableFuture<R>) context.leaders()
                .call(new Forward(shardOf(request.group(), shards()), tokens.apply(link), request, false));
    }

    private CompletableFuture<GroupList> list(ListGroups request) {
        context.leaders().requireRoom();
        int first = Math.max(0, Math.min(request.firstShard(), shards()));
        return Futures.all(IntStream.range(first, Math.min(first + SHARDS_A_PAGE, shards()))
                        .mapToObj(shard -> listIn(shard, request.recoveries()))
                        .toList())
                .thenApply(lists -> {
                    List<GroupSummary> groups = new ArrayList<>();
                    int taken = 0;
                    for (long bytes = 0; taken < lists.size() && bytes < PAGE_BYTES; taken++) {
                        bytes += Records.encode(GroupList.class, lists.get(taken))
                                .length();
                        groups.addAll(lists.get(taken).groups());
                    }
                    return new GroupList(groups, first + taken < shards() ? first + taken : 0);
                });
    }

    /** Kafka's fetches wait for a list that names recoveries, so a survivor then stands in for a silent leader. */
    private CompletableFuture<GroupList> listIn(int shard, int recoveries) {
        CompletableFuture<GroupList> list =
                context.leaders().call(new ListInShard(shard, recoveries)).copy();
        if (recoveries == 0) {
            return list;
        }
        Loop.Timer patience = context.loop().schedule(LEADER_PATIENCE_MICROS, () -> {
            for (int node : context.catalog().replicasOf(shard)) {
                Futures.whenDone(
                        context.loop(),
                        context.peers().call(node, new PeekGroups(shard, recoveries)),
                        list::complete,
                        silent -> {});
            }
        });
        return list.whenComplete((groups, failure) -> patience.cancel());
    }

    private int shards() {
        if (context.catalog().foundingShards() == 0) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster has not formed yet.");
        }
        return context.catalog().foundingShards();
    }
}
