package braid.compaction;

import braid.latest.ValueFile;
import braid.model.Stamps;
import braid.shard.Shard;
import braid.shard.Shards;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Finds the files of latest values on this node that may still have an erased value. */
public final class ErasedValueFiles {
    private final Shards shards;
    private final ValueFolder folder;
    private final ValueCopier copier;

    ErasedValueFiles(Shards shards, ValueFolder folder, ValueCopier copier) {
        this.shards = shards;
        this.folder = folder;
        this.copier = copier;
    }

    /**
     * Returns whether there is any such file of some tables and shards, on the disk or on its way here.
     *
     * @param checkpoints for each shard, a stamp that follows the erasures, and that this node's replica has applied
     */
    public CompletableFuture<Boolean> remain(
            Collection<Integer> tables, IntPredicate ofShards, Map<Integer, Long> checkpoints) {
        List<ValueFile.Name> coming = copier.underWay();
        return folder.worker()
                .submit(this::namesOnDisk)
                .thenApply(names -> Stream.concat(coming.stream(), names.stream())
                                .filter(name -> tables.contains(name.table()) && ofShards.test(name.shard()))
                                .anyMatch(name -> isLeftOver(name, checkpoints.getOrDefault(name.shard(), Stamps.NONE)))
                        || shards.all().stream()
                                .anyMatch(shard -> tables.stream()
                                        .anyMatch(table -> new TableValues(shard, table)
                                                .hasFileBegunBefore(Math.min(
                                                        shard.erased().lastNotedIn(table),
                                                        checkpoints.getOrDefault(shard.id(), Stamps.NONE))))));
    }

    private boolean isLeftOver(ValueFile.Name name, long checkpoint) {
        Shard shard = shards.get(name.shard());
        return shard == null
                || checkpoint == Stamps.NONE
                || (name.claim() < checkpoint
                        && new TableValues(shard, name.table())
                                .files().stream().noneMatch(file -> file.name().equals(name)));
    }

    private List<ValueFile.Name> namesOnDisk() throws IOException {
        int skipped = ValueFile.Name.UNFINISHED_PREFIX.length() - ValueFile.Name.PREFIX.length();
        return Stream.concat(
                        folder.disk().list(ValueFile.Name.UNFINISHED_PREFIX).stream()
                                .map(name -> name.substring(skipped)),
                        folder.disk().list(ValueFile.Name.PREFIX).stream())
                .flatMap(name -> Stream.ofNullable(ValueFile.Name.parse(name)))
                .toList();
    }
}
