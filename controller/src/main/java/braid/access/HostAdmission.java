package braid.access;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.access.AccessProtocol.HostWaits;
import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.host.Loop;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.Leaders;
import braid.protocol.SecurityProtocol.AdmitHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catalog's lists of the hosts that an operator has admitted, and of those that wait for that. See {@link NodeCertificates}. */
final class HostAdmission {
    /** Both are by the hash of a certificate's key. */
    private static final Kind<Admitted> ADMITTED = new Kind<>("admitted-host/", Admitted.class);

    private static final Kind<HostWaits> WAITING = new Kind<>("waiting-host/", HostWaits.class);

    private static final int MOST_LISTED = 64;

    /** A host that waits dials again and again, so one that has not for this long has stopped. */
    private static final long SILENCE_MICROS = 15_000_000;

    private record Admitted(String hash) {}

    private final Loop loop;
    private final Leaders leaders;
    private final Catalog catalog;

    /** On the catalog's leader. */
    private final Map<String, Long> heardAt = new HashMap<>();

    HostAdmission(Loop loop, Catalog catalog, Leaders leaders) {
        this.loop = loop;
        this.leaders = leaders;
        this.catalog = catalog;
    }

    void serve(Editor editor, Predicate<String> mustWait) {
        editor.serve(AdmitHost.class, request -> editor.edit(draft -> admit(draft, request.certificate())));
        editor.serve(HostWaits.class, host -> {
            heardAt.put(host.hash(), loop.nowMicros());
            return catalog.get(WAITING, host.hash()) != null
                    ? completedFuture(new Done())
                    : editor.edit(draft -> {
                        if (mustWait.test(host.hash()) && waiting().size() < MOST_LISTED) {
                            draft.put(WAITING, host.hash(), host);
                        }
                    });
        });
        editor.onLeading(() -> {
            waiting().forEach(host -> heardAt.put(host.hash(), loop.nowMicros()));
            return completedFuture(null);
        });
        editor.whileLeading(SILENCE_MICROS / 3, () -> forgetSilent(editor));
    }

    boolean isAdmitted(String hash) {
        return catalog.get(ADMITTED, hash) != null;
    }

    /** Lists a host as waiting, and returns what to tell it. */
    BraidException turnAway(int node, String hash) {
        loop.execute(() -> {
            var unused = leaders.callOnce(new HostWaits(node, hash));
        });
        return new BraidException(ErrorCode.UNAVAILABLE, remedyFor(hash));
    }

    static String remedyFor(String hash) {
        return "The cluster may have forgotten the removal of a host, as after a restore, and does not know this host's"
                + " certificate. If the host is good, run 'braid node admit " + hash + "'.";
    }

    /** Returns which hosts wait and what ends that, or null if none does. */
    @Nullable
    String describe() {
        List<HostWaits> waiting = waiting();
        return waiting.isEmpty()
                ? null
                : waiting.stream()
                        .map(host -> "node %d with %s".formatted(host.node(), host.hash()))
                        .collect(Collectors.joining(
                                ", ",
                                "Hosts with unknown certificates wait: ",
                                ". Stop each, or if it is good, run the 'braid node admit' that its own log gives."));
    }

    private void admit(Draft draft, String hash) {
        require(
                TokenStore.HASH.matcher(hash).matches(),
                "A certificate's hash has 64 hexadecimal digits. Copy it from the log of the node that waits.");
        if (catalog.get(WAITING, hash) != null) {
            draft.put(ADMITTED, hash, new Admitted(hash));
            draft.remove(WAITING, hash);
        } else if (!isAdmitted(hash)) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "No host with that certificate waits. Start its node, and copy the hash from its log.");
        }
    }

    private CompletableFuture<?> forgetSilent(Editor editor) {
        heardAt.values().removeIf(heard -> loop.nowMicros() - heard > SILENCE_MICROS);
        List<HostWaits> silent = waiting().stream()
                .filter(host -> !heardAt.containsKey(host.hash()))
                .toList();
        return silent.isEmpty()
                ? completedFuture(null)
                : editor.edit(draft -> silent.forEach(host -> draft.remove(WAITING, host.hash())));
    }

    private List<HostWaits> waiting() {
        return catalog.all(WAITING, "");
    }
}
