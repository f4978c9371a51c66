package braid.client;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.Limits;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.District;
import braid.protocol.WriteProtocol.Resend;
import braid.protocol.WriteProtocol.Routes;
import braid.protocol.WriteProtocol.Write;
import braid.protocol.WriteProtocol.Written;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A writer's lanes, whose batches travel together: one message to each gateway a tick. Owned by the loop. */
final class Lanes {
    private static final long WATCH_MICROS = 100_000;
    private static final long OPEN_AHEAD_AFTER_MICROS = 100_000;
    private static final int MOST_OPENED_AHEAD = 128;
    private static final int MESSAGE_BYTES = Limits.FRAME_BYTES / 4;

    private final Nodes nodes;
    private final Outcomes outcomes;
    private final Progress progress;
    private final Runnable wantsToSend;
    private final TreeMap<Integer, List<String>> gatewaysFromShard = new TreeMap<>();
    private final List<@Nullable Lane> byShard = new ArrayList<>();
    private final List<Lane> all = new ArrayList<>();

    /** Every lane that is not idle, and those that have become so since the last tick. */
    private final List<Lane> busy = new ArrayList<>();

    private boolean watching;
    private boolean closed;
    private long dice;

    Lanes(Nodes nodes, Outcomes outcomes, Runnable wantsToSend) {
        this.nodes = nodes;
        this.outcomes = outcomes;
        this.progress = new Progress(nodes.loop);
        this.wantsToSend = wantsToSend;
        nodes.dispatcher.on(Written.class, this::onWritten);
        nodes.dispatcher.on(Resend.class, this::onResend);
        nodes.onWritable(wantsToSend);
        nodes.onLost((link, why) -> progress.onLost(link));
        nodes.onLost((link, why) -> all.forEach(lane -> lane.onLost(link, why)));
    }

    void follow(Routes routes) {
        if (gatewaysFromShard.isEmpty()) {
            dice = nodes.loop.random().nextLong();
        }
        gatewaysFromShard.clear();
        for (District district : routes.districts()) {
            nodes.learn(district.gateways());
            gatewaysFromShard.put(district.firstShard(), inOrder(district));
        }
        for (int shard = 0; shard < byShard.size(); shard++) {
            Lane lane = byShard.get(shard);
            if (lane != null) {
                lane.route.prefer(gatewaysOf(shard));
            }
        }
    }

    void add(PendingWrite write) {
        Lane lane = laneTo(write.shard);
        if (!lane.listed) {
            lane.listed = true;
            busy.add(lane);
        }
        lane.add(write);
    }

    /**
     * Opens a lane to each shard, a little later. A writer with few writes would otherwise spend a round trip on nearly
     * every one. One that ends after its first write never gets this far.
     */
    void openAhead(int shards) {
        if (shards <= MOST_OPENED_AHEAD) {
            nodes.loop.schedule(OPEN_AHEAD_AFTER_MICROS, () -> {
                for (int shard = 0; shard < shards && !closed; shard++) {
                    laneTo(shard).openAhead();
                }
            });
        }
    }

    void send() {
        Map<Link, List<Batch>> byGateway = new LinkedHashMap<>();
        BiConsumer<Link, Batch> out = (link, batch) ->
                byGateway.computeIfAbsent(link, unused -> new ArrayList<>()).add(batch);
        forgetIdle();
        busy.forEach(lane -> lane.send(out));
        byGateway.forEach(Lanes::send);
        keepWatching();
    }

    void close(BraidException why) {
        closed = true;
        all.forEach(lane -> lane.fail(why));
    }

    /**
     * Returns a district's gateways in the order in which to try them: at random, but the same again when the routes have
     * not changed. The zones take turns, so that the loss of one costs one silence.
     */
    private List<String> inOrder(District district) {
        List<String> named = district.gateways().isEmpty() ? nodes.known() : district.gateways();
        List<Integer> places =
                new ArrayList<>(IntStream.range(0, named.size()).boxed().toList());
        Collections.shuffle(places, new Random(dice));
        Map<String, Integer> turnsOfZone = new HashMap<>();
        int[] turns = new int[named.size()];
        for (int place : places) {
            String zone = place < district.zones().size() ? district.zones().get(place) : "";
            turns[place] = turnsOfZone.merge(zone, 1, Integer::sum);
        }
        places.sort(Comparator.comparingInt(place -> turns[place]));
        return places.stream().map(named::get).toList();
    }

    private static void send(Link gateway, List<Batch> batches) {
        Batch.inMessages(batches, MESSAGE_BYTES, part -> gateway.send(new Write(part)));
    }

    private void onWritten(Link from, Written written) {
        if (written.acks().stream().anyMatch(ack -> ack.failure() == null)) {
            progress.onSaved(from);
        }
        for (Ack ack : written.acks()) {
            Lane lane = find(ack.shard());
            if (lane != null) {
                lane.onAck(from, ack);
            }
        }
    }

    private void onResend(Link from, Resend resend) {
        for (int shard : resend.shards()) {
            Lane lane = find(shard);
            if (lane != null) {
                lane.onResend(from);
            }
        }
    }

    private void keepWatching() {
        if (!watching && !busy.isEmpty()) {
            watching = true;
            nodes.loop.schedule(WATCH_MICROS, this::watch);
        }
    }

    private void watch() {
        watching = false;
        forgetIdle();
        for (Lane lane : busy) {
            lane.watch();
            lane.returnToPreferredGateway();
        }
        keepWatching();
    }

    private void forgetIdle() {
        busy.forEach(lane -> lane.listed = !lane.isIdle());
        busy.removeIf(lane -> !lane.listed);
    }

    private Lane laneTo(int shard) {
        Lane lane = find(shard);
        if (lane == null) {
            lane = new Lane(
                    shard, nodes.loop, Route.preferring(nodes, gatewaysOf(shard)), outcomes, progress, wantsToSend);
            byShard.addAll(Collections.nCopies(Math.max(0, shard + 1 - byShard.size()), null));
            byShard.set(shard, lane);
            all.add(lane);
        }
        return lane;
    }

    private List<String> gatewaysOf(int shard) {
        return gatewaysFromShard.floorEntry(shard).getValue();
    }

    private @Nullable Lane find(int shard) {
        return shard >= 0 && shard < byShard.size() ? byShard.get(shard) : null;
    }
}
