package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.client.Admin;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Saved;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The table {@code drafts}, which is dropped and made anew while clients write to it. The new table must have every write that a
 * later client got acknowledged, from sequence number 1, and nothing of the old. A cursor of the old table must not work.
 */
final class ReusedTable {
    static final String NAME = "drafts";
    private static final int BURST = 5;

    private final SimCluster cluster;
    private final BraidClient oldClient;
    private final MarkedValues oldValues;
    private final Consumer<String> log;
    private final Admin admin;
    private final Feed old;
    private final Cursor oldCursor;
    private final Map<String, CompletableFuture<Saved>> newWrites = new TreeMap<>();
    private @Nullable Table newTable;
    private @Nullable BraidClient newClient;
    private @Nullable CompletableFuture<?> step;
    private boolean isMadeAnew;

    ReusedTable(SimCluster cluster, Admin admin, BraidClient oldClient, MarkedValues oldValues, Consumer<String> log) {
        this.cluster = cluster;
        this.oldClient = oldClient;
        this.oldValues = oldValues;
        this.log = log;
        this.admin = admin;
        this.old = cluster.world.await(admin.createTable(NAME, 6));
        cluster.world.await(writeOld()); // From now on that writer means this table.
        this.oldCursor = readAll().get(0).cursor();
    }

    int oldId() {
        return old.id();
    }

    void writeSome() {
        for (int i = 0; i < BURST; i++) {
            if (step == null) {
                var unused = writeOld();
            } else if (newClient != null) {
                String key = "new" + newWrites.size();
                newWrites.put(key, newClient.writer().put(NAME, Bytes.utf8(key), Bytes.utf8(key)));
            }
        }
    }

    /** Drops the old table if it is there, which a loss can undo, or else makes the new one. */
    void moveOn() {
        if (step != null && !step.isDone()) {
            return;
        }
        step = admin.list().thenCompose(feeds -> {
            Feed present = feeds.stream()
                    .filter(feed -> feed.name().equals(NAME))
                    .findAny()
                    .orElse(null);
            isMadeAnew = present != null && present.identity() != old.identity();
            if (present != null && isMadeAnew) {
                newTable = present.tables().get(0);
                newClient = newClient == null ? cluster.client(cluster.newHost("drafter")) : newClient;
                return CompletableFuture.<Void>completedFuture(null);
            }
            log.accept((present == null ? "making anew" : "dropping") + " the table " + NAME);
            return present == null
                    ? admin.createTable(NAME, 6).thenAccept(made -> {})
                    : admin.previewDropTable(NAME)
                            .thenCompose(drop -> drop.identity() == old.identity()
                                    ? admin.dropTable(drop)
                                    : CompletableFuture.completedFuture(null));
        });
    }

    boolean isMadeAnew() {
        return isMadeAnew && newWrites.values().stream().allMatch(CompletableFuture::isDone);
    }

    void verify() {
        if (cluster.history.loss() != null) {
            // What was known before the loss may no longer hold.
            cluster.await("the last order about " + NAME, requireNonNull(step)::isDone, this::toString);
            isMadeAnew = false;
            cluster.await(
                    NAME + " to be made anew",
                    () -> {
                        moveOn();
                        return isMadeAnew();
                    },
                    this::toString);
            newClient = cluster.client(cluster.newHost("drafter"));
            newWrites.clear();
        }
        writeSome();
        cluster.await("the writes to " + NAME, this::isMadeAnew, this::toString);
        Table table = requireNonNull(newTable);
        Map<Integer, Change> lastChanges = new HashMap<>();
        Set<String> keys = new HashSet<>();
        for (Change change : readAll()) {
            check(change.keyText().startsWith("new"), "A new table has a change of a dropped one", change);
            Change last = lastChanges.put(change.partition(), change);
            check(
                    ShortLivedTables.followsOn(cluster, table.slotOf(change.partition()), last, change),
                    "A new table lacks a change",
                    change);
            keys.add(change.keyText());
        }
        newWrites.forEach((key, outcome) -> check(
                outcome.isCompletedExceptionally() || keys.contains(key),
                "A new table lacks an acknowledged write",
                key));
        check(!keys.isEmpty(), "A new table takes no writes");
        try {
            read(ReadOptions.feed(NAME).wholeFeed().from(Start.after(oldCursor)));
            throw new AssertionError("The cursor of a dropped table works");
        } catch (BraidException refusal) {
            check(refusal.code() == ErrorCode.CURSOR_FOREIGN, "The cursor of a dropped table fails wrongly", refusal);
        }
    }

    @Override
    public String toString() {
        return NAME + (isMadeAnew ? " is" : " is not") + " made anew, after " + step;
    }

    private CompletableFuture<Saved> writeOld() {
        return oldClient.writer().put(NAME, Bytes.utf8("old" + cluster.random().nextInt(100)), oldValues.next());
    }

    private List<Change> readAll() {
        return read(ReadOptions.feed(NAME).wholeFeed().from(Start.earliest()));
    }

    private List<Change> read(ReadOptions options) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader = cluster.world.await(cluster.operator.openReader(options.untilNow()))) {
            cluster.await(
                    "a reader of " + NAME,
                    () -> {
                        for (Batch batch; (batch = reader.poll()) != null; ) {
                            batch.forEach(changes::add);
                        }
                        return reader.isFinished();
                    },
                    changes::toString);
        }
        return changes;
    }
}
