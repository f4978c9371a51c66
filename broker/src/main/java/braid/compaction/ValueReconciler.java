package braid.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Schema;
import braid.compaction.CompactionProtocol.RequireValues;
import braid.compaction.ValueFolder.Owner;
import braid.latest.ValueFile;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Brings this node's files of latest values in line with its replicas' registers: it fetches what is listed, and deletes the rest. */
final class ValueReconciler implements Shards.Observer {
    /** Reads that had chosen a file may finish, and the entry that replaced it becomes durable here. */
    private static final long GRACE_MICROS = 1_500_000;

    /** A replica that has lacked a file for this long is more than a moment behind its leader. */
    private static final long LASTING_MICROS = 30_000_000;

    private static final int COPIES_AT_ONCE = 2;
    private static final long RETRY_MICROS = 100_000;

    private final NodeContext context;
    private final Shards shards;
    private final ValueFolder folder;
    private final ValueCopier copier;
    private final JobLimit copies;
    private final ListingFallback fallback;
    private final Set<ValueFile.Name> asked = new HashSet<>();
    private final Map<Owner, Long> lackingSince = new HashMap<>();

    /** Those that must give up their old files before they have the new ones. */
    private final Set<Owner> shortOfRoom = new HashSet<>();

    private Map<ValueFile.Name, Long> obsoleteSince = new HashMap<>();
    private boolean askingCatalog;

    ValueReconciler(NodeContext context, Shards shards, ValueFolder folder, ValueCopier copier) {
        this.context = context;
        this.shards = shards;
        this.folder = folder;
        this.copier = copier;
        this.fallback = new ListingFallback(context, folder);
        this.copies = new JobLimit(context.loop(), COPIES_AT_ONCE);
        shards.all().forEach(this::onRestored);
        shards.observe(this);
        context.dispatcher().serve(RequireValues.class, (link, request) -> {
            Shard shard = shards.get(request.shard());
            return shard != null && shard.closedStamp() >= request.stamp() && !lacksFiles(shard)
                    ? completedFuture(new Done())
                    : Futures.refused(ErrorCode.BUSY, "Node " + context.self() + " is still copying latest values.");
        });
    }

    @Override
    public void onRegisters(Shard shard, List<Registers.Register> changed) {
        TableValues.tablesOf(changed).forEach(table -> folder.unsettled().add(new Owner(shard.id(), table)));
    }

    @Override
    public void onRestored(Shard shard) {
        TableValues.tablesIn(shard).forEach(table -> folder.unsettled().add(new Owner(shard.id(), table)));
        ownersIn(shard).forEach(folder.unsettled()::add);
    }

    @Override
    public void onRemoved(Shard shard) {
        ownersIn(shard).forEach(owner -> folder.filesOf(owner).forEach(folder::delete));
    }

    /** After a restart, the entry that replaced some deleted files may not be known to be committed. Its own files then count. */
    @Override
    public boolean lacksFiles(Shard shard) {
        return folder.unsettled().stream()
                        .anyMatch(owner -> owner.shard() == shard.id()
                                && !lackingOf(new TableValues(shard, owner.table()))
                                        .isEmpty())
                && !TableValues.loggedFilesIn(shard).stream().allMatch(file -> folder.hasSound(file.name()));
    }

