package braid.recovery.forced;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Takeover;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.Report;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.Words;
import braid.placement.Assessment;
import braid.placement.ReplicaSets;
import braid.protocol.AdminProtocol.OtherSurvivor;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Stalled;
import braid.raft.Members;
import braid.raft.Role;
import braid.recovery.Ids;
import braid.recovery.Succession;
import braid.recovery.salvage.ReplicaDisposer;
import braid.replication.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out from one survey which shards only an operator can revive, and from whose log. */
final class RecoveryPlanner {
    /** Of two equal logs a leader's is the better, since it may yet grow. */
    private static final Comparator<ReplicaStatus> BY_LOG = Comparator.comparingLong(ReplicaStatus::lastTerm)
            .thenComparingLong(ReplicaStatus::lastIndex)
            .thenComparing(replica -> replica.role() == Role.LEADER);

    private final CatalogCopy catalog;
    private final Census census;
    private final Map<Integer, List<Stalled>> streamsByShard;
    private final List<Integer> silent;

    RecoveryPlanner(CatalogCopy catalog, Census census) {
        this.catalog = catalog;
        this.census = census;
        this.streamsByShard = Assessment.streamsByShard(catalog);
        this.silent = catalog.members().stream()
                .map(Schema.Member::node)
                .filter(node -> !census.isUp(node))
                .sorted()
                .toList();
    }

    List<Integer> silent() {
        return silent;
    }

    boolean isStuck(int shard) {
        return planIfStuck(shard, 0) != null;
    }

    /** Plans for every shard that is stuck, and for the catalog. */
    List<Recovered> planAll(int fallback) {
        return catalog.holdings().stream()
                .filter(holding -> !mayBeCalledOff(holding.shard()))
                .map(holding -> planWithFiles(holding.shard(), fallback))
                .filter(Objects::nonNull)
                .toList();
    }

    /** The successor of a move that is not decided needs no operator. */
    private boolean mayBeCalledOff(int shard) {
        return catalog.all(RangeMove.UNDER_WAY, "").stream()
                .anyMatch(move -> !move.isDecided() && move.successor(shard) != null);
    }

    Recovered plan(int shard, int fallback) {
        Recovered step = planWithFiles(shard, fallback);
        if (step == null) {
            throw needless(shard);
        }
        return step;
    }

    /** Returns whether a plan may lose more than its log shows, since its survivor is still copying or mending files. */
    boolean lacksFiles(Recovered step) {
        return step.shard() != Catalog.SHARD
                && step.lastTerm() > 0
                && census.lacksHistory(step.survivor(), step.shard());
    }

    /** Of equal logs, one that has all its files is the better. */
    private @Nullable Recovered planWithFiles(int shard, int fallback) {
        Recovered first = planIfStuck(shard, fallback);
        return first == null || !lacksFiles(first)
                ? first
                : first.voters().stream()
                        .map(node -> planIfStuck(shard, node))
                        .filter(other -> other != null && !lacksFiles(other))
                        .findFirst()
                        .orElse(first);
    }

    /** Returns whether a shard is still stuck. Throws unless it would be recovered from the same log as was planned. */
    boolean isStillDue(Recovered step) {
        Recovered now = planIfStuck(step.shard(), step.survivor());
        String shard = Words.shards(List.of(step.shard()));
        if (now == null) {
            return false;
        } else if (now.survivor() != step.survivor()
                || !census.isUp(step.survivor())
                || !step.missing().containsAll(now.missing())
                || (step.other() != null && now.other() == null)
                || !continues(census.replica(step.survivor(), step.shard()), step.lastTerm(), step.lastStamp())
                || step.stamp() > step.lastStamp()
                || !now.voters().containsAll(step.voters())
                || step.voters().indexOf(step.survivor()) != 0
                || Set.copyOf(step.voters()).size() < step.voters().size()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The replicas of %s have changed since the preview. Preview again.".formatted(shard));
        }
        return true;
    }

    /** Returns whether a log is one that ended there, or has only grown in that term: a leader without a majority still appends. */
    static boolean continues(@Nullable ReplicaStatus replica, long lastTerm, long lastStamp) {
        return replica == null ? lastTerm == 0 : replica.lastTerm() == lastTerm && replica.lastStamp() >= lastStamp;
    }

    BraidException needless(int shard) {
        String why = census.isLed(shard)
                ? "has a majority, and needs no recovery."
                : "has enough replicas up, and will elect a leader if they can reach each other.";
        return new BraidException(
                ErrorCode.CONFLICT, "Nothing was changed: " + Words.shards(List.of(shard)) + " " + why);
    }

