package braid.group;

import static java.util.Objects.requireNonNull;

import braid.catalog.Schema;
import braid.host.MemoryUse;
import braid.model.Feed;
import braid.peer.NodeContext;
import braid.peer.Ticker;
import braid.shard.LossJudge;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The coordinators on this node: one for each group that has workers or a request, in the shards that it leads. */
final class Coordinators implements Shards.Observer {
    /** About what a stream takes in a stored group. */
    private static final int SEAT_BYTES = 24;

    private final NodeContext context;
    private final Shards shards;
    private final Map<String, Coordinator> byGroup = new LinkedHashMap<>();
    private final TicketIssuer passes = new TicketIssuer();
    private final Set<Shard> led = new HashSet<>();
    private final PacedTasks chores;
    private final GroupRoom room;
    private final FeedEnds ends;
    private final LossJudge judge;
    private final DecodedGroups decoded;
    private final Ticker<Coordinator> ticker;
    private List<Schema.Forced> recoveries = List.of();

    Coordinators(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        this.ticker = new Ticker<>(context.loop(), Sessions.TICK_MILLIS * 1000L, this::tick);
        this.chores = new PacedTasks(context.loop());
        this.ends = new FeedEnds(context.loop(), locate -> context.peers().call(context.self(), locate));
        this.judge = new LossJudge(context.catalog(), context.leaders());
        this.room = new GroupRoom(context, shards);
        this.decoded =
                new DecodedGroups(context.host().memory().pool(MemoryUse.CACHES).limit() / 2);
    }

    void start() {
        shards.observe(room);
        shards.observe(this);
        context.catalog().onFeedsChanged(feeds -> tellOfCatalog(each -> feeds.contains(each.register.feed())));
        context.catalog().onChange(() -> {
            List<Schema.Forced> before = recoveries;
            recoveries = context.catalog().all(Schema.RECOVERY, "");
            if (!recoveries.equals(before)) {
                tellOfCatalog(each -> true);
            }
        });
    }

    @Override
    public void onLeadership(Shard shard, boolean leading) {
        for (Coordinator coordinator : List.copyOf(byGroup.values())) {
            if (coordinator.shard.id() == shard.id()) {
                byGroup.remove(coordinator.name);
                ticker.remove(coordinator);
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
        Coordinator coordinator = byGroup.computeIfAbsent(
                group, name -> new Coordinator(context, shard, name, passes, room, decoded, ends, judge));
        ticker.add(coordinator);
        return coordinator;
    }

    private void tellOfCatalog(Predicate<Coordinator> isConcerned) {
        byGroup.values().stream()
                .filter(isConcerned)
                .forEach(each -> addChore(each, "share", Coordinator::onCatalogChanged));
        chores.begin();
    }

    private void startIfNeeded(Shard shard, String group) {
        if (led.contains(shard) && !byGroup.containsKey(group) && isNeedless(of(shard, group))) {
            ticker.remove(requireNonNull(byGroup.remove(group)));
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
            byGroup.remove(coordinator.name);
            return false;
        }
        if (coordinator.tick()) {
            addChore(coordinator, "write", Coordinator::writeIfChanged);
            chores.begin();
        }
        return true;
    }
}