    /** It passes over a file that the leader lacks too, or that has no room, since the shard may need this replica to go on. */
    @Override
    public CompletableFuture<?> fetchFiles(Shard shard) {
        return Futures.all(TableValues.loggedFilesIn(shard).stream()
                .filter(file -> !folder.has(file.name()))
                .map(file -> copies.run(() -> copier.fetch(file))
                        .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.NOT_FOUND)
                                        || Futures.isRefusal(error, ErrorCode.DISK_FULL)
                                ? completedFuture(new Done())
                                : failAfterAPause(error)))
                .toList());
    }

    @Override
    public boolean hasRemains(Shard shard) {
        return TableValues.remainIn(shard);
    }

    @Override
    public boolean hasDamage(Shard shard) {
        return lackingSince.entrySet().stream()
                .filter(lack -> lack.getKey().shard() == shard.id())
                .anyMatch(lack -> context.loop().nowMicros() - lack.getValue() > LASTING_MICROS
                        || folder.filesOf(lack.getKey()).stream().anyMatch(folder::isDamaged));
    }

    void round() {
        Map<ValueFile.Name, Long> known = obsoleteSince;
        obsoleteSince = new HashMap<>();
        List<Owner> ownerless = new ArrayList<>();
        for (Owner owner : List.copyOf(folder.unsettled())) {
            Shard shard = shards.get(owner.shard());
            if (shard == null) {
                lackingSince.remove(owner);
                ownerless.add(owner);
            } else {
                settle(owner, new TableValues(shard, owner.table()), known);
            }
        }
        if (!ownerless.isEmpty()) {
            deleteIfGone(ownerless);
        }
    }

    private void settle(Owner owner, TableValues values, Map<ValueFile.Name, Long> known) {
        long now = context.loop().nowMicros();
        List<ValueFile> lacking = lackingOf(values);
        if (lacking.isEmpty()) {
            fallback.note(values);
        }
        for (ValueFile.Name name : folder.filesOf(owner)) {
            if ((lacking.isEmpty() || shortOfRoom.contains(owner)) && values.isObsolete(name)) {
                long since = known.getOrDefault(name, now);
                if (now - since >= GRACE_MICROS) {
                    folder.delete(name);
                } else {
                    obsoleteSince.put(name, since);
                }
            }
        }
        if (!lacking.isEmpty()) {
            lackingSince.putIfAbsent(owner, now);
            lacking.forEach(file -> fetch(values, file));
            return;
        }
        shortOfRoom.remove(owner);
        lackingSince.remove(owner);
        if (folder.filesOf(owner).size() == values.files().size()) {
            folder.unsettled().remove(owner);
        }
    }

    private CompletableFuture<Done> failAfterAPause(Throwable error) {
        CompletableFuture<Done> failed = new CompletableFuture<>();
        context.loop().schedule(RETRY_MICROS, () -> failed.completeExceptionally(error));
        return failed;
    }

    private List<Owner> ownersIn(Shard shard) {
        return folder.owners().stream()
                .filter(owner -> owner.shard() == shard.id())
                .toList();
    }

    private List<ValueFile> lackingOf(TableValues values) {
        return values.files().stream()
                .filter(file -> !folder.hasSound(file.name()))
                .toList();
    }

    private void fetch(TableValues values, ValueFile file) {
        if (asked.add(file.name())) {
            Futures.whenDone(
                    context.loop(),
                    copies.run(() -> values.files().contains(file) ? copier.fetch(file) : completedFuture(new Done())),
                    done -> asked.remove(file.name()),
                    refusal -> {
                        asked.remove(file.name());
                        if (refusal.code() == ErrorCode.DISK_FULL) {
                            shortOfRoom.add(Owner.of(values));
                        } else if (values.files().contains(file)) {
                            fallback.considerLossOf(file, values);
                        }
                    });
        }
    }

    /** A node that has lost its journal keeps the files for its next replica of the shard, unless that has moved away. */
    private void deleteIfGone(List<Owner> ownerless) {
        deleteWhere(ownerless, shards.replicas().removedShards()::contains);
        if (!askingCatalog) {
            askingCatalog = true;
            Futures.whenDone(
                    context.loop(),
                    context.catalog().refresh().whenComplete((fresh, error) -> askingCatalog = false),
                    fresh -> deleteWhere(ownerless, this::hasMovedAway),
                    refusal -> {});
        }
    }

    private void deleteWhere(List<Owner> ownerless, IntPredicate isGone) {
        for (Owner owner : ownerless) {
            if (shards.get(owner.shard()) == null && isGone.test(owner.shard())) {
                folder.filesOf(owner).forEach(folder::delete);
                folder.unsettled().remove(owner);
            }
        }
    }

    private boolean hasMovedAway(int shard) {
        Schema.Holding holding = context.catalog().get(Schema.HOLDING, shard);
        return holding != null && !holding.nodes().contains(context.self());
    }
}
