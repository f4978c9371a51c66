package braid.catalog;

import static braid.protocol.KafkaProtocol.JUMP_LIMIT;
import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static braid.protocol.KafkaProtocol.SHIFT_STEP;

import braid.catalog.Catalog.Recovery;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * What is added to the positions of a stream to give its Kafka offsets. It follows from the catalog alone. See {@link
 * braid.protocol.Numbering}.
 *
 * @param first the base with which the feed began
 * @param recoveries those that have begun an era of the stream since
 * @param bases the base of each of those eras
 */
public record OffsetBases(long first, List<Recovery> recoveries, List<Long> bases) {
    /** So many feeds of one name begin far enough below 2^53, where the numbers of JavaScript stop being exact. */
    public static final int MAX_DROPS = 200;

    /** Past recoveries raise a new feed's beginning by less than this, however many they were. */
    private static final long MAX_HEAD_START = 190 * LEAST_JUMP;

    /** Releases up to 0.5.0 numbered the eras, and gave each so many offsets. */
    private static final long NUMBERED_ERA = 1_000_000_000_000_000L;

    /** Takes a stream of the feed's first layout. */
    public static OffsetBases of(Catalog catalog, Feed feed, int stream) {
        return of(
                catalog,
                feed,
                catalog.recoveries().isEmpty() ? List.of() : RecoveredRanges.ofKafkaPartition(catalog, feed, stream));
    }

    /** Takes the shards whose recoveries concern such a stream. */
    public static OffsetBases of(Catalog catalog, Feed feed, Collection<Integer> shards) {
        Schema.Definition definition = catalog.definition(feed.id());
        if (definition == null) {
            throw new BraidException(ErrorCode.NOT_FOUND, "Feed '%s' has been dropped.".formatted(feed.name()));
        }
        return of(
                definition.firstEra(),
                definition.firstOffset(),
                definition.lastJump(),
                catalog.recoveriesOfChanges().stream()
                        .map(each -> sinceBeginnings(each, catalog.shardMap()))
                        .toList(),
                shards);
    }

    /** Returns a recovery without the stamps before each shard's beginning, which the map may have lacked at the time. */
    private static Recovery sinceBeginnings(Recovery recovery, ShardMap map) {
        IntToLongFunction kept = shard -> {
            ShardRange range = map.range(shard);
            return Math.max(recovery.keptIn(shard), range == null ? Stamps.NONE : range.since());
        };
        List<Long> restored = IntStream.range(0, recovery.restored().size())
                .mapToLong(kept)
                .boxed()
                .toList();
        return new Recovery(
                recovery.shard(),
                restored.isEmpty() ? kept.applyAsLong(recovery.shard()) : Collections.min(restored),
                restored,
                recovery.recordedAt(),
                recovery.noticedIn(),
                recovery.shift(),
                recovery.millis());
    }

    /** The numbers are those of a {@link Schema.Definition}. */
    static OffsetBases of(
            int firstEra, long firstOffset, long lastJump, List<Recovery> all, Collection<Integer> shards) {
        int older =
                lastJump == 0 ? 0 : all.stream().map(Recovery::jump).toList().lastIndexOf(lastJump) + 1;
        List<Recovery> own = Recovery.concerning(shards, all.subList(older, all.size())).stream()
                .filter(recovery -> firstOffset == 0 || recovery.jump() != 0)
                .toList();
        long first = firstEra * NUMBERED_ERA + firstOffset;
        List<Long> bases = new ArrayList<>();
        long base = first;
        long shift = 0;
        long jump = 0;
        for (Recovery recovery : own) {
            if (recovery.jump() == 0) {
                base += NUMBERED_ERA;
                shift = recovery.shift() != 0 ? recovery.shift() : shift;
            } else if (recovery.jump() != jump) {
                jump = recovery.jump();
                base += jump;
            }
            bases.add(base + shift);
        }
        return new OffsetBases(first, own, bases);
    }

    /** Returns the base of a change that was saved at a stamp, in a stream that then had only this shard. */
    public long at(long stamp, int shard) {
        int era = bases.size();
        while (era > 0 && keptBy(recoveries.get(era - 1), shard) >= stamp) {
            era--;
        }
        return era == 0 ? first : bases.get(era - 1);
    }

    /** A recovery of another shard is of one that had the stream earlier or later. */
    private static long keptBy(Recovery recovery, int shard) {
        return recovery.concerns(shard) ? recovery.keptIn(shard) : recovery.stamp();
    }

    /**
     * Returns the bases that losses beyond its {@link LossMargin} have given to all of the feed's records. Each has the millisecond up to
     * which no consumer was spared what it lacks now.
     */
    public NavigableMap<Long, Long> renumberings(Catalog catalog, Feed feed) {
        NavigableMap<Long, Long> found = new TreeMap<>();
        List<Schema.Forced> all = bases.isEmpty() || !feed.isPinned() ? List.of() : catalog.all(Schema.RECOVERY, "");
        for (int era = 0; era < bases.size(); era++) {
            Recovery own = recoveries.get(era);
            long base = bases.get(era);
            List<Schema.Forced> ofCommand = all.stream()
                    .filter(each -> each.recovery().shift() == own.shift())
                    .toList();
            long from = ofCommand.stream()
                    .filter(each -> each.recovery().shard() == own.shard())
                    .mapToLong(Schema.Forced::lostFromMillis)
                    .findFirst()
                    .orElse(0);
            ofCommand.stream()
                    .flatMap(each -> each.margins().stream())
                    .filter(margin -> margin.table() == feed.id() && from != 0 && margin.isExceeded(from, own.millis()))
                    .forEach(margin -> found.merge(base, from + margin.millis(), Math::min));
        }
        return found;
    }

    /** Returns the base of the changes that are saved from now on. */
    public long last() {
        return bases.isEmpty() ? first : bases.get(bases.size() - 1);
    }

    /**
     * Returns where a new feed begins, so that it shares no offset with an earlier one of its name. That may have been
     * dropped, or lost by a restore or a recovery of the catalog.
     */
    public static long firstOffsetOf(Schema.UsedEras used, List<Recovery> all) {
        if (used.count() == 0
                && used.drops() == 0
                && all.stream().allMatch(recovery -> recovery.jump() != 0 && recovery.shard() != Catalog.SHARD)) {
            return 0;
        }
        boolean followsNumberedEras = used.count() > 0 || all.stream().anyMatch(recovery -> recovery.jump() == 0);
        long jumps = all.stream().mapToLong(OffsetBases::headStartBy).distinct().sum();
        // Half a step keeps clear of the beginnings of numbered eras.
        return used.drops() * LEAST_JUMP + jumps % MAX_HEAD_START + (followsNumberedEras ? LEAST_JUMP * 3 / 2 : 0);
    }

    /** An earlier release can restore a backup after this one has run, so its records must tell histories apart too. */
    private static long headStartBy(Recovery recovery) {
        if (recovery.jump() != 0) {
            return recovery.jump();
        }
        long checksum = Records.encode(Recovery.class, recovery).checksum();
        return LEAST_JUMP + Math.floorMod(checksum, (JUMP_LIMIT - LEAST_JUMP) / SHIFT_STEP) * SHIFT_STEP;
    }

    /** Returns the jump of the last recovery that has one, or 0. */
    public static long lastJumpOf(List<Recovery> all) {
        return all.stream().mapToLong(Recovery::jump).reduce(0, (last, next) -> next != 0 ? next : last);
    }
}
