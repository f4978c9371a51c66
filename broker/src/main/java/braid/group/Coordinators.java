package braid.group;

import braid.catalog.ByFeed;
import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.group.CoordinatorProtocol.RequireRoomForStreams;
import braid.link.LinkProtocol.Done;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.peer.NodeContext;
import braid.peer.Ticker;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.shard.loss.LossJudge;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinators on this node: one for each group that has workers or a request, in the shards that it leads. */
final class Coordinators implements Shards.Observer {
    /** About what a stream takes in a stored group. */
    private static final int SEAT_BYTES = 24;

    private static final int NO_FEED = 0;

    /** What a {@link StopRule} takes from the catalog, besides the group's feeds. */
    private record Past(long history, List<Recovery> recoveries, ShardMap shards) {}

    private final NodeContext context;
    private final Shards shards;
    private final Map<String, Coordinator> byGroup = new TreeMap<>();
    private final TicketIssuer passes = new TicketIssuer();
    private final Set<Shard> led = new HashSet<>();
    private final PacedTasks chores;
    private final GroupRoom room;
    private final FeedEnds ends;
    private final LossJudge judge;
    private final DecodedGroups decoded;
    private final Ticker<Coordinator> ticker;
    private final ByFeed<Coordinator> byFeed = new ByFeed<>();
    private @Nullable Past past;

    Coordinators(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        this.ticker = new Ticker<>(context.loop(), Sessions.TICK_MILLIS * 1000L, this::tick);
        this.chores = new PacedTasks(context.loop());
        this.ends = new FeedEnds(context.loop(), locate -> context.peers().call(context.self(), locate));
        this.judge = new LossJudge(context.catalog(), context.leaders());
        this.room = new GroupRoom(context, shards);
        this.decoded = new DecodedGroups(context.host());
    }

    void start() {
        shards.observe(room);
        context.dispatcher().serve(RequireRoomForStreams.class, (link, resize) -> {
            ResizeForecast.requireRoom(resize, shards);
            return CompletableFuture.completedFuture(new Done());
        });
        shards.observe(this);
        Catalog catalog = context.catalog();
        catalog.onFeedChange(feed -> {
            tellOfCatalog(byFeed.of(feed));
            if (!catalog.recoveries().isEmpty()) {
                tellOfCatalog(byFeed.of(NO_FEED)); // A loss may stop a Kafka group for any of its topics.
            }
        });
        catalog.onChange(() -> {
            Past now = new Past(catalog.history(), catalog.recoveries(), catalog.shardMap());
            if (!now.equals(past)) {
                past = now;
                tellOfCatalog(List.copyOf(byGroup.values()));
            }
        });
    }

    private void tellOfCatalog(List<Coordinator> concerned) {
        concerned.forEach(each -> addChore(each, "share", Coordinator::onCatalogChanged));
        chores.begin();
    }

    @Override
    public void onLeadership(Shard shard, boolean leading) {
        for (Coordinator coordinator : List.copyOf(byGroup.values())) {
            if (coordinator.shard.id() == shard.id()) {
                forget(coordinator);
                coordinator.stop();
            }
        }
        if (leading) {
            // Workers that died with the last coordinator must time out, though nobody asks.
            led.add(shard);
            for (Register register : GroupRegister.allIn(shard)) {
                String name = GroupRegister.nameOf(register);
                chores.add(name, "start", GroupRegister.sizeOf(register), () -> startIfNeeded(shard, name));
            }
            chores.begin();
        } else {
            led.remove(shard);
        }
    }

    /** Returns the coordinator of a group in a shard that this node leads, starting it if need be. */
    Coordinator of(Shard shard, String group) {
        Coordinator coordinator = byGroup.get(group);
        if (coordinator == null) {
            coordinator = new Coordinator(context, shard, group, passes, room, decoded, ends, judge, this::fileByFeed);
            byGroup.put(group, coordinator);
            ticker.add(coordinator);
            fileByFeed(coordinator);
        }
        return coordinator;
    }

    private void fileByFeed(Coordinator coordinator) {
        if (coordinator.equals(byGroup.get(coordinator.name))) {
            byFeed.put(coordinator, coordinator.register.feed());
        }
    }

    private void forget(Coordinator coordinator) {
        byGroup.remove(coordinator.name);
        ticker.remove(coordinator);
        byFeed.remove(coordinator);
    }

    private void startIfNeeded(Shard shard, String group) {
        if (led.contains(shard) && !byGroup.containsKey(group) && isNeedless(of(shard, group))) {
            forget(of(shard, group));
        }
    }

    /** The chore is for whichever coordinator the group has by then, if any. */
    private void addChore(Coordinator coordinator, String purpose, Consumer<Coordinator> task) {
        String name = coordinator.name;
        // After a resize, a group is as much work as it is about to become.
        Feed feed = context.catalog().feed(coordinator.register.feed());
        chores.add(
                name,
                purpose,
                Math.max(
                        coordinator.register.size(),
                        feed == null ? 0 : feed.homes().size() * SEAT_BYTES),
                () -> Optional.ofNullable(byGroup.get(name)).ifPresent(task));
    }

    private static boolean isNeedless(Coordinator coordinator) {
        return coordinator.isIdle() && !KafkaWatch.hasMembers(coordinator.register.outline());
    }

    /** Returns whether the coordinator is still needed. */
    private boolean tick(Coordinator coordinator) {
        if (isNeedless(coordinator)) {
            forget(coordinator);
            return false;
        }
        if (coordinator.tick()) {
            addChore(coordinator, "write", Coordinator::writeIfChanged);
            chores.begin();
        }
        return true;
    }
}
