package braid.history;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.index.IndexFolder;
import braid.index.IndexLayer;
import braid.index.IndexTotals;
import braid.index.IndexVersion;
import braid.index.PartitionEnd;
import braid.index.PartitionIndex;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gets the versions of the index that a manifest needs and this replica lacks. It copies their layers from other replicas. What
 * those have merged away, it works out from the windows' directories. Every failure that is not a bug is a {@link BraidException}.
 */
public final class IndexRepair {
    /** Another replica. */
    public interface Source extends IndexFolder.Remote {
        CompletableFuture<List<IndexLayer>> layers();
    }

    /** What a part of a history file adds to the index, and where the next part begins. */
    private record Step(IndexLayer layer, List<PartitionEnd> ends, long nextOffset) {}

    /** A version that is needed. That of a file's start is known only by its stamp. */
    private record Need(long stamp, @Nullable IndexVersion exact) {
        boolean isMetBy(IndexVersion version) {
            return exact == null ? version.stamp() == stamp : version.equals(exact);
        }
    }

    private final Archive archive;
    private final int shard;
    private final History history;
    private final Inventory inventory;
    private final PartitionIndex index;

    IndexRepair(Archive archive, int shard, History history, Inventory inventory, PartitionIndex index) {
        this.archive = archive;
        this.shard = shard;
        this.history = history;
        this.inventory = inventory;
        this.index = index;
    }

    /** Gets what another replica's checkpoint needs. Its history files must be here. */
    public CompletableFuture<Void> fetch(Manifest manifest, List<Source> sources) {
        if (!manifest.isIndexed()) {
            return completedFuture(null);
        }
        index.expect(manifest.flushed().version(), manifest.flushed().unsaved());
        return meet(
                () -> needsOf(
                        manifest,
                        manifest.trimmedThrough(),
                        List.of(manifest.flushed().version())),
                sources);
    }

    /** Gets what this replica needs now. */
    public CompletableFuture<Void> repair(List<Source> sources) {
        return meet(this::presentNeeds, sources).thenRun(() -> index.setNeedsRepair(false));
    }

    /** Notes whether any version is missing, and deletes the files that none needs. */
    CompletableFuture<Void> survey() {
        return history.indexed().version().isEmpty()
                ? completedFuture(null)
                : index.keepingAll(() -> {
                    index.setNeedsRepair(!presentNeeds().isEmpty());
                    return completedFuture(null);
                });
    }

    private CompletableFuture<Void> meet(Supplier<List<Need>> needs, List<Source> sources) {
        return inventory
                .listed()
                .thenCompose(listed -> index.keepingAll(() -> tryEach(
                                sources,
                                source -> needs.get().isEmpty() ? completedFuture(null) : copy(needs.get(), source))
                        .thenCompose(copied -> tryEach(needs.get(), this::rebuild))
                        .thenRun(() -> {
                            if (!needs.get().isEmpty()) {
                                throw new BraidException(
                                        ErrorCode.UNAVAILABLE,
                                        "No replica has given all of shard " + shard + "'s index.");
                            }
                        })));
    }

    private List<Need> presentNeeds() {
        return needsOf(history.latest(), history.trimmedThrough(), index.versionsSinceCheckpoint());
    }

    private List<Need> needsOf(Manifest manifest, long trimmedThrough, List<IndexVersion> versions) {
        long since = manifest.flushed().since();
        return Stream.concat(
                        Arrays.stream(inventory.starts(trimmedThrough, manifest.openStart()))
                                .filter(start -> since != 0 && start >= since)
                                .mapToObj(start -> new Need(start, null)),
                        versions.stream().map(version -> new Need(version.stamp(), version)))
                .filter(need -> !isMet(need))
                .sorted(Comparator.comparingLong(Need::stamp))
                .toList();
    }

    private boolean isMet(Need need) {
        return need.exact == null ? index.hasSoundVersionAt(need.stamp) : index.isSound(need.exact);
    }

