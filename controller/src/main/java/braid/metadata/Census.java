package braid.metadata;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Holding;
import braid.metadata.ControlProtocol.Losses;
import braid.metadata.ControlProtocol.Report;
import braid.protocol.AdminProtocol.NodeWork;
import braid.raft.Role;
import braid.replication.ReplicaStatus;
import braid.shard.loss.LostTables;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the nodes that answered a survey said. The others count as down. */
public final class Census {
    private final Map<Integer, Report> reports = new TreeMap<>();
    private final Map<Integer, ReplicaStatus> leaders = new HashMap<>();
    private final Set<Integer> held = new HashSet<>();

    Census(List<Report> answers) {
        for (Report report : answers) {
            reports.put(report.node(), report);
            held.addAll(report.held());
            for (ReplicaStatus replica : report.replicas()) {
                if (replica.role() == Role.LEADER && replica.inTouch()) {
                    leaders.merge(replica.shard(), replica, (one, other) -> one.term() > other.term() ? one : other);
                }
            }
        }
    }

    public Collection<Report> reports() {
        return reports.values();
    }

    public boolean isUp(int node) {
        return reports.containsKey(node);
    }

    /** Returns the newest cluster version that a node speaks, or 0 if it is down. */
    public int versionOf(int node) {
        Report report = reports.get(node);
        return report == null ? 0 : report.version();
    }

    public boolean isDiskFull(int node) {
        Report report = reports.get(node);
        return report != null && report.diskFull();
    }

    public boolean isDiskHung(int node) {
        Report report = reports.get(node);
        return report != null && report.diskHung();
    }

    public boolean isCutOff(int node) {
        Report report = reports.get(node);
        return report != null && report.cutOff();
    }

    public boolean canSave(int node) {
        return !isDiskFull(node) && !isDiskHung(node);
    }

    /** Returns whether either of two nodes that share a shard says that it is out of touch with the other. */
    public boolean isCut(int one, int other) {
        return misses(one, other) || misses(other, one);
    }

    /** Returns the targets of a move that do not vote yet. After a change of targets, only the shard's leader knows them all. */
    public List<Integer> lackingAVote(Holding holding) {
        ReplicaStatus leader = leaderOf(holding.shard());
        return leader == null
                ? holding.newcomers()
                : holding.target().stream()
                        .filter(node -> !leader.members().isVoter(node))
                        .toList();
    }

    /** Returns whether a node is up, but the leader of a shard cannot send it the log. */
    public boolean isCutFromLeader(int node, int shard) {
        ReplicaStatus leader = leaderOf(shard);
        return isUp(node)
                && leader != null
                && leader.followers().stream().anyMatch(follower -> follower.node() == node && !follower.reachable());
    }

    private boolean misses(int node, int peer) {
        Report report = reports.get(node);
        return report != null && report.unreached().contains(peer);
    }

    public boolean isOnProbation(int node) {
        Report report = reports.get(node);
        return report != null && report.onProbation();
    }

    public boolean lacksHistory(int node, int shard) {
        Report report = reports.get(node);
        return report != null && report.incomplete().contains(shard);
    }

    /** Returns whether some replica of a shard waits for the record of a restore. */
    public boolean isHeld(int shard) {
        return held.contains(shard);
    }

    /** Returns the ids of the {@link LostTables}. A node's own copy of the catalog may be behind. */
    public List<Integer> lostTables(CatalogCopy catalog) {
        return reports.values().stream()
                .filter(report -> report.edition().sharesHistoryWith(catalog.edition()))
                .flatMap(report -> report.lostTables().stream())
                .filter(table -> catalog.table(table) == null
                        && !LostTables.GivenUp.in(catalog).tables().contains(table))
                .distinct()
                .sorted()
                .toList();
    }

    public @Nullable NodeWork workOf(int node) {
        Report report = reports.get(node);
        return report == null
                ? null
                : new NodeWork(
                        report.usage().cpuPercent(),
                        report.usage().writtenBytes(),
                        report.usage().sentBytes());
    }

    public Losses lossesOf(int node) {
        Report report = reports.get(node);
        return report == null ? Losses.NONE : report.losses();
    }

    /** Returns whether a node must keep a left-out replica, for want of a lost file. Its replica of the catalog goes last, and so waits for any other. */
    public boolean isStuckAside(int node, int shard) {
        Losses losses = lossesOf(node);
        return shard == Catalog.SHARD
                ? !losses.unsaved().isEmpty() || losses.setAside().contains(shard)
                : losses.unsaved().contains(shard);
    }

    public boolean isLed(int shard) {
        return leaders.containsKey(shard);
    }

    /** Returns the report of a shard's leader, if it has one that hears from a majority. */
    public @Nullable ReplicaStatus leaderOf(int shard) {
        return leaders.get(shard);
    }

    public @Nullable ReplicaStatus replica(int node, int shard) {
        Report report = reports.get(node);
        return report == null
                ? null
                : report.replicas().stream()
                        .filter(replica -> replica.shard() == shard)
                        .findFirst()
                        .orElse(null);
    }
}
