package braid.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import braid.catalog.Catalog;
import braid.compaction.TableValues;
import braid.erasure.CleanupProtocol.CheckpointErasures;
import braid.erasure.CleanupProtocol.EmptyIntakes;
import braid.erasure.CleanupProtocol.NoteCleaned;
import braid.erasure.CleanupProtocol.NoteErasure;
import braid.history.History;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.ErasedKeys;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.NodeContext;
import braid.shard.Command;
import braid.shard.ErasedKeyNotes;
import braid.shard.RegisterRoom;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.topic.producer.TrimNotices;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** A shard leader's part in erasures: it logs them, has its replicas checkpoint, and removes the notes that retention has passed. */
final class ShardErasures {
    private static final int REMOVALS_AT_ONCE = 256;
    private static final String CLEANED = "cleaned-erasures";

    private final NodeContext context;
    private final Catalog catalog;

    ShardErasures(NodeContext context, Shards shards) {
        this.context = context;
        this.catalog = context.catalog();
        shards.serve(NoteErasure.class, this::note);
        shards.serve(NoteCleaned.class, this::noteCleaned);
        shards.serve(EmptyIntakes.class, this::emptyIntakes);
        shards.serve(CheckpointErasures.class, (shard, request) -> checkpoint(shard));
    }

    /**
     * A note stays for as long as its changes can be read, since a replica may come back with an old disk. Files that other tables keep
     * may have trimmed values for longer, so it also stays until those files are gone, or a cleanup has been through them.
     */
    void removePassedNotes(Shard shard) {
        History history = shard.logs().history();
        if (shard.erased().all().isEmpty() || !shard.replica().isLeader() || !history.isWhole()) {
            return;
        }
        TreeSet<Long> starts = new TreeSet<>(List.of(history.latest().openStart()));
        history.endedFiles().forEach(file -> starts.add(file.start()));
        TableStamps trims = history.trims();
        long cleaned = cleanedThrough(shard);
        Map<Integer, Long> lastStamps = new HashMap<>();
        List<Registers.Put> removals = shard.erased().all().stream()
                .filter(noted -> Math.min(
                                noted.key().through(),
                                lastStamps.computeIfAbsent(noted.key().table(), shard.logs()::lastStampOf))
                        <= (noted.stamp() <= cleaned
                                ? requireNonNullElse(
                                        starts.floor(trims.of(noted.key().table())), starts.first())
                                : starts.first()))
                .limit(REMOVALS_AT_ONCE)
                .filter(noted -> new TableValues(shard, noted.key().table()).arePast(noted, catalog))
                .map(ErasedKeyNotes::toRemove)
                .toList();
        if (!removals.isEmpty()) {
            Futures.whenDone(context.loop(), shard.update(removals), stamp -> {}, refusal -> {});
        }
    }

    /** Whatever the request says, it reaches no change that is saved after it was planned. */
    private CompletableFuture<Done> note(Shard shard, NoteErasure request) {
        if (catalog.wasRecoveredSince(request.recoveries(), shard.id())
                || request.key().through()
                        > Math.max(
                                shard.closedStamp(),
                                shard.span().hasEnded() ? shard.span().end() : Stamps.NONE)) {
            throw ErasureRequests.outdated();
        }
        return ErasedKeyNotes.note(shard, request.key()).thenApply(stamp -> {
            if (request.isOpen()) {
                shard.span().requireReaching(stamp); // A successor may have taken over the values without this note.
            }
            return new Done();
        });
    }

    private CompletableFuture<Done> noteCleaned(Shard shard, NoteCleaned request) {
        long known = cleanedThrough(shard);
        if (request.stamp() <= known
                || shard.erased().all().stream().allMatch(noted -> noted.stamp() <= known)
                || catalog.wasRecoveredSince(request.recoveries(), shard.id())) {
            return CompletableFuture.completedFuture(new Done());
        }
        Bytes value = Records.encode(Stamped.class, new Stamped(request.stamp()));
        return shard.update(List.of(new Registers.Put(CLEANED, Registers.Put.ANY, value)), RegisterRoom.Limit.RESERVE)
                .thenApply(stamp -> new Done());
    }

    private static long cleanedThrough(Shard shard) {
        Registers.Register cleaned = shard.registers().get(CLEANED);
        return cleaned == null
                ? Stamps.NONE
                : Records.decode(Stamped.class, requireNonNull(cleaned.value())).stamp();
    }

    private CompletableFuture<Done> emptyIntakes(Shard shard, EmptyIntakes request) {
        return shard.closeForRecord()
                .thenCompose(present -> TrimNotices.tellIntakes(context, shard))
                .thenApply(all -> new Done());
    }

    /** The first entry shows that this leader has every note. */
    private CompletableFuture<Stamped> checkpoint(Shard shard) {
        return shard.closeForRecord()
                .thenComposeAsync(
                        present -> {
                            long openStart = shard.logs().history().latest().openStart();
                            ErasedKeys erased = shard.erased();
                            return shard.submit(new Command.Seal(erased.through() > openStart
                                    && shard.logs().hasChangedAfter(erased.partitions(), openStart)));
                        },
                        context.loop())
                .thenApply(Stamped::new);
    }
}