    private CompletableFuture<?> copy(List<Need> needs, Source source) {
        return source.layers().thenCompose(layers -> {
            Map<IndexVersion, IndexLayer> theirs = new HashMap<>();
            layers.forEach(layer -> theirs.put(layer.to(), layer));
            Map<Long, List<Need>> byStamp = needs.stream().collect(Collectors.groupingBy(Need::stamp));
            return tryEach(
                    layers.stream()
                            .map(IndexLayer::to)
                            .filter(version -> byStamp.getOrDefault(version.stamp(), List.of()).stream()
                                    .anyMatch(need -> need.isMetBy(version)))
                            .toList(),
                    version -> copy(version, theirs, source));
        });
    }

    private CompletableFuture<?> copy(IndexVersion version, Map<IndexVersion, IndexLayer> theirs, Source source) {
        if (index.isSound(version)) {
            return completedFuture(null);
        }
        IndexLayer layer = requireNonNull(theirs.get(version));
        return copy(layer.from(), theirs, source).thenCompose(below -> index.copy(layer, source));
    }

    private CompletableFuture<?> rebuild(Need need) {
        Long start = inventory.startBelow(need.stamp);
        return start == null ? completedFuture(null) : rebuild(need, start, file -> stepOfHeader(start, file));
    }

    private CompletableFuture<Void> rebuild(Need need, long start, HistoryFile.Use<Step> read) {
        if (isMet(need)) {
            return completedFuture(null);
        }
        return archive.copier()
                .submit(() -> HistoryFile.use(archive.disk(), shard, start, read))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.cause(error) instanceof DamageException ? cannotRebuild() : error))
                .thenCompose(step -> save(step)
                        .thenCompose(saved -> step.layer.to().stamp() >= need.stamp
                                ? completedFuture(null)
                                : rebuild(need, start, file -> stepAfter(step, file))));
    }

    private CompletableFuture<Void> save(Step step) {
        if (index.isSound(step.layer.to())) {
            return completedFuture(null);
        }
        return index.isSound(step.layer.from())
                ? index.save(step.layer, step.ends)
                : CompletableFuture.failedFuture(cannotRebuild());
    }

    private Step stepOfHeader(long start, HistoryFile file) throws IOException {
        HistoryFile.Header header = file.header();
        long length = HistoryFile.encodeHeader(header).length();
        return header.index() != null
                ? new Step(new IndexLayer(header.index(), header.index()), List.of(), length)
                : step(
                        IndexVersion.EMPTY,
                        start,
                        new EndPositions(header.endPositions(), false).all(),
                        header.removed(),
                        length);
    }

    private Step stepAfter(Step before, HistoryFile file) throws IOException {
        Window window = file.window(before.nextOffset, before.layer.to().stamp());
        WindowDirectory directory = window.directory();
        List<PartitionEnd> ends = directory.entries().stream()
                .map(entry ->
                        new PartitionEnd(entry.partition(), entry.lastStamp(), entry.lastSequence(), entry.changes()))
                .toList();
        return step(before.layer.to(), directory.through(), ends, directory.removed(), window.endOffset());
    }

    private Step step(IndexVersion from, long stamp, List<PartitionEnd> ends, PartitionSet removed, long nextOffset) {
        if (!removed.isEmpty()) {
            throw cannotRebuild();
        }
        return new Step(
                new IndexLayer(
                        from,
                        new IndexTotals(from, List.of()).plus(ends).at(stamp).version()),
                ends,
                nextOffset);
    }

    private BraidException cannotRebuild() {
        return new BraidException(
                ErrorCode.UNAVAILABLE, "The history of shard " + shard + " lacks what its index needs.");
    }

    /** Runs jobs one after the other, and goes on after one that is refused. */
    private <T> CompletableFuture<Void> tryEach(List<T> items, Function<T, CompletableFuture<?>> job) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        tryRest(items.iterator(), job, done);
        return done;
    }

    private <T> void tryRest(Iterator<T> items, Function<T, CompletableFuture<?>> job, CompletableFuture<Void> done) {
        if (!items.hasNext()) {
            done.complete(null);
            return;
        }
        Runnable next = () -> archive.loop().execute(() -> tryRest(items, job, done));
        Futures.whenDone(archive.loop(), job.apply(items.next()), result -> next.run(), refusal -> next.run());
    }
}
