package braid.monitor;

import static braid.monitor.Phrases.named;
import static braid.protocol.MonitorProtocol.Severity.CRITICAL;
import static braid.protocol.MonitorProtocol.Severity.NOTE;
import static braid.protocol.MonitorProtocol.Severity.WARNING;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.catalog.Schema.Slow;
import braid.control.Control;
import braid.model.ClusterSettings;
import braid.model.Words;
import braid.monitor.ProbeProtocol.Seen;
import braid.placement.Assessment;
import braid.placement.ReplicaSets;
import braid.placement.TableRoom;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.ShardStatus;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what is wrong with nodes and shards. It names causes: shards that wait for the same nodes are one finding. */
final class ClusterDoctor {
    /** A disk is low when its free space is below this, or below a tenth of the history on it. */
    private static final long LOW_BYTES = 1L << 30;

    private static final long SKEW_MILLIS = 5_000;

    /** If more nodes of one zone are down, they are one finding. */
    private static final int DOWN_ONE_BY_ONE = 3;

    private final ClusterStatus status;
    private final Set<Integer> down = new TreeSet<>();
    private final Set<Integer> full = new TreeSet<>();
    private final Set<Integer> hung = new TreeSet<>();
    private final Set<Integer> damaged = new TreeSet<>();
    private final List<Finding> findings = new ArrayList<>();

    private ClusterDoctor(ClusterStatus status) {
        this.status = status;
        status.nodes().stream().filter(node -> !node.up()).forEach(node -> down.add(node.id()));
        status.nodes().stream().filter(NodeStatus::diskFull).forEach(node -> full.add(node.id()));
        status.nodes().stream().filter(NodeStatus::diskHung).forEach(node -> hung.add(node.id()));
    }

    static List<Finding> examine(
            ClusterStatus status,
            HealthSample sighting,
            Catalog catalog,
            @Nullable String suspension,
            @Nullable String waitingHosts) {
        ClusterDoctor doctor = new ClusterDoctor(status);
        if (suspension != null) {
            doctor.add(
                    CRITICAL,
                    Ailment.TOKENS_SUSPENDED,
                    "the cluster",
                    suspension,
                    "Accept an admin's token, revoke again each that was revoked since, and then accept *.");
        }
        if (waitingHosts != null) {
            doctor.add(
                    WARNING,
                    Ailment.HOSTS_WAIT,
                    "the cluster",
                    waitingHosts,
                    "Admit only a host that was never removed.");
        }
        status.problems().forEach(doctor::examineLostChanges);
        status.problems().forEach(doctor::examineHeap);
        status.nodes().stream()
                .collect(groupingBy(NodeStatus::zone, TreeMap::new, toList()))
                .forEach(doctor::examineZone);
        status.nodes().stream()
                .filter(node -> status.problems().contains("Node " + node.id() + Assessment.CUT_OFF))
                .forEach(node -> doctor.add(
                        WARNING,
                        Ailment.NODE_DOWN,
                        "node " + node.id(),
                        "It" + Assessment.CUT_OFF,
                        "Check the network between it and the other nodes."));
        doctor.full.forEach(doctor::examineFull);
        doctor.hung.forEach(doctor::examineHung);
        catalog.all(Schema.SLOW, "").forEach(doctor::examineSlow);
        sighting.nodes.forEach(doctor::examine);
        doctor.examineClocks(sighting);
        if (sighting.nodes.stream().anyMatch(Seen::rolledBack)) {
            doctor.add(
                    CRITICAL,
                    Ailment.ROLLED_BACK,
                    "the cluster",
                    "A reader has come with a cursor that the shards no longer reach, and no restore or recovery is on record for it."
                            + " If the disks have gone back, Kafka consumers skip records, and revoked tokens and an old retention apply again.",
                    "If they have, run 'braid cluster recover --restored --force' before the nodes next restart."
                            + " Otherwise find the reader that got CURSOR_UNSAFE: its cursor is from a copy of this cluster.");
        }
        if (status.shards().size() <= 1) {
            doctor.add(
                    CRITICAL,
                    Ailment.NOT_FORMED,
                    "the cluster",
                    status.problems().isEmpty()
                            ? "It has no shards yet."
                            : status.problems().get(0),
                    "Start all of its nodes, with the same founders."
                            + (status.cluster() == 0 ? " If it is new, then run 'braid cluster init'." : ""));
        } else {
            doctor.examineShards();
            doctor.examineVersions();
            doctor.examineSettings(catalog.get(Schema.DOUBT, "") != null);
        }
        return doctor.findings;
    }

