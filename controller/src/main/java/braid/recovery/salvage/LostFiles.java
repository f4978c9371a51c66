package braid.recovery.salvage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.host.Disk;
import braid.host.Host;
import braid.link.Futures;
import braid.metadata.ControlProtocol.Losses;
import braid.model.BraidException;
import braid.model.Feed;
import braid.model.TableStamps;
import braid.model.Words;
import braid.recovery.salvage.LogComparer.Comparison;
import braid.replication.ReplicaStatus;
import braid.replication.StoredLog;
import braid.shard.Shards;
import braid.shard.loss.SoleCopies;
import braid.shard.loss.StoredShard;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes this node's {@link LostFile}s, and lists them for status until an operator has deleted them. */
public final class LostFiles {
    public static final String PREFIX = SoleCopies.LOST;

    /** Files whose names begin so are listed too, but are plain copies of a damaged journal. */
    public static final String JOURNAL_COPY = SoleCopies.JOURNAL_COPY;

    private static final Logger LOG = LoggerFactory.getLogger(LostFiles.class);
    private static final long LOOK_MICROS = 1_000_000;

    /** An attempt may read much history, so after a failure the disk rests for this many times as long. */
    private static final int REST_PER_ATTEMPT = 10;

    /** One replica's part in an attempt. It has no file's name if it only helps to name tables. */
    private record Job(
            StoredLog log,
            long keptThrough,
            TableStamps lostValues,
            @Nullable String name) {}

    private final Host host;
    private final Shards shards;
    private final CatalogCopy catalog;

    /** The names of the files that this process has seen to be durable, or to be needless. */
    private final Set<String> saved = new HashSet<>();

    /** By shard, why the last attempt failed. */
    private final Map<Integer, String> failures = new TreeMap<>();

    private List<String> listed;
    private List<Integer> setAside = List.of();
    private boolean listing;
    private long restUntilMicros = Long.MIN_VALUE;

