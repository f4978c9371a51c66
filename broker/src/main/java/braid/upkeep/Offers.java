package braid.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.history.History;
import braid.history.Outline;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.upkeep.UpkeepProtocol.OfferFiles;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The left-out replicas that wait to be deleted after a forced recovery. They may have the last sound copy of a file, so they
 * go only once this node has read all its own, and until then they serve its repairs.
 */
final class Offers {
    /** An offer is repeated several times a second. A check counts only while the offers that asked for it go on. */
    private static final long LIFE_MICROS = 10_000_000;

    private static final int PARTS_AT_ONCE = 16;

    private record Heard(OfferFiles offer, long atMicros) {}

    private static final class Open {
        final Map<Integer, Heard> byNode = new TreeMap<>();

        @Nullable
        CompletableFuture<Boolean> checked;
    }

    private final Loop loop;
    private final IdentityHashMap<History, Open> open = new IdentityHashMap<>();

    Offers(Loop loop) {
        this.loop = loop;
    }

    CompletableFuture<Done> onOffer(int node, OfferFiles offer, History history) {
        Open offers = open.computeIfAbsent(history, same -> new Open());
        offers.byNode.put(node, new Heard(offer, loop.nowMicros()));
        CompletableFuture<Boolean> checked = offer.wantsCheck() ? offers.checked : completedFuture(true);
        if (checked == null) {
            checked = checkFrom(history, 0, 0, history.durable().through());
            offers.checked = checked;
        }
        return Futures.within(loop, LIFE_MICROS / 50, checked, false).thenApply(finished -> {
            if (!finished || !history.isWhole()) {
                throw new BraidException(
                        ErrorCode.BUSY, "The history of shard " + offer.shard() + " is being checked or repaired.");
            }
            return new Done();
        });
    }

    void round() {
        open.values()
                .forEach(offers ->
                        offers.byNode.values().removeIf(each -> loop.nowMicros() - each.atMicros > LIFE_MICROS));
        open.values()
                .removeIf(offers -> offers.byNode.isEmpty() && (offers.checked == null || offers.checked.isDone()));
    }

    /** Returns the offers by node. */
    Map<Integer, OfferFiles> to(History history) {
        Map<Integer, OfferFiles> found = new TreeMap<>();
        open.getOrDefault(history, new Open()).byNode.forEach((node, heard) -> found.put(node, heard.offer));
        return found;
    }

    /** Cuts an offered file down to the windows that both logs have. After the last shared change, each may have sealed elsewhere. */
    static Outline sharedPart(Outline theirs, OfferFiles offer, History own) {
        if (offer.appliedNoMore()) {
            return theirs;
        }
        long[] ends = Arrays.stream(theirs.windowEnds())
                .filter(end -> end <= offer.shared())
                .toArray();
        long last = ends.length == 0 ? theirs.start() : ends[ends.length - 1];
        if (last == own.nextStartAfter(theirs.start()) && theirs.ended() && last == theirs.through()) {
            return theirs;
        }
        int sure = last == own.durable().through() ? ends.length : Math.max(0, ends.length - 1);
        return new Outline(theirs.start(), Arrays.copyOf(ends, sure), false, true);
    }

    /** The reading itself notes any damage. */
    private CompletableFuture<Boolean> checkFrom(History history, long stamp, int part, long through) {
        if (stamp < history.trimmedThrough()) {
            return checkFrom(history, history.trimmedThrough(), 0, through);
        } else if (stamp >= through) {
            return completedFuture(true);
        }
        return history.copies()
                .check(stamp, part, PARTS_AT_ONCE)
                .exceptionally(refusal -> null)
                .thenCompose(read -> {
                    if (read == null) {
                        boolean trimmed = stamp < history.trimmedThrough();
                        return checkFrom(history, trimmed ? stamp : history.nextStartAfter(stamp), 0, through);
                    }
                    return read.nextPart() < read.outline().parts()
                            ? checkFrom(history, stamp, read.nextPart(), through)
                            : checkFrom(history, read.outline().through(), 0, through);
                });
    }
}
