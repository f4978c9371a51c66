package braid.audit.drive;

import braid.audit.drive.LinkRelay.Direction;
import braid.audit.record.Event.Outage;
import braid.client.BraidClient;
import braid.local.LocalCluster;
import braid.protocol.AdminProtocol.ShardStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Cuts that only some nodes can see, each around a shard's leader. All leave every shard a connected majority. */
record Cuts(Scene scene, LocalCluster cluster, LinkRelay links, Random random) {
    private static final int CUT_MILLIS = 5_000;

    private enum Kind {
        LEADER_HEARS_NOBODY,
        NOBODY_HEARS_LEADER,
        FOLLOWER_DOES_NOT_HEAR_LEADER,
        LEADER_DOES_NOT_HEAR_FOLLOWER,
        LEADER_CUT_FROM_ONE_FOLLOWER,
        LEADER_CUT_FROM_BOTH_FOLLOWERS,
        LEADER_CUT_FROM_ALL_BUT_FOLLOWERS
    }

    void causeAll() {
        List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
        Collections.shuffle(kinds, random);
        try (BraidClient client = scene.connect(AuditRun.PATIENCE)) {
            for (Kind kind : kinds) {
                List<ShardStatus> shards =
                        client.await(client.admin().awaitReady()).shards();
                List<Integer> replicas = ProcessFaults.anyOpen(shards, random).replicas();
                scene.faulty = true;
                scene.step(kind + ", of the nodes " + replicas);
                long from = scene.now();
                if (!links.hold(directionsOf(kind, replicas), CUT_MILLIS)) {
                    scene.trouble("cuts", kind + " held up no traffic");
                }
                scene.recorder.add(new Outage(from, scene.now()));
                cluster.awaitReady();
                scene.faulty = false;
                Scene.sleep(1_000 + random.nextInt(1_000));
            }
        }
    }

    private Set<Direction> directionsOf(Kind kind, List<Integer> replicas) {
        List<Integer> leader = replicas.subList(0, 1);
        List<Integer> followers = replicas.subList(1, replicas.size());
        List<Integer> follower = List.of(followers.get(random.nextInt(followers.size())));
        List<Integer> all = cluster.running();
        List<Integer> strangers =
                all.stream().filter(node -> !replicas.contains(node)).toList();
        Stream<Direction> directions = switch (kind) {
            case LEADER_HEARS_NOBODY -> oneWay(all, leader);
            case NOBODY_HEARS_LEADER -> oneWay(leader, all);
            case FOLLOWER_DOES_NOT_HEAR_LEADER -> oneWay(leader, follower);
            case LEADER_DOES_NOT_HEAR_FOLLOWER -> oneWay(follower, leader);
            case LEADER_CUT_FROM_ONE_FOLLOWER -> bothWays(leader, follower);
            case LEADER_CUT_FROM_BOTH_FOLLOWERS -> bothWays(leader, followers);
            case LEADER_CUT_FROM_ALL_BUT_FOLLOWERS -> bothWays(leader, strangers);
        };
        return directions
                .filter(direction -> direction.from() != direction.to())
                .collect(Collectors.toSet());
    }

    private static Stream<Direction> oneWay(List<Integer> senders, List<Integer> receivers) {
        return senders.stream().flatMap(from -> receivers.stream().map(to -> new Direction(from, to)));
    }

    private static Stream<Direction> bothWays(List<Integer> some, List<Integer> others) {
        return Stream.concat(oneWay(some, others), oneWay(others, some));
    }
}
