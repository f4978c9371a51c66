package braid.shard;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.protocol.Deadlines;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteReader;
import braid.wire.MalformedException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps newer writes behind the parts that intakes owe to the shards which this node leads.
 *
 * <p>Every other write has a deadline. A part has none, since the rest of its Kafka batch may be saved already. So once it
 * is overdue, as on full disks, it is the other writers of its tables that wait.
 */
public final class OwedParts {
    /** An intake sends a part again much sooner. */
    private static final long ABANDONED_MICROS = 3_000_000;

    private static final class Part {
        final Batch batch;
        final long since;
        long lastSeen;

        @Nullable
        Set<Integer> tables;

        Part(Batch batch, long since) {
            this.batch = batch;
            this.since = since;
        }

        boolean sharesATableWith(Batch other) {
            tables = tables != null ? tables : tablesOf(batch);
            return !Collections.disjoint(tables, tablesOf(other));
        }
    }

    private final Loop loop;

    /** By shard, and then by the intake's session. */
    private final Map<Integer, Map<Long, Part>> byShard = new HashMap<>();

    private final Set<Integer> fetching = new HashSet<>();

    OwedParts(Loop loop) {
        this.loop = loop;
    }

    public static OwedParts of(Shards shards) {
 return shards.leading.owedParts;
 }

    /** Says whether a shard's new leader is still asking the intakes for their parts. */
    public void setFetching(int shard, boolean isFetching) {
        if (isFetching) {
            fetching.add(shard);
        } else {
            fetching.remove(shard);
        }
    }

    /** To be called for each batch, before anything can refuse it. */
    void onArrival(Batch batch) {
        if (!Batch.isPermanent(batch.session())) {
            return;
        }
        if (byShard.isEmpty()) {
            loop.schedule(ABANDONED_MICROS, this::sweep);
        }
        Map<Long, Part> parts = byShard.computeIfAbsent(batch.shard(), shard -> new LinkedHashMap<>());
        Part part = parts.get(batch.session());
        if (part == null || part.batch.number() < batch.number() || isAbandoned(part)) {
            part = new Part(batch, loop.nowMicros());
            parts.put(batch.session(), part);
        }
        part.lastSeen = loop.nowMicros();
    }

    /** Throws if a batch must wait for an older part. */
    void requireNoneBefore(Shard shard, Batch batch) {
        if (fetching.contains(shard.id())) {
            throw mustWait(shard);
        }
        Map<Long, Part> parts = byShard.get(shard.id());
        if (parts == null) {
            return;
        }
        Part own = parts.get(batch.session());
        long overdue = (own != null ? own.since : loop.nowMicros()) - Deadlines.LIFE_MICROS;
        for (Part part : parts.values()) {
            if (part.since < overdue
                    && shard.sessions().lastNumberOf(part.batch.session()) < part.batch.number()
                    && !isAbandoned(part)
                    && part.sharesATableWith(batch)) {
                throw mustWait(shard);
            }
        }
    }

    private boolean isAbandoned(Part part) {
        return loop.nowMicros() - part.lastSeen >= ABANDONED_MICROS;
    }

    private void sweep() {
        byShard.values().forEach(parts -> parts.values().removeIf(this::isAbandoned));
        byShard.values().removeIf(Map::isEmpty);
        if (!byShard.isEmpty()) {
            loop.schedule(ABANDONED_MICROS, this::sweep);
        }
    }

    private static BraidException mustWait(Shard shard) {
        return new BraidException(
                ErrorCode.BUSY, "Shard " + shard.id() + " first saves the writes that Kafka producers have under way.", 5);
    }

    /** A malformed batch is refused later. */
    private static Set<Integer> tablesOf(Batch batch) {
        Set<Integer> tables = new HashSet<>();
        ChangeFormat change = new ChangeFormat();
        try {
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); change.read(in)) {
                tables.add(PartitionIds.table(in.readVarint()));
            }
            return tables;
        } catch (MalformedException e) {
            return Set.of();
        }
    }
}
