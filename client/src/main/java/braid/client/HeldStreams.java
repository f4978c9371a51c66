package braid.client;

import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.HandOff;
import braid.protocol.GroupProtocol.Grant;
import braid.protocol.GroupProtocol.Report;
import braid.protocol.GroupProtocol.Synced;
import braid.protocol.GroupProtocol.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where a worker's two threads meet: the loop writes down what the group has decided, and the consumer what it has
 * done about it. No callback runs under this lock.
 */
final class HeldStreams {
    /** The consumer must open this holding's stream, or else close it. */
    record Chore(HeldStream holding, boolean open) {}

    /** What the group was last known to grant. */
    private final Map<Integer, HeldStream> granted = new TreeMap<>();
    /** What the consumer is reading, which may include streams that have just been taken away. */
    private final Map<Integer, HeldStream> open = new TreeMap<>();

    /** By stream, what was done and not saved when the group took the stream away, until a commit has failed for it. */
    private final Map<Integer, Cursor> unsaved = new TreeMap<>();

    private int streamsKnown;
    private int streamsInGroup;
    private int recoveries;
    private boolean moreToCome = true;
    private boolean choresMayBeDue;

    HeldStreams(int streamsKnown) {
        this.streamsKnown = streamsKnown;
    }

    /** Takes the coordinator's word, and returns whether the consumer should look. */
    synchronized boolean apply(Synced synced) {
        Map<Integer, Long> epochs = new HashMap<>();
        synced.grants().forEach(grant -> epochs.put(grant.stream(), grant.epoch()));
        for (HeldStream holding : List.copyOf(granted.values())) {
            if (epochs.getOrDefault(holding.grant.stream(), 0L) != holding.grant.epoch()) {
                fence(holding);
            }
        }
        synced.grants().forEach(this::apply);
        choresMayBeDue |= moreToCome != synced.moreToCome() || streamsInGroup != synced.streams();
        moreToCome = synced.moreToCome();
        streamsInGroup = synced.streams();
        recoveries = synced.recoveries();
        return choresMayBeDue;
    }

    synchronized void fenceAll() {
        granted.values().stream()
                .filter(holding -> holding.tenure == Tenure.RELEASED)
                .forEach(this::noteUnsaved);
        List.copyOf(granted.values()).forEach(this::fence);
        moreToCome = true;
    }

    synchronized List<Report> reports() {
        return granted.values().stream()
                .map(holding -> holding.report(recoveries))
                .toList();
    }

    synchronized int streamsKnown() {
        return streamsKnown;
    }

    /** Notes that a commit of these has failed, so that no later one fails for those that have gone. */
    synchronized void onCommitFailed(List<HeldStream> some) {
        for (HeldStream holding : some) {
            if (holding.fenced) {
                holding.saved = null;
                unsaved.remove(holding.grant.stream());
            }
        }
    }

    synchronized boolean isAnyFenced(List<HeldStream> some) {
        return some.stream().anyMatch(holding -> holding.fenced);
    }

    /** Returns, once, that progress has gone with a stream, and has not been made again. */
    synchronized boolean takeLostProgress() {
        boolean isLost = unsaved.values().stream().anyMatch(done -> {
            HeldStream regained = open.get(done.stream());
            return regained == null || !regained.isDoneThrough(done);
        });
        unsaved.clear();
        return isLost;
    }

    synchronized @Nullable Chore nextChore() {
        if (!choresMayBeDue) {
            return null;
        }
        for (HeldStream holding : open.values()) {
            if (holding.fenced || holding.tenure == Tenure.REVOKED) {
                return new Chore(holding, false);
            }
        }
        for (HeldStream holding : granted.values()) {
            if (holding.tenure != Tenure.RELEASED && holding.subscription == null) {
                return new Chore(holding, holding.tenure == Tenure.HELD);
            }
        }
        choresMayBeDue = false;
        return null;
    }

    synchronized void onOpened(HeldStream holding, Subscription subscription, Cursor start, boolean isOwn) {
        holding.onOpened(subscription, start);
        holding.isUnconfirmed = isOwn;
        holding.saved = isOwn ? null : start;
        open.put(holding.grant.stream(), holding);
    }