    private void examineVersions() {
        List<Integer> newer = status.nodes().stream()
                .filter(node -> node.version() > status.version())
                .map(NodeStatus::id)
                .toList();
        if (!newer.isEmpty()) {
            add(
                    NOTE,
                    Ailment.UPGRADE_UNFINISHED,
                    "the cluster",
                    "It has version %d, and a newer release runs on %s."
                            .formatted(status.version(), named("node", newer)),
                    "Once all nodes run the new release, and are to keep it, run 'braid cluster upgrade'.");
        }
    }

    /** Returns the shards that serve and wait for no replica, but have too few, as after a forced recovery. */
    static List<ShardStatus> withTooFewReplicas(ClusterStatus status) {
        long wanted = Math.min(
                ReplicaSets.COPIES,
                status.nodes().stream().filter(node -> !node.draining()).count());
        return status.shards().stream()
                .filter(shard -> shard.leader() >= 0
                        && shard.waitingFor().isEmpty()
                        && shard.replicas().size() < wanted)
                .toList();
    }

    private void examineZone(String zone, List<NodeStatus> nodes) {
        ClusterSettings settings = status.settings();
        String rebuilding = settings == null
                ? ""
                : " After " + Phrases.time(settings.replaceAfterMillis())
                        + " down, a node's replicas are rebuilt on others, if there are any to spare.";
        List<NodeStatus> silent = nodes.stream().filter(node -> !node.up()).toList();
        if (silent.size() <= DOWN_ONE_BY_ONE) {
            silent.forEach(node -> examineDown(node, rebuilding));
            return;
        }
        add(
                WARNING,
                Ailment.NODE_DOWN,
                named("node", silent.stream().map(NodeStatus::id).toList()),
                "%d of the %d nodes%s do not answer."
                        .formatted(silent.size(), nodes.size(), zone.isEmpty() ? "" : " in zone " + zone),
                "Check their network and power, and start each that has stopped; 'braid cluster status' lists them."
                        + rebuilding);
    }

    private void examineDown(NodeStatus node, String rebuilding) {
        String effect = node.lost()
                ? "It has stayed down, so its replicas are rebuilt wherever there is room."
                : switch (node.replicas()) {
                    case 0 -> "It holds no replica.";
                    case 1 -> "Its shard is short of a copy.";
                    default -> "Each of its " + node.replicas() + " shards is short of a copy.";
                };
        add(
                WARNING,
                Ailment.NODE_DOWN,
                "node " + node.id(),
                "It does not answer at " + node.address() + ". " + effect,
                node.lost()
                        ? "Start it, or retire it with 'braid node remove " + node.id() + "'."
                        : "Start it; its log may say why it stopped." + rebuilding);
    }

    private void examineFull(int node) {
        add(
                CRITICAL,
                Ailment.DISK_FULL,
                "node " + node,
                "Its disk is full, so its replicas take no writes.",
                "Free some space or enlarge the disk, and it goes on by itself. Or move its replicas with 'braid"
                        + " node drain " + node + "'. 'braid cluster set --retention-size' prevents this.");
    }

    private void examineHung(int node) {
        add(
                CRITICAL,
                Ailment.DISK_HUNG,
                "node " + node,
                "Its disk has not finished a write for seconds, so its replicas save nothing.",
                "Check the disk, and whether its file system is frozen. The node goes on by itself once the disk does.");
    }

    /** A slow node can miss a survey, and then also counts as down. */
    private void examineSlow(Slow slow) {
        if (status.nodes().stream().anyMatch(node -> node.id() == slow.node())) {
            add(
                    WARNING,
                    Ailment.NODE_SLOW,
                    "node " + slow.node(),
                    slow.evidence() + " Other nodes now lead its shards and serve its clients.",
                    "Check its network, its disk and what else runs on its machine. It gets its work back once it keeps"
                            + " up. If it cannot, replace it with 'braid node remove " + slow.node() + "'.");
        }
    }

