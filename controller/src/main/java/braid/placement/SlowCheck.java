package braid.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.ControlProtocol.Delays;
import braid.metadata.ControlProtocol.MarkSlow;
import braid.metadata.ControlProtocol.ReadDelays;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the nodes of this node's replica sets, and has the catalog mark one that is much slower than the others. Roles
 * then {@linkplain Catalog#isAvoided avoid} it. Any of the three can set the mark, since the slow one may get no word out.
 * Only the node itself takes it off.
 */
public final class SlowCheck {
    private static final Logger LOG = LoggerFactory.getLogger(SlowCheck.class);

    /** Neighbours are asked this seldom while all seem well. */
    private static final int LOOKS_BETWEEN_QUESTIONS = 4;

    /** A neighbour's figures count for this long. */
    private static final int LOOKS_FRESH = 8;

    /** Without its work a node may only seem well. So each relapse doubles the calm that it must show. */
    private static final int FIRST_CALM_LOOKS = 60;

    private static final int MOST_CALM_LOOKS = 64 * FIRST_CALM_LOOKS;

    /** A node that is back is late while it catches up, and so are those that send it all that it has missed. */
    private static final long CATCH_UP_MICROS = 10_000_000;

    /** A node's figures, and the look in which they were asked for. */
    private record Heard(Delays delays, long look) {}

    private final NodeContext context;
    private final Shards shards;
    private final Catalog catalog;
    private final DelayMeter meter;
    private final RecentMarks recentMarks;
    private final Map<Integer, Heard> heard = new HashMap<>();
    private final Set<Set<Integer>> replicaSets = new LinkedHashSet<>();
    private final Set<Integer> asking = new HashSet<>();
    private Map<Integer, Long> suspectedSince = new HashMap<>();
    private long looks;
    private boolean marking;

    private boolean avoided;
    private long spells;
    private long calmSince;
    private long calmNeeded = FIRST_CALM_LOOKS;
    private long relapseUntil;

    public SlowCheck(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        this.catalog = context.catalog();
        this.meter = new DelayMeter(context, shards.replicas());
        this.recentMarks = new RecentMarks(context.loop(), catalog);
    }

    public void start(Editor editor) {
        context.dispatcher().serve(ReadDelays.class, (link, read) -> completedFuture(meter.read()));
        shards.serve(MarkSlow.class, (shard, mark) -> editor.edit(draft -> record(draft, mark)));
        context.counters().add("slow_spells_total", () -> spells);
        context.counters().add("wrong_doubts_total", context.peers()::wrongDoubts);
        context.counters().add("jams_total", context.peers()::jams);
        context.counters()
                .add("trouble_seconds_total", () -> context.peers().links().troubleMicros() / 1_000_000);
        context.peers().onJam(this::markIfJammed);
        context.loop().every(DelayMeter.LOOK_MICROS, this::look);
    }

    /** Returns whether this node has been calm for as long as a first mark lasts, and is avoided only because it has relapsed before. */
    public boolean isOnProbation() {
        return avoided && calmNeeded > FIRST_CALM_LOOKS && looks - calmSince >= FIRST_CALM_LOOKS;
    }

    private void look() {
        looks++;
        replicaSets.clear();
        shards.replicas().shards().forEach(shard -> replicaSets.add(new TreeSet<>(catalog.replicasOf(shard))));
        replicaSets.removeIf(nodes -> nodes.size() != 3);
        Set<Integer> neighbours = new TreeSet<>();
        replicaSets.forEach(neighbours::addAll);
        neighbours.remove(context.self());

        meter.look(neighbours);
        heard.values().removeIf(each -> looks - each.look > LOOKS_FRESH);
        heard.put(context.self(), new Heard(meter.read(), looks));
        if (isAnySuspicious() || looks % LOOKS_BETWEEN_QUESTIONS == 0) {
            neighbours.forEach(this::ask);
        }
        judgeAll();
        markIfJammed();
        followOwnMark();
    }

    /**
     * The jams have cost this node its work, so comparing would now find it well,
     * and bring that work back. If the work has come from a slow neighbour, the load is to blame.
     */
    private void markIfJammed() {
        List<Integer> jammed = context.peers().jammedTogether();
        if (!jammed.isEmpty() && replicaSets.stream().flatMap(Set::stream).noneMatch(catalog::isAvoided)) {
            mark(new MarkSlow(context.self(), "Its links to %s jammed together.".formatted(Words.nodes(jammed))));
        }
    }

    private void ask(int node) {
        if (context.peers().isReachable(node) && asking.add(node)) {
            long look = looks;
            Futures.whenDone(
                    context.loop(),
                    context.peers().call(node, new ReadDelays()).whenComplete((delays, refusal) -> asking.remove(node)),
                    delays -> {
                        heard.put(node, new Heard(delays, look));
                        judgeAll();
                    },
                    unanswered -> {});
        }
    }

    private boolean isAnySuspicious() {
        return heard.values().stream().anyMatch(each -> SlowVerdict.isSuspicious(each.delays));
    }

    private void judgeAll() {
        Map<Integer, Long> suspectedBefore = suspectedSince;
        suspectedSince = new HashMap<>();
        if (isAnySuspicious()) {
            replicaSets.stream().filter(this::isSettled).forEach(nodes -> judge(nodes, suspectedBefore));
        }
    }

    private boolean isSettled(Set<Integer> nodes) {
        return nodes.stream().noneMatch(node -> context.peers().wasAwayWithin(node, CATCH_UP_MICROS));
    }

    private void judge(Set<Integer> nodes, Map<Integer, Long> suspectedBefore) {
        List<Heard> all =
                nodes.stream().map(heard::get).filter(Objects::nonNull).toList();
        if (all.size() < 3) {
            calmSince = looks; // Its neighbours' answers may be what this node is too slow for.
            return;
        }
        for (int i = 0; i < 3; i++) {
            Delays suspect = all.get(i).delays;
            Heard one = all.get((i + 1) % 3);
            Heard other = all.get((i + 2) % 3);
            SlowVerdict.evidence(suspect, one.delays, other.delays).ifPresent(evidence -> {
                long since = suspectedBefore.getOrDefault(suspect.node(), looks);
                suspectedSince.put(suspect.node(), since);
                calmSince = suspect.node() == context.self() ? looks : calmSince;
                // When all turn slow at once, the one with the newest figures seems alone in that.
                if (Math.min(one.look, other.look) > since && mayBlame(suspect.node())) {
                    mark(new MarkSlow(suspect.node(), evidence));
                }
            });
        }
    }

    /** When all nodes stall, the busiest has the longest queues, and so would whichever got its work. */
    private boolean mayBlame(int node) {
        return context.peers().links().ownStallMicros() <= SlowVerdict.HARMLESS_MICROS
                && !catalog.isAvoided(node)
                && recentMarks.hasRoom();
    }

    private void followOwnMark() {
        Schema.Slow mark = catalog.get(Schema.SLOW, context.self());
        if (mark != null && !avoided) {
            LOG.warn("This node is slow, and gives its work to others. {}", mark.evidence());
            spells++;
            calmSince = looks;
            calmNeeded = looks < relapseUntil ? Math.min(2 * calmNeeded, MOST_CALM_LOOKS) : FIRST_CALM_LOOKS;
        } else if (mark == null && avoided) {
            LOG.info("This node is no longer slow, and takes its work back");
            relapseUntil = looks + MOST_CALM_LOOKS;
        }
        avoided = mark != null;
        if (avoided && looks - calmSince >= calmNeeded) {
            mark(new MarkSlow(context.self(), ""));
        }
    }

    /** If it fails, the next look repeats it. */
    private void mark(MarkSlow mark) {
        if (!marking) {
            marking = true;
            CompletableFuture<Done> marked = context.leaders().callOnce(mark);
            Futures.whenDone(context.loop(), marked, done -> marking = false, refusal -> marking = false);
        }
    }

    private void record(Draft draft, MarkSlow mark) {
        boolean slow = !mark.evidence().isEmpty();
        if (slow && !catalog.isAvoided(mark.node()) && recentMarks.hasRoom()) {
            draft.put(Schema.SLOW, mark.node(), new Schema.Slow(mark.node(), mark.evidence()));
        } else if (!slow && catalog.isAvoided(mark.node())) {
            draft.remove(Schema.SLOW, mark.node());
        }
    }
}