    /** Blocks. */
    public LostFiles(Host host, Shards shards, CatalogCopy catalog) {
        this.host = host;
        this.shards = shards;
        this.catalog = catalog;
        try {
            listed = host.disk().list(PREFIX);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void start() {
        host.loop().every(LOOK_MICROS, () -> {
            if (!listed.isEmpty() && !listing) {
                listing = true;
                Futures.whenDone(host.loop(), list(), done -> listing = false, host.loop()::fail);
            }
        });
    }

    public Losses losses() {
        return new Losses(
                listed,
                setAside,
                List.copyOf(failures.keySet()),
                failures.values().stream().findFirst().orElse(""));
    }

    /** Takes the shards of the replicas that are left out now. */
    void onLeftOut(List<Integer> leftOut) {
        setAside = leftOut;
        failures.keySet().retainAll(leftOut);
    }

    /** Returns this node's log of the catalog, held against its copy of the present one. */
    private LeftOutCatalog ownCatalog() {
        return new LeftOutCatalog(
                requireNonNull(shards.get(Catalog.SHARD)).loggedRegisters(""), catalog.factsAfter(Edition.NONE));
    }

    /** Returns whether deleting a replica loses nothing, since the cluster or a durable file has all of it. */
    boolean covers(Comparison comparison) {
        String name = nameFor(comparison);
        return name == null || saved.contains(name);
    }

    /** Tries to make these replicas {@linkplain #covers covered}. They must be as they were when they were compared. */
    CompletableFuture<?> save(List<Comparison> compared, boolean catalogIsLeftOut) {
        long begun = host.loop().nowMicros();
        if (compared.stream().allMatch(this::covers) || begun < restUntilMicros) {
            return completedFuture(null);
        }
        List<Job> jobs = compared.stream()
                .map(each -> new Job(
                        requireNonNull(shards.get(each.shard())).replica().wholeLog(),
                        each.keptThrough(),
                        each.lostValues(),
                        covers(each) ? null : nameFor(each)))
                .toList();
        List<Fact> copy = catalog.factsAfter(Edition.NONE);
        List<Feed> ownTables = catalogIsLeftOut ? ownCatalog().tables() : List.of();
        List<String> records = catalogIsLeftOut ? ownCatalog().onlyHere() : List.of();
        return host.worker("lost")
                .submit(() -> write(host.disk(), jobs, copy, ownTables, records))
                .thenCompose(failed -> {
                    jobs.forEach(job -> onAttempt(job, failed.get(job.log.shard())));
                    if (!failed.isEmpty()) {
                        long now = host.loop().nowMicros();
                        restUntilMicros = now + Math.max(LOOK_MICROS, REST_PER_ATTEMPT * (now - begun));
                    }
                    return list();
                });
    }

    private void onAttempt(Job job, @Nullable String failure) {
        int shard = job.log.shard();
        if (failure == null) {
            failures.remove(shard);
            if (job.name != null) {
                saved.add(job.name);
            }
        } else if (failures.put(shard, failure) == null) {
            LOG.warn("Cannot save what the cluster lacks of {}. {}", Words.shards(List.of(shard)), failure);
        }
    }

    /** The same name means the same changes, so no file is ever replaced. Returns null if the cluster lacks nothing. */
    private @Nullable String nameFor(Comparison comparison) {
        ReplicaStatus log = comparison.replica();
        if (log.shard() == Catalog.SHARD) {
            List<String> records = ownCatalog().onlyHere();
            return records.isEmpty() ? null : name("catalog", log, records);
        }
        // The stamps of a loss of values may yet move, but they decide nothing beyond which tables are saved.
        int[] lacking = comparison.lostValues().tables();
        return comparison.findsNoLoss()
                ? null
                : name(
                        log.shard(),
                        log,
                        comparison.keptThrough() + (lacking.length == 0 ? "" : Arrays.toString(lacking)));
    }

    private static String name(Object shard, ReplicaStatus log, Object lacking) {
        String identity = List.of(log.lastTerm(), log.lastIndex(), log.lastStamp(), lacking)
                .toString();
        return "%s%s.%08x".formatted(PREFIX, shard, Bytes.utf8(identity).checksum());
    }

    private CompletableFuture<Void> list() {
        return host.worker("lost").submit(() -> host.disk().list(PREFIX)).thenAccept(names -> {
            names.stream()
                    .filter(name -> !listed.contains(name))
                    .forEach(name -> LOG.warn(
                            "The file {} has what the cluster lacks since a forced recovery. See 'braid node salvage'.",
                            name));
            listed = names;
        });
    }

    /** Returns, by shard, why a file could not be written. */
    private static Map<Integer, String> write(
            Disk disk, List<Job> jobs, List<Fact> copy, List<Feed> ownTables, List<String> records) throws IOException {
        Map<StoredShard, Long> replicas = new LinkedHashMap<>();
        jobs.forEach(job -> replicas.put(new StoredShard(disk, job.log), job.keptThrough));
        TableNames names = new TableNames(copy, ownTables, replicas);
        Map<Integer, String> failed = new TreeMap<>();
        List<StoredShard> inOrder = new ArrayList<>(replicas.keySet());
        for (int i = 0; i < jobs.size(); i++) {
            String name = jobs.get(i).name;
            int shard = jobs.get(i).log.shard();
            try {
                if (name != null && !disk.list(name).contains(name)) {
                    LostFile.write(
                            disk,
                            name,
                            shard == Catalog.SHARD
                                    ? ReplicaChanges.ofCatalog(inOrder.get(i), names, records)
                                    : ReplicaChanges.ofShard(inOrder.get(i), names, jobs.get(i).lostValues));
                }
            } catch (Disk.FullException noRoom) {
                failed.put(shard, "Free some room on its disk.");
            } catch (BraidException damage) {
                failed.put(
                        shard,
                        "Its history is damaged. Take the changes from another node's lost files, or stop it and see"
                                + " 'braid node salvage FOLDER --all'. Then start it on an empty folder.");
            }
        }
        disk.syncFolder();
        return failed;
    }
}