    synchronized void onClosed(HeldStream holding) {
        if (holding.fenced) {
            noteUnsaved(holding);
        }
        open.remove(holding.grant.stream());
        holding.tenure = Tenure.RELEASED;
        holding.waitingAt = null;
    }

    synchronized List<HeldStream> opened() {
        return new ArrayList<>(open.values());
    }

    /** Notes a batch on its way to the consumer, and returns whether the coordinator must hear at once. */
    synchronized boolean onDelivered(Batch batch) {
        HeldStream holding = opened(batch.stream());
        boolean confirms = holding.isUnconfirmed;
        holding.onDelivered(batch);
        HandOff handOff = batch.page().handOff();
        if (handOff == null) {
            return confirms && open.values().stream().noneMatch(other -> other.isUnconfirmed);
        }
        streamsKnown = Math.max(streamsKnown, handOff.streams());
        holding.waitingAt = handOff;
        if (handOff.givers().isEmpty()) {
            pass(holding);
        }
        holding.hasJustArrived();
        return true;
    }

    /** Records progress, and returns whether the coordinator must hear at once. */
    synchronized boolean markDone(Cursor cursor) {
        HeldStream holding = opened(cursor.stream());
        if (!holding.markDone(cursor)) {
            throw new BraidException(
                    ErrorCode.FENCED,
                    "The worker has not been given stream " + cursor.stream() + " that far since it last gained it.");
        }
        return holding.hasJustArrived();
    }

    synchronized boolean areDeliveredThrough(long stamp) {
        return !moreToCome && streamsInGroup >= streamsKnown && areGrantedDeliveredThrough(stamp);
    }

    /** Returns what other workers must do before this one can read up to a stamp, or null. */
    synchronized @Nullable BraidException obstacle(long lastStamp) {
        for (HeldStream holding : open.values()) {
            if (holding.waitingAt != null) {
                return new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Stream %s waits at a hand-off, until the group has processed streams %s up to there."
                                .formatted(holding.grant.stream(), holding.waitingAt.givers()));
            }
        }
        return moreToCome && lastStamp != SubscriptionSet.NEVER && areGrantedDeliveredThrough(lastStamp)
                ? new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Another worker holds streams that may yet fall to this one, when it lets them go or its session ends.")
                : null;
    }

    private boolean areGrantedDeliveredThrough(long stamp) {
        return granted.values().stream()
                .allMatch(holding -> holding.tenure == Tenure.RELEASED || holding.isDeliveredThrough(stamp));
    }

    private void apply(Grant grant) {
        HeldStream holding = granted.get(grant.stream());
        if (holding == null) {
            holding = new HeldStream(grant);
            granted.put(grant.stream(), holding);
            choresMayBeDue = true;
        }
        holding.startInDoubt = grant.startInDoubt();
        if (holding.saved != null) {
            holding.saved = grant.start();
        }
        if (grant.revoked() && holding.tenure == Tenure.HELD) {
            holding.tenure = Tenure.REVOKED;
            choresMayBeDue = true;
        }
        if (holding.waitingAt != null && holding.waitingAt.stamp() == grant.mayPass()) {
            pass(holding);
        }
    }

    private void noteUnsaved(HeldStream holding) {
        Cursor done = holding.unsaved();
        if (done != null) {
            unsaved.merge(done.stream(), done, (earlier, later) -> earlier.compareTo(later) > 0 ? earlier : later);
        }
    }

    private void fence(HeldStream holding) {
        granted.remove(holding.grant.stream());
        holding.fenced = holding.tenure != Tenure.RELEASED;
        choresMayBeDue = true;
    }

    private static void pass(HeldStream holding) {
        holding.waitingAt = null;
        if (holding.subscription != null) {
            holding.subscription.slot.pass();
        }
    }

    private HeldStream opened(int stream) {
        HeldStream holding = open.get(stream);
        if (holding == null) {
            throw new BraidException(ErrorCode.FENCED, "The worker does not hold stream " + stream + ".");
        }
        return holding;
    }
}
