package braid.audit.drive;

import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.CursorStore;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A group whose workers keep joining, leaving and crashing. With its own cursors, this object is the database that
 * saves each batch with its cursor, and the record is what that database has committed.
 */
final class NativeGroup implements CursorStore {
    private final Scene scene;
    private final boolean ownCursors;
    private final String name;
    private final Map<Integer, Long> epochs = new HashMap<>();
    private final Map<Integer, Cursor> cursors = new HashMap<>();

    private NativeGroup(Scene scene, String name, boolean ownCursors) {
        this.scene = scene;
        this.ownCursors = ownCursors;
        this.name = name;
    }

    static void start(Scene scene, String name, boolean ownCursors) {
        NativeGroup group = new NativeGroup(scene, name, ownCursors);
        scene.spawnReader(
                name, ownCursors ? Role.EXACT : Role.GROUP, 2, (reader, thread, random) -> group.work(random));
    }

    /** Runs one worker after another. */
    private void work(Random random) {
        GroupOptions shared = GroupOptions.of(scene.feed + "-" + name, scene.feed)
                .startingAt(Start.earliest())
                .sessionTimeout(Scene.TIMEOUT);
        GroupOptions options = ownCursors ? shared.ownCursors(this) : shared;
        while (scene.isReading(name)) {
            BraidClient client = scene.connect();
            try {
                GroupWorker worker = scene.retrying(name, () -> client.join(options));
                process(worker, scene.now() + 5_000 + random.nextInt(20_000));
                if (random.nextBoolean()) {
                    leave(client, worker);
                }
            } finally {
                client.abort();
            }
        }
    }

    private void process(GroupWorker worker, long end) {
        while (scene.isReading(name) && (scene.now() < end || !scene.writing)) {
            Batch batch = worker.poll(NativeClients.POLL);
            if (batch != null && save(batch) && ownCursors) {
                reportDone(worker, batch);
            }
        }
    }

    @Override
    public synchronized @Nullable Cursor gained(int stream, long epoch) {
        epochs.merge(stream, epoch, Math::max);
        return cursors.get(stream);
    }

    private synchronized boolean save(Batch batch) {
        if (ownCursors && epochs.getOrDefault(batch.stream(), 0L) != batch.epoch()) {
            return false;
        }
        NativeClients.recordChanges(scene, name, Stream.ofFeed(batch.stream()), batch);
        cursors.put(batch.stream(), batch.cursor());
        return true;
    }

    private void reportDone(GroupWorker worker, Batch batch) {
        try {
            worker.done(batch.cursor());
        } catch (BraidException refusal) {
            recordUnlessFenced(refusal);
        }
    }

    private void leave(BraidClient client, GroupWorker worker) {
        try {
            client.await(worker.leave());
        } catch (BraidException refusal) {
            recordUnlessFenced(refusal);
        }
    }

    private void recordUnlessFenced(BraidException refusal) {
        if (refusal.isRetryable()) {
            scene.refused(name, refusal);
        } else if (refusal.code() != ErrorCode.FENCED) {
            throw refusal;
        }
    }
}
