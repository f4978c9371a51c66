package braid.retention;

import braid.history.History;
import braid.history.StoredFile;
import braid.link.Futures;
import braid.model.ClusterSettings;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.FileSize;
import braid.retention.RetentionProtocol.ReadFileSize;
import braid.retention.RetentionProtocol.RelayFileSize;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sizes by which a full node counts the files that it has no room to finish: the most that any replica has of each.
 * Full disks hold different parts of them. By its own parts each node would choose another file to drop, and all of those would go.
 * A replica that is out of reach is asked through the others, so all whose wishes can reach one leader count alike.
 */
final class UnsavedSizes {
    /** A call to a silent replica fails by itself. One that is merely slow must not keep a disk full for long. */
    private static final long PATIENCE_MICROS = 10_000_000;

    /** Nor must a shard that cannot end its file. After so many rounds, only the sizes of ended files are taken from others. */
    private static final int ROUNDS_TO_END_A_FILE = 10;

    /** Outranks every size. A replica that has not heard of a trim must not ask for another file in its place. */
    private static final long TRIMMED = Long.MAX_VALUE;

    private final NodeContext context;
    private final Shards shards;
    private boolean areNeeded;
    private boolean isAsking;
    private long rounds;
    private @Nullable ClusterSettings lastSettings;

    /** Null unless the others have been asked since the disk filled. */
    private @Nullable Map<ReadFileSize, Long> elsewhere;

    /** Those that could not be asked then. */
    private Set<Integer> unheard = Set.of();

    UnsavedSizes(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        context.dispatcher().serve(ReadFileSize.class, (link, file) -> CompletableFuture.completedFuture(sizeOf(file)));
        context.dispatcher()
                .serve(RelayFileSize.class, (link, relay) -> context.peers().call(relay.node(), relay.file()));
    }

    void round(ClusterSettings settings) {
        areNeeded = settings.limitsSize()
                && (shards.replicas().isDiskFull() || shards.storage().isWaitingForRoom());
        rounds = areNeeded && settings.equals(lastSettings) ? rounds + 1 : 0;
        lastSettings = settings;
        if (!areNeeded) {
            elsewhere = null;
        } else if (!isAsking) {
            ask();
        }
    }

    /** Returns whether it is too early to choose a file. One that has ended since the answers may owe that to a trim which they omit. */
    boolean areAwaited() {
        boolean oneIsBack = rounds < ROUNDS_TO_END_A_FILE
                && !unheard.isEmpty()
                && context.peers().answering().stream().anyMatch(unheard::contains);
        return areNeeded
                && (elsewhere == null || oneIsBack || !elsewhere.keySet().containsAll(unsavedFiles()));
    }

    private List<ReadFileSize> unsavedFiles() {
        return shards.all().stream()
                .flatMap(shard -> unsavedFilesOf(shard).stream())
                .toList();
    }

    long bytesOf(Shard shard, long start) {
        long most = elsewhere == null ? 0 : elsewhere.getOrDefault(new ReadFileSize(shard.id(), start), 0L);
        return most == TRIMMED ? 0 : Math.max(most, shard.logs().history().fileBytes(start));
    }

    private void ask() {
        isAsking = true;
        Map<ReadFileSize, Long> most = new HashMap<>();
        Set<Integer> failed = new HashSet<>();
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (Shard shard : shards.all()) {
            for (ReadFileSize file : unsavedFilesOf(shard)) {
                most.put(file, 0L);
                for (int node : shard.replica().members().all()) {
                    answers.add(sizeOn(node, file, shard.replica().members().all())
                            .thenAccept(size -> most.merge(file, counted(size), Math::max))
                            .exceptionally(unreachable -> {
                                failed.add(node);
                                return null;
                            }));
                }
            }
        }
        CompletableFuture<Boolean> ended = CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> true);
        Futures.whenDone(
                context.loop(),
                Futures.within(context.loop(), PATIENCE_MICROS, ended, false),
                inTime -> {
                    isAsking = false;
                    elsewhere = most;
                    unheard = failed;
                },
                context.loop()::fail);
    }

    private CompletableFuture<FileSize> sizeOn(int node, ReadFileSize file, List<Integer> members) {
        CompletableFuture<FileSize> size = context.peers().call(node, file);
        for (int via : members) {
            if (via != node && via != context.self()) {
                size = size.exceptionallyCompose(failed -> context.peers().call(via, new RelayFileSize(node, file)));
            }
        }
        return size;
    }

    private long counted(FileSize size) {
        if (size.isTrimmed()) {
            return TRIMMED;
        }
        return size.isEnded() || rounds < ROUNDS_TO_END_A_FILE ? size.bytes() : 0;
    }

    private FileSize sizeOf(ReadFileSize file) {
        Shard shard = shards.get(file.shard());
        if (shard == null) {
            return new FileSize(0, false, false);
        }
        History history = shard.logs().history();
        return new FileSize(
                history.fileBytes(file.start()),
                file.start() < history.latest().openStart(),
                history.isTrimmed(file.start()));
    }

    private static List<ReadFileSize> unsavedFilesOf(Shard shard) {
        History history = shard.logs().history();
        return Stream.concat(
                        history.endedFiles().stream().map(StoredFile::start),
                        Stream.of(history.latest().openStart()))
                .filter(start -> start >= history.durable().openStart())
                .map(start -> new ReadFileSize(shard.id(), start))
                .toList();
    }
}
