package braid.access;

import braid.access.AccessProtocol.DeclareCertificate;
import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.catalog.Schema;
import braid.link.Link;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the certificates of removed nodes. The catalog records those that each node has used, by the hash of their keys.
 * The nodes of a host share one, so it lasts for as long as it is any member's present one.
 *
 * <p>Once the catalog may lack the certificate of a removed node, any that it does not know waits for {@link HostAdmission}.
 * A node on a backup cannot wait for the restore's record to learn that, so until it has joined it lets no stranger dial in.
 */
final class NodeCertificates {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCertificates.class);

    /** By node. The record outlasts the node. */
    private static final Kind<Used> USED = new Kind<>("certificates/", Used.class);

    /** There is one, named by the empty string, from the first restore or recovery that may have lost a removal. */
    private static final Kind<Incomplete> INCOMPLETE = new Kind<>("certificates-incomplete/", Incomplete.class);

    /** A full list may have lost earlier ones, so the removal of its node is like one without a record. */
    private static final int KEPT_A_NODE = 8;

    /** A member that is linked already when its certificate comes into doubt has at least this long to declare it. */
    private static final long GRACE_MICROS = 10_000_000;

    private record Incomplete(int recoveries) {}

    /** The present one comes first. */
    private record Used(List<String> hashes) {}

    private final NodeContext context;
    private final Catalog catalog;
    private final Map<Link, String> shown = new LinkedHashMap<>();
    private final Map<String, Integer> removedHolders = new HashMap<>();
    private final HostAdmission admission;
    private final Lease lease;

    /** The last certificates that this process has shown. The present one comes first. */
    private List<String> own;

    private @Nullable Declaration declaration;

    /** The members' certificates while others must be admitted, and otherwise none. */
    private Set<String> trusted = Set.of();

    private Set<Link> doubtedLastRound = Set.of();
    private int roundsWithoutLease;
    private boolean reviewDue;
    private boolean hasSaidThatItWaits;

    NodeCertificates(NodeContext context, HostAdmission admission, Lease lease, String own) {
        this.lease = lease;
        this.admission = admission;
        this.own = List.of(own);
        this.context = context;
        this.catalog = context.catalog();
        removedHolders.putAll(findEnded());
        catalog.onChange(this::reviewSoon);
        trusted = findTrusted();
        catalog.onChange(() -> {
            trusted = findTrusted();
            turnAwayUnknown(link -> !isMember(link.node()));
        });
        context.loop().every(GRACE_MICROS, () -> {
            roundsWithoutLease = lease.isHeld() ? 0 : roundsWithoutLease + 1;
            turnAwayUnknown(doubtedLastRound::contains);
            doubtedLastRound = roundsWithoutLease > 0 ? Set.of() : Set.copyOf(unknownLinks());
        });
    }

    /** Starts to record certificates, and sees to it that this node's is among them. */
    void serve(Editor editor) {
        admission.serve(editor, this::mustWait);
        editor.onLoss(draft ->
                draft.put(INCOMPLETE, "", new Incomplete(catalog.recoveries().size())));
        editor.serve(DeclareCertificate.class, declared -> editor.edit(draft -> record(draft, declared)));
        if (!own.get(0).isEmpty()) {
            declaration = Declaration.keep(
                    context, () -> undeclared().map(hash -> new DeclareCertificate(context.self(), hash)));
        }
    }

    /** Takes note that this node shows another certificate from now on. Throws if that has ended, since declaring it would revive it. */
    void renew(String hash) {
        Integer holder = findEnded().get(hash);
        if (holder != null) {
            throw ended(holder, ErrorCode.CONFLICT);
        }
        own = withPresent(hash, own);
        if (declaration != null) {
            declaration.sendIfDue();
        }
    }

    /** One that was replaced before the catalog heard of it must end with the node too. The present one is declared last. */
    private Optional<String> undeclared() {
        List<String> recorded = usedBy(context.self());
        return own.stream()
                .filter(hash -> !recorded.contains(hash))
                .reduce((newer, older) -> older)
                .or(() -> Optional.of(own.get(0)).filter(present -> recorded.indexOf(present) != 0));
    }

    /** Throws if a link that greets as a node has shown an ended or unadmitted certificate, and closes it if that comes to be so. */
    void admit(Link link, int node, String hash) {
        BraidException refusal = refusalOf(link, hash);
        if (refusal != null) {
            throw refusal;
        }
        if (mustWait(hash) && !mayBeNeededToElect(link, node, hash)) {
            throw admission.turnAway(node, hash);
        }
        if (!lease.isHeld() && !link.isDialled() && !isMember(node) && isAnothers(hash)) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "Node %d knows this host's certificate as another node's, and has not heard from the catalog whether that was removed."
                            .formatted(context.self()));
        }
        if (catalog.mayBeBackup() && !link.isDialled() && isStranger(hash)) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "Node %d has started on a copy of its folder, which does not know this host's certificate."
                            .formatted(context.self()));
        }
        shown.put(link, hash);
        link.onClosed(reason -> {
            shown.remove(link);
            if (!hasSaidThatItWaits && HostAdmission.remedyFor(own.get(0)).equals(reason.getMessage())) {
                hasSaidThatItWaits = true;
                LOG.warn("This node waits. {}", reason.getMessage());
            }
        });
    }

    /** A node's link to itself shows no certificate. */
    private boolean mustWait(String hash) {
        return !trusted.isEmpty() && !hash.isEmpty() && !trusted.contains(hash) && !admission.isAdmitted(hash);
    }

    /** Admitting a host takes the catalog, which may need that host's vote. So while that stays down, answering at a member's address will do. */
    private boolean mayBeNeededToElect(Link link, int node, String hash) {
        return roundsWithoutLease > 0 && !lease.isHeld() && isMember(node) && (link.isDialled() || hasAnswered(hash));
    }

    private boolean hasAnswered(String hash) {
        return shown.entrySet().stream()
                .anyMatch(each -> each.getKey().isDialled() && each.getValue().equals(hash));
    }

    /** One that this node shows itself ends with no other node's removal. */
    private boolean isAnothers(String hash) {
        return !own.contains(hash)
                && catalog.members().stream()
                        .anyMatch(member -> usedBy(member.node()).contains(hash));
    }

    /** A host that has answered at a member's address is none, since the restore may need its vote. */
    private boolean isStranger(String hash) {
        Set<String> known = findKnown();
        return !known.isEmpty()
                && !hash.isEmpty()
                && !known.contains(hash)
                && !admission.isAdmitted(hash)
                && !hasAnswered(hash);
    }

    private Set<String> findTrusted() {
        return catalog.get(INCOMPLETE, "") == null && !hasRemovalWithoutRecord() ? Set.of() : findKnown();
    }

    /** A node whose own certificate is new judges no other's, or nodes that all got new ones at once would elect no leader. */
    private Set<String> findKnown() {
        Set<String> known = catalog.members().stream()
                .flatMap(member -> usedBy(member.node()).stream())
                .collect(Collectors.toSet());
        return own.stream().anyMatch(known::contains) ? known : Set.of();
    }

    /** While a member has yet to declare its certificate, the cluster may only just have been secured. */
    private boolean hasRemovalWithoutRecord() {
        Schema.Retired retired = catalog.get(Schema.RETIRED, "");
        return retired != null
                && retired.nodes().stream()
                        .map(this::usedBy)
                        .anyMatch(used -> used.isEmpty() || used.size() == KEPT_A_NODE)
                && catalog.members().stream()
                        .noneMatch(member -> usedBy(member.node()).isEmpty());
    }

    /** An ended certificate has its own refusal, which comes a little later. */
    private List<Link> unknownLinks() {
        if (trusted.isEmpty()) {
            return List.of();
        }
        Set<String> ended = findEnded().keySet();
        return shown.entrySet().stream()
                .filter(each -> mustWait(each.getValue()) && !ended.contains(each.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The host is told why when it dials again. */
    private void turnAwayUnknown(Predicate<Link> isDue) {
        unknownLinks().stream().filter(isDue).forEach(Link::close);
    }

    private void record(Draft draft, DeclareCertificate declared) {
        draft.put(USED, declared.node(), new Used(withPresent(declared.hash(), usedBy(declared.node()))));
    }

    private static List<String> withPresent(String hash, List<String> earlier) {
        return Stream.concat(Stream.of(hash), earlier.stream())
                .distinct()
                .limit(KEPT_A_NODE)
                .toList();
    }

    private List<String> usedBy(int node) {
        Used used = catalog.get(USED, node);
        return used == null ? List.of() : used.hashes;
    }

    private Map<String, Integer> findEnded() {
        Map<String, Integer> ended = new HashMap<>();
        Schema.Retired retired = catalog.get(Schema.RETIRED, "");
        if (retired != null) {
            retired.nodes().forEach(node -> usedBy(node).forEach(hash -> ended.put(hash, node)));
            catalog.members()
                    .forEach(member -> usedBy(member.node()).stream().limit(1).forEach(ended::remove));
        }
        return ended;
    }

    /** The command that removes a node may have come through it, and must still get its answer. */
    private void reviewSoon() {
        if (reviewDue) {
            return;
        }
        reviewDue = true;
        Map<String, Integer> due = findEnded();
        context.loop().schedule(TokenGuard.LAST_ANSWER_MICROS, () -> {
            Map<String, Integer> ended = findEnded();
            due.keySet().retainAll(ended.keySet());
            end(due);
            reviewDue = false;
            if (!due.equals(ended)) {
                reviewSoon();
            }
        });
    }

    private void end(Map<String, Integer> ended) {
        removedHolders.clear();
        removedHolders.putAll(ended);
        new LinkedHashMap<>(shown).forEach((link, hash) -> {
            BraidException refusal = refusalOf(link, hash);
            if (refusal != null && isMember(link.node())) {
                link.close(); // It may have a new certificate by now, and is told why if it shows this one again.
            } else if (refusal != null) {
                link.refuse(refusal);
            }
        });
    }

    /** A conflict stops the node that has dialled. */
    private @Nullable BraidException refusalOf(Link link, String hash) {
        Integer holder = removedHolders.get(hash);
        return holder == null ? null : ended(holder, link.isDialled() ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT);
    }

    private boolean isMember(int node) {
        return catalog.members().stream().anyMatch(member -> member.node() == node);
    }

    private static BraidException ended(int holder, ErrorCode code) {
        return new BraidException(
                code,
                ("Node %d was removed, which has ended its certificate. To use its host again, delete the host's"
                                + " folder in braid-security/hosts, and make another with 'braid security init'.")
                        .formatted(holder));
    }
}
