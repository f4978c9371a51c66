package braid.shard;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.protocol.Deadlines;
import braid.protocol.WriteProtocol.Ack;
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
 * <p>Any other write can be given up. A part is sent until it is saved, since the rest of its Kafka batch may be saved
 * already. So once it is overdue, as on full disks, it is the other writers of its tables that wait.
 */
public final class OwedParts {
    /** An intake sends a part again much sooner. */
    private static final long ABANDONED_MICROS = 3_000_000;

    private static final class Part {
        final long session;
        final long number;
        final long since;
        long lastSeen;

        /** Null while the shard has refused every copy unread. */
        @Nullable
        Batch batch;

        @Nullable
        Set<Integer> tables;

        Part(long session, long number, long since) {
            this.session = session;
            this.number = number;
            this.since = since;
        }

        boolean mayShareATableWith(Batch other) {
            if (batch == null) {
                return true;
            }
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

    void onAnswer(Ack ack) {
        if (!Batch.isPermanent(ack.session())) {
            return;
        }
        ErrorCode refusal = ack.failure() == null ? null : ack.failure().code();
        boolean isOver = refusal == null || refusal == ErrorCode.CLOSED;
        if (!isOver && refusal != ErrorCode.TIMED_OUT) {
            note(ack.shard(), ack.session(), ack.number(), null);
        } else if (isOver && byShard.containsKey(ack.shard())) {
            byShard.get(ack.shard())
                    .computeIfPresent(ack.session(), (session, part) -> part.number > ack.number() ? part : null);
        }
    }

    /** Returns whether newer writes are still kept behind a part of this session, and keeps them there for longer. */
    boolean renew(Shard shard, long session) {
        Part part = byShard.getOrDefault(shard.id(), Map.of()).get(session);
        if (part == null || !isOwed(shard, part)) {
            return false;
        }
        part.lastSeen = loop.nowMicros();
        return true;
    }

    private void note(int shard, long session, long number, @Nullable Batch batch) {
        if (byShard.isEmpty()) {
            loop.schedule(ABANDONED_MICROS, this::sweep);
        }
        Map<Long, Part> parts = byShard.computeIfAbsent(shard, absent -> new LinkedHashMap<>());
        Part part = parts.get(session);
        if (part == null || part.number < number || isAbandoned(part)) {
            part = new Part(session, number, loop.nowMicros());
            parts.put(session, part);
        }
        part.lastSeen = loop.nowMicros();
        if (batch != null && number == part.number) {
            part.batch = batch;
        }
    }

    /** Throws if a batch must wait for an older part. */
    void admit(Shard shard, Batch batch) {
        if (Batch.isPermanent(batch.session())) {
            note(batch.shard(), batch.session(), batch.number(), batch);
        }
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
            if (part.since < overdue && isOwed(shard, part) && part.mayShareATableWith(batch)) {
                throw mustWait(shard);
            }
        }
    }

    private boolean isOwed(Shard shard, Part part) {
        return shard.sessions().lastNumberOf(part.session) < part.number && !isAbandoned(part);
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
                ErrorCode.BUSY,
                "Shard " + shard.id() + " first saves the writes that Kafka producers have under way.",
                5);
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
