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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends the certificates of removed nodes. The catalog records those that each node has used, by the hash of their keys.
 * The nodes of a host share one, so it lasts for as long as it is any member's present one.
 */
final class NodeCertificates {
    /** By node. The record outlasts the node. */
    private static final Kind<Used> USED = new Kind<>("certificates/", Used.class);

    private static final int KEPT_A_NODE = 8;

    /** The present one comes first. */
    private record Used(List<String> hashes) {}

    private final NodeContext context;
    private final Catalog catalog;
    private final Map<Link, String> shown = new LinkedHashMap<>();
    private final Map<String, Integer> removedHolders = new HashMap<>();
    private boolean reviewDue;

    NodeCertificates(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
        removedHolders.putAll(findEnded());
        catalog.onChange(this::reviewSoon);
    }

    /** Starts to record certificates, and sees to it that this node's is among them. */
    void serve(Editor editor, String own) {
        editor.serve(DeclareCertificate.class, declared -> editor.edit(draft -> record(draft, declared)));
        if (!own.isEmpty()) {
            Declaration.keep(
                    context,
                    new DeclareCertificate(context.self(), own),
                    () -> usedBy(context.self()).indexOf(own) == 0);
        }
    }

    /** Throws if a link that greets as a node has shown an ended certificate, and closes it if that ends later. */
    void admit(Link link, int node, String hash) {
        BraidException refusal = refusalOf(link, hash);
        if (refusal != null) {
            throw refusal;
        }
        shown.put(link, hash);
        link.onClosed(reason -> shown.remove(link));
        if (!hash.isEmpty() && wasRemovedWithoutRecord(node)) {
            context.loop().execute(() -> {
                var unused = context.leaders().callOnce(new DeclareCertificate(node, hash));
            });
        }
    }

    /** A member that has yet to declare its certificate may have the same, and could then never do so. */
    private boolean wasRemovedWithoutRecord(int node) {
        Schema.Retired retired = catalog.get(Schema.RETIRED, "");
        return retired != null
                && retired.nodes().contains(node)
                && usedBy(node).isEmpty()
                && catalog.members().stream()
                        .noneMatch(member -> usedBy(member.node()).isEmpty());
    }

    private void record(Draft draft, DeclareCertificate declared) {
        List<String> hashes = Stream.concat(Stream.of(declared.hash()), usedBy(declared.node()).stream())
                .distinct()
                .limit(KEPT_A_NODE)
                .toList();
        draft.put(USED, declared.node(), new Used(hashes));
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
            if (refusal != null) {
                link.refuse(refusal);
            }
        });
    }

    /** A conflict stops the node that has dialled. */
    private @Nullable BraidException refusalOf(Link link, String hash) {
        Integer holder = removedHolders.get(hash);
        return holder == null
                ? null
                : new BraidException(
                        link.isDialled() ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
                        ("Node %d was removed, which has ended its certificate. To use its host again, delete the host's"
                                        + " folder in braid-security/hosts, and make another with 'braid security init'.")
                                .formatted(holder));
    }
}