    /**
     * Returns null if the shard needs no help.
     *
     * @param preferred the survivor if no log is better than its own; if there is none, the shard starts empty there
     */
    private @Nullable Recovered planIfStuck(int shard, int preferred) {
        Set<Integer> missing = nodesOf(shard);
        missing.addAll(nodesOfBetterLog(shard, missing));
        Map<Integer, ReplicaStatus> found = new TreeMap<>();
        for (int node : List.copyOf(missing)) {
            ReplicaStatus replica = census.replica(node, shard);
            if (replica != null) {
                found.put(node, replica);
                missing.addAll(replica.members().voters());
            }
        }
        missing.removeIf(node -> found.containsKey(node) && found.get(node).lastIndex() > 0);
        // Only the survivor may depend on the preference, or the check of a plan would come to other voters.
        ReplicaStatus top = found.values().stream().max(BY_LOG).orElse(null);
        List<Integer> ranked = found.keySet().stream()
                .sorted(Comparator.<Integer, ReplicaStatus>comparing(found::get, BY_LOG.reversed())
                        .thenComparing(node -> node != preferred || BY_LOG.compare(found.get(node), top) < 0))
                .toList();
        int survivor = ranked.isEmpty() ? preferred : ranked.get(0);
        ReplicaStatus best = found.get(survivor);
        if (census.isLed(shard) || (best != null && canElect(best))) {
            return null;
        }
        if (best != null && Ids.mayClash(catalog, best)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("The best log of %s, on node %d, is of a history that the cluster has left, and its changes could pass for"
                                    + " those of newer tables. Start the missing nodes %s, or stop node %2$d to recover without it.")
                            .formatted(Words.shards(List.of(shard)), survivor, missing));
        }
        boolean superseded = best != null && mayBeSuperseded(best, missing);
        // The rest of its log is kept too, but a deposed leader's may differ from what the others committed.
        long safe = best == null
                ? Stamps.NONE
                : Math.min(safePoint(best, found), superseded ? sharedWithLaterEra(shard) : Long.MAX_VALUE);
        return new Recovered(
                shard,
                survivor,
                safe,
                List.copyOf(missing),
                streamsByShard.getOrDefault(shard, List.of()),
                best == null ? 0 : best.lastTerm(),
                best == null ? Stamps.NONE : best.lastStamp(),
                Stream.concat(Stream.of(survivor), ranked.stream())
                        .distinct()
                        .limit(ReplicaSets.COPIES)
                        .toList(),
                best == null || superseded || couldCommitAlone(missing, best.members())
                        ? null
                        : otherSurvivor(best, ranked.subList(1, ranked.size()), found),
                catalog.recoveries().size(),
                silent,
                catalog.dates()
                        .millisOf(
                                shard == Catalog.SHARD
                                        ? Succession.of(catalog, shard).lastDatedThrough(safe)
                                        : safe),
                false);
    }

    /**
     * Returns the last stamp of the best log that no other history can lack. What a majority took from the leader of the term
     * in which they still are is in every later leader's log, even if none of them heard that it was committed.
     */
    private static long safePoint(ReplicaStatus best, Map<Integer, ReplicaStatus> found) {
        Map<Integer, Long> ends = new TreeMap<>();
        found.forEach((node, replica) -> {
            if (replica.lastTerm() == best.lastTerm() && replica.term() == best.lastTerm()) {
                ends.put(node, replica.lastStamp());
            }
        });
        return ends.values().stream()
                .filter(end -> best.members().hasMajority(node -> ends.getOrDefault(node, Stamps.NONE) >= end))
                .reduce(best.sureStamp(), Math::max);
    }

    /** Returns whether a later era than a log's may have served. A survivor does so before its era is on record. */
    private boolean mayBeSuperseded(ReplicaStatus log, Set<Integer> missing) {
        Takeover unfinished = catalog.get(Schema.TAKEOVER, log.shard());
        return Succession.of(catalog, log.shard()).hasEnded(log.lastTerm())
                || (unfinished != null && missing.contains(unfinished.survivor()));
    }

    /**
     * Returns a stamp up to which a superseded log has what the later era's readers have seen, if it goes that far. It parted
     * from theirs at an earlier recovery's safe point. The catalog does not say at which, so the lowest counts.
     */
    private long sharedWithLaterEra(int shard) {
        if (shard == Catalog.SHARD) {
            return Long.MAX_VALUE;
        }
        return Catalog.Recovery.concerning(List.of(shard), catalog.recoveries()).stream()
                .mapToLong(recovery -> recovery.keptIn(shard))
                .min()
                .orElse(Stamps.NONE);
    }

    /** Until a recovery is carried out, the nodes that it left out keep their replicas, and may be the better choice. */
    private Set<Integer> nodesOf(int shard) {
        Holding holding = catalog.holding(shard);
        if (holding == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "There is no shard %d: the cluster has %s.".formatted(shard, Words.ranges(catalog.shardIds())));
        }
        Set<Integer> nodes = new TreeSet<>(holding.replicas());
        holding.target().stream()
                .filter(node -> census.replica(node, shard) != null)
                .forEach(nodes::add);
        Takeover unfinished = catalog.get(Schema.TAKEOVER, shard);
        if (unfinished != null) {
            nodes.addAll(unfinished.missing());
        }
        return nodes;
    }

    /** A catalog that was recovered from an old copy may not know where the shard is. Any node may then have its best log. */
    private List<Integer> nodesOfBetterLog(int shard, Set<Integer> named) {
        return census.reports().stream()
                .map(Report::node)
                .filter(node -> is(node, shard, replica -> replica.lastIndex() > 0))
                .max(Comparator.<Integer, ReplicaStatus>comparing(node -> replicaOn(node, shard), BY_LOG)
                        .thenComparing(named::contains))
                .filter(best -> !named.contains(best))
                .map(best -> Stream.concat(Stream.of(best), replicaOn(best, shard).members().voters().stream())
                        .toList())
                .orElse(List.of());
    }

    private ReplicaStatus replicaOn(int node, int shard) {
        return Objects.requireNonNull(census.replica(node, shard));
    }

    /** Replicas that an earlier recovery has left out are set aside, and elect nobody. Nor does an only voter that may have lost its members. */
    private boolean canElect(ReplicaStatus best) {
        int shard = best.shard();
        Members members = best.members();
        return !Succession.of(catalog, shard).hasEnded(best.term())
                && (members.voters().size() > 1 || !isWaitingForOthers(best))
                && (canElectUnanimously(shard, members.presentOrFormer())
                        || members.hasMajority(node -> takesPart(node, shard, ReplicaStatus::trusted)));
    }

    private boolean canElectUnanimously(int shard, List<Integer> voters) {
        boolean oneIsBlank = voters.stream().anyMatch(node -> is(node, shard, ReplicaStatus::blank));
        return voters.stream().allMatch(node -> takesPart(node, shard, replica -> replica.lastIndex() > 0))
                && voters.stream()
                                .filter(node -> is(node, shard, own -> own.blank() || (oneIsBlank && own.doubtful())))
                                .count()
                        < 2;
    }

    private boolean isWaitingForOthers(ReplicaStatus onlyVoter) {
        List<Integer> possible = PossibleVoters.of(onlyVoter.shard(), catalog, census.isLed(Catalog.SHARD));
        return !onlyVoter.trusted()
                && ((onlyVoter.blank() && !onlyVoter.waitingFor().isEmpty())
                        || !possible.stream().allMatch(census::isUp));
    }

    private boolean takesPart(int node, int shard, Predicate<ReplicaStatus> test) {
        return is(node, shard, test.and(replica -> !ReplicaDisposer.isBeingGivenUp(catalog, node, replica)));
    }

    private boolean is(int node, int shard, Predicate<ReplicaStatus> test) {
        ReplicaStatus replica = census.replica(node, shard);
        return replica != null && test.test(replica);
    }

    /** Of four voters or more, as during a move, a leader may also have taken out one that survives. */
    private static boolean couldCommitAlone(Set<Integer> missing, Members members) {
        int present = members.present().size();
        long gone = members.present().stream().filter(missing::contains).count();
        return members.hasMajority(missing::contains) || (present > ReplicaSets.COPIES && 2 * gone >= present);
    }

    private static @Nullable OtherSurvivor otherSurvivor(
            ReplicaStatus best, List<Integer> others, Map<Integer, ReplicaStatus> found) {
        // A disk that may have lost its last writes is no witness. A torn write counts as that only beside a lost disk.
        boolean oneIsBlank = found.values().stream().anyMatch(ReplicaStatus::blank);
        Predicate<ReplicaStatus> isSound = replica -> !replica.blank() && !(oneIsBlank && replica.doubtful());
        for (int node : others) {
            ReplicaStatus other = Objects.requireNonNull(found.get(node));
            if (other.lastIndex() > 0 && best.members().isVoter(node) && isSound.test(best) && isSound.test(other)) {
                // A term has one log, and a later leader's has all that was committed before.
                boolean agrees = other.lastTerm() == best.lastTerm() || other.commitIndex() == other.lastIndex();
                return new OtherSurvivor(node, agrees, best.lastIndex() - other.lastIndex());
            }
        }
        return null;
    }
}