    private void examine(Seen seen) {
        String subject = "node " + seen.node();
        long free = seen.freeBytes();
        if (free != Probe.UNKNOWN
                && free < Math.max(LOW_BYTES, seen.storedBytes() / 10)
                && !full.contains(seen.node())) {
            add(
                    WARNING,
                    Ailment.DISK_LOW,
                    subject,
                    "Its disk has %d MiB free, and holds %d MiB of history."
                            .formatted(free >> 20, seen.storedBytes() >> 20),
                    "Free some space, add nodes, or keep less with 'braid cluster set'.");
        }
        if (!seen.damagedShards().isEmpty()) {
            damaged.add(seen.node());
            add(
                    WARNING,
                    Ailment.HISTORY_DAMAGED,
                    subject,
                    "Its history of " + Words.shards(seen.damagedShards()) + " has failed a checksum.",
                    "It is repaired from another replica that is up. If it recurs, replace the disk.");
        }
    }

    /** A slow answer must not pass for a wrong clock. */
    private void examineClocks(HealthSample sighting) {
        List<Seen> nodes = sighting.nodes;
        long[] clocks = nodes.stream().mapToLong(Seen::wallMillis).sorted().toArray();
        for (Seen seen : nodes) {
            long ahead = seen.wallMillis() - clocks[clocks.length / 2];
            if (Math.abs(ahead) > Math.max(SKEW_MILLIS, 2 * sighting.tookMillis)) {
                add(
                        WARNING,
                        Ailment.CLOCK_SKEW,
                        "node " + seen.node(),
                        "Its clock is %s %s the others, which skews starts by time, lags and rates."
                                .formatted(Phrases.time(Math.abs(ahead)), ahead > 0 ? "ahead of" : "behind"),
                        "Check the machine's time synchronization.");
            }
        }
    }

    private void examineSettings(boolean inDoubt) {
        ClusterSettings settings = status.settings();
        if (settings == null) {
            add(
                    WARNING,
                    Ailment.NO_RETENTION,
                    "the cluster",
                    "It has not adopted a retention from its nodes' files yet, so it trims nothing and replaces no node.",
                    "Start the nodes that are down, or run 'braid cluster set --retention DURATION'.");
            return;
        }
        if (inDoubt) {
            add(
                    WARNING,
                    Ailment.NO_RETENTION,
                    "the cluster",
                    "A restore or a recovery of the catalog may have undone a longer retention, so it trims nothing. It has "
                            + String.join(", ", settings.lines()) + ".",
                    "Confirm or correct that with 'braid cluster set --retention DURATION --force', before the disks fill.");
        }
        status.nodes().stream()
                .filter(node -> !node.ignoredSettings().isEmpty())
                .collect(groupingBy(NodeStatus::ignoredSettings, LinkedHashMap::new, mapping(NodeStatus::id, toList())))
                .forEach((lines, nodes) -> add(
                        NOTE,
                        Ailment.SETTING_IGNORED,
                        named("node", nodes),
                        "The configuration file asks for %s, but the cluster has %s."
                                .formatted(String.join(", ", lines), String.join(", ", settings.lines())),
                        "Change the cluster with 'braid cluster set', or correct the file before the next restart."));
    }

    private void examineHeld(String problem) {
        int reason = problem.indexOf(Control.HELD);
        if (reason > 0) {
            add(
                    CRITICAL,
                    Ailment.HELD,
                    problem.substring(0, reason).toLowerCase(Locale.ROOT),
                    "Held, and closed to clients.",
                    "They are held" + problem.substring(reason + Control.HELD.length()));
        }
    }

    private void examineLostChanges(String problem) {
        if (problem.startsWith(Assessment.LOST_CHANGES)) {
            int remedy = problem.indexOf(". ") + 2;
            add(
                    WARNING,
                    Ailment.LOST_CHANGES,
                    problem.substring(Assessment.LOST_CHANGES.length(), problem.indexOf(',')),
                    problem.substring(0, remedy - 1),
                    problem.substring(remedy));
        }
    }

    private void examineHeap(String problem) {
        if (problem.startsWith(TableRoom.SHORTAGE)) {
            int remedy = problem.indexOf(". ") + 2;
            add(
                    CRITICAL,
                    Ailment.HEAP_TOO_SMALL,
                    problem.substring(TableRoom.SHORTAGE.length(), problem.indexOf(':')),
                    problem.substring(0, remedy - 1),
                    problem.substring(remedy));
        }
    }

