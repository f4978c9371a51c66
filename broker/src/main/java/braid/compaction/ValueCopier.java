package braid.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.compaction.CompactionProtocol.CopyValueFile;
import braid.compaction.CompactionProtocol.GetValuePages;
import braid.compaction.CompactionProtocol.ValuePages;
import braid.latest.CheckedPages;
import braid.latest.UnfinishedFile;
import braid.latest.ValueFile;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.replication.Replica;
import braid.shard.CopyPace;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.Bytes;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Copies files of latest values from other replicas, whether they are new, missing or damaged. It takes each page from the
 * first copy in which that is sound, so replicas that are damaged in different places mend each other.
 */
final class ValueCopier {
    static final int PAGES_AT_ONCE = 16;

    private static final long PATIENCE_MICROS = 500_000;

    private final NodeContext context;
    private final Shards shards;
    private final ValueFolder folder;
    private final Map<ValueFile.Name, CompletableFuture<Done>> underWay = new HashMap<>();
    private final CopyPace pace;
    private long bytesCopied;
    private long repairs;

    ValueCopier(NodeContext context, Shards shards, ValueFolder folder) {
        this.context = context;
        this.shards = shards;
        this.folder = folder;
        this.pace = new CopyPace(context.loop());
        context.dispatcher()
                .serve(
                        GetValuePages.class,
                        (link, get) -> readHere(get.file(), get.offset())
                                .thenApply(pages -> new ValuePages(pages, shards.writtenBytesPerSecond())));
        context.dispatcher().serve(CopyValueFile.class, (link, request) -> answer(request.file()));
        context.counters().add("latest_copied_bytes_total", () -> bytesCopied);
        context.counters().add("latest_repairs_total", () -> repairs);
    }

    /** Completes once this node has a file, durable and not known to be damaged. {@code NOT_FOUND} if the leader lacks some of it too. */
    CompletableFuture<Done> fetch(ValueFile file) {
        ValueFile.Name name = file.name();
        if (folder.hasSound(name)) {
            return completedFuture(new Done());
        }
        CompletableFuture<Done> copy = underWay.get(name);
        if (copy == null) {
            int mended = folder.isDamaged(name) ? 1 : 0;
            UnfinishedFile target = new UnfinishedFile(folder.disk(), name);
            copy = folder.track(
                    name,
                    folder.worker(),
                    Steps.repeat(
                                    context.loop(),
                                    0L,
                                    offset -> offset == file.bytes(),
                                    offset -> copyPages(file, target, offset))
                            .thenCompose(all -> folder.worker().submit(() -> {
                                target.finish();
                                return new Done();
                            })),
                    done -> true);
            underWay.put(name, copy);
            Futures.whenDone(
                    context.loop(),
                    copy.whenComplete((done, error) -> underWay.remove(name)),
                    done -> repairs += mended,
                    refusal -> {});
        }
        return copy;
    }

    List<ValueFile.Name> underWay() {
        return List.copyOf(underWay.keySet());
    }

    /** Returns this node's sound pages from an offset on. If there are none, it notes the damage. */
    CompletableFuture<Bytes> readHere(ValueFile file, long offset) {
        boolean wasSound = folder.hasSound(file.name());
        return folder.worker()
                .submit(() -> CheckedPages.readSound(folder.disk(), file, offset, PAGES_AT_ONCE))
                .thenApply(sound -> {
                    if (wasSound && sound.length() == 0) {
                        folder.onDamaged(file.name(), file.name().finished() + " is not sound at byte " + offset);
                    }
                    return sound;
                });
    }

    private CompletableFuture<Done> answer(ValueFile file) {
        if (shards.get(file.name().shard()) == null) {
            return Futures.refused(ErrorCode.UNAVAILABLE, "Node " + context.self() + " has no replica of that shard.");
        }
        return Futures.within(context.loop(), PATIENCE_MICROS, fetch(file).thenApply(done -> true), false)
                .thenCompose(here -> here
                        ? completedFuture(new Done())
                        : Futures.refused(ErrorCode.BUSY, "Node " + context.self() + " has not copied the file yet."));
    }

    private CompletableFuture<Long> copyPages(ValueFile file, UnfinishedFile target, long offset) {
        Shard shard = shards.get(file.name().shard());
        if (shard != null && shards.lackOfRoom(shard) != null) {
            shards.diskSpace().borrowReserve(); // Only a trim ends that, and it may wait for this file.
        }
        Set<Integer> answering = new HashSet<>();
        CompletableFuture<Bytes> pages =
                folder.isDamaged(file.name()) ? readHere(file, offset) : completedFuture(Bytes.EMPTY);
        for (int node : othersWith(file.name().shard())) {
            pages = pages.thenCompose(
                    found -> found.length() > 0 ? completedFuture(found) : readFrom(node, file, offset, answering));
        }
        return pages.thenCompose(found -> found.length() > 0
                ? folder.worker().submit(() -> target.append(found))
                : Futures.refused(
                        shard != null && answering.contains(shard.replica().leader())
                                ? ErrorCode.NOT_FOUND
                                : ErrorCode.UNAVAILABLE,
                        "No replica within reach has a part of " + file.name().finished() + "."));
    }

    /** The leader comes first, since it has made the newest files. */
    private List<Integer> othersWith(int id) {
        Shard shard = shards.get(id);
        return shard == null
                ? List.of()
                : Stream.of(
                                List.of(shard.replica().leader()),
                                shard.replica().members().all(),
                                context.catalog().replicasOf(id))
                        .flatMap(Collection::stream)
                        .filter(node -> node != context.self() && node != Replica.NO_LEADER)
                        .distinct()
                        .toList();
    }

    private CompletableFuture<Bytes> readFrom(int node, ValueFile file, long offset, Set<Integer> answering) {
        return context.peers()
                .call(node, new GetValuePages(file, offset))
                .thenCompose(reply -> {
                    answering.add(node);
                    bytesCopied += reply.stored().length();
                    return pace.paidFor(reply.stored().length(), reply.writtenBytesPerSecond())
                            .thenApply(due -> reply);
                })
                .handle((reply, down) ->
                        reply == null ? Bytes.EMPTY : CheckedPages.soundPartOf(reply.stored(), file, offset));
    }
}
