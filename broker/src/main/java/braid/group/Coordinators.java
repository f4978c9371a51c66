package braid.group;

import braid.host.Loop;
import braid.model.Feed;
import braid.peer.NodeContext;
import braid.shard.LossJudge;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The coordinators on this node: one for each group that has workers or a request, in the shards that it leads. */
final class Coordinators implements Shards.Observer {
    /** About what a stream takes in a stored group. */
    private static final int SEAT_BYTES = 24;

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
    private Loop.@Nullable Timer ticker;

    Coordinators(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        this.chores = new PacedTasks(context.loop());
        this.ends = new FeedEnds(context.loop(), locate -> context.peers().call(context.self(), locate));
        this.judge = new LossJudge(context.catalog(), context.leaders());
        this.room = new GroupRoom(context, shards);
        this.decoded = new DecodedGroups(context.host());
    }

    void start() {
        shards.observe(room);
        shards.observe(this);
        context.catalog().onChange(() -> {
            byGroup.values().forEach(each -> addChore(each, "share", Coordinator::onCatalogChanged));
            chores.begin();
        });
    }

    @Override
    public void onLeadership(Shard shard, boolean leading) {
        for (Coordinator coordinator : List.copyOf(byGroup.values())) {
            if (coordinator.shard.id() == shard.id()) {
                byGroup.remove(coordinator.name);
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
        if (ticker == null) {
            ticker = context.loop().every(Sessions.TICK_MILLIS * 1000L, this::tick);
        }
        return byGroup.computeIfAbsent(
                group, name -> new Coordinator(context, shard, name, passes, room, decoded, ends, judge));
    }

    private void startIfNeeded(Shard shard, String group) {
        if (led.contains(shard) && !byGroup.containsKey(group) && isNeedless(of(shard, group))) {
            byGroup.remove(group);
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

    private void tick() {
        byGroup.values().removeIf(Coordinators::isNeedless);
        for (Coordinator coordinator : byGroup.values()) {
            if (coordinator.tick()) {
                addChore(coordinator, "write", Coordinator::writeIfChanged);
            }
        }
        chores.begin();
        if (byGroup.isEmpty() && ticker != null) {
            ticker.cancel();
            ticker = null;
        }
    }
}