    private void examineShards() {
        status.problems().forEach(this::examineHeld);
        status.problems().stream()
                .filter(problem -> problem.startsWith(Assessment.LOST_TABLES))
                .forEach(problem -> add(
                        WARNING,
                        Ailment.NO_RETENTION,
                        "lost tables",
                        problem.replace(Assessment.SALVAGE_TABLES, "").strip(),
                        Assessment.SALVAGE_TABLES));
        byBlockers(false).forEach(this::examineLeaderless);
        examineCopies();
        byBlockers(true).forEach((blockers, shards) -> {
            List<Integer> returning = blockers.stream()
                    .filter(node -> Stream.of(down, full, hung, damaged).noneMatch(ill -> ill.contains(node)))
                    .toList();
            if (!returning.isEmpty()) {
                add(
                        NOTE,
                        Ailment.SHORT_OF_A_COPY,
                        nameOf(shards),
                        "The copy on " + named("node", returning) + " is catching up, or is cut off from another copy.",
                        "Wait, and stop no other node meanwhile. If it lasts, check the network between the nodes.");
            }
        });
    }

    private void examineCopies() {
        List<ShardStatus> shards = withTooFewReplicas(status);
        if (!shards.isEmpty()) {
            add(
                    down.isEmpty() ? NOTE : WARNING,
                    Ailment.SHORT_OF_A_COPY,
                    nameOf(shards),
                    "There are fewer than three copies, so a lost disk can lose acknowledged writes.",
                    down.isEmpty()
                            ? "Wait for the copying, and stop no node meanwhile."
                            : "Start the nodes that are down, or add others.");
        }
    }

    private void examineLeaderless(List<Integer> blockers, List<ShardStatus> shards) {
        List<Integer> dead = blockers.stream().filter(down::contains).toList();
        List<Integer> clogged = blockers.stream().filter(full::contains).toList();
        List<Integer> stuck = hung.stream()
                .filter(node ->
                        shards.stream().anyMatch(shard -> shard.replicas().contains(node)))
                .toList();
        String recover = "'braid cluster recover all'";
        String remedy;
        if (!dead.isEmpty()) {
            remedy = "Start " + named("node", dead) + ". Only if the data there is gone for good, see " + recover
                    + ", which can lose acknowledged writes.";
        } else if (!clogged.isEmpty()) {
            remedy = "Free some space on " + named("node", clogged) + ".";
        } else if (!stuck.isEmpty()) {
            remedy = "Check the disk of " + named("node", stuck) + ".";
        } else {
            remedy = "An election takes a second or two. If this lasts, check the network between the replicas. If two"
                    + " of them have lost their data, see " + recover + ".";
        }
        if (status.problems().stream().anyMatch(problem -> problem.endsWith(Assessment.ASK_ANOTHER))) {
            remedy = "This node " + Assessment.ASK_ANOTHER + " " + remedy;
        }
        String waiting = blockers.isEmpty() ? "" : ", waiting for " + named("node", blockers);
        add(CRITICAL, Ailment.NO_MAJORITY, nameOf(shards), "No majority" + waiting + "." + effectOf(shards), remedy);
    }

    private static String effectOf(List<ShardStatus> shards) {
        Map<String, List<Integer>> byFeed = new TreeMap<>();
        shards.forEach(shard -> shard.stalls()
                .forEach(stalled -> byFeed.computeIfAbsent(stalled.feed(), feed -> new ArrayList<>())
                        .addAll(stalled.streams())));
        String streams = Phrases.streams(byFeed);
        return (shards.get(0).shard() == Catalog.SHARD
                        ? " Tables, feeds and nodes cannot be changed. After a minute a secured cluster serves no client."
                        : "")
                + (streams.isEmpty() ? "" : " Writes there are refused, and these wait: " + streams + ".");
    }

    private Map<List<Integer>, List<ShardStatus>> byBlockers(boolean led) {
        return status.shards().stream()
                .filter(shard -> (shard.leader() >= 0) == led)
                .collect(groupingBy(ShardStatus::waitingFor, LinkedHashMap::new, toList()));
    }

    private static String nameOf(List<ShardStatus> shards) {
        return Words.shards(shards.stream().map(ShardStatus::shard).toList());
    }

    private void add(Severity severity, Ailment ailment, String subject, String cause, String remedy) {
        findings.add(new Finding(severity, ailment, subject, cause, remedy));
    }
}
