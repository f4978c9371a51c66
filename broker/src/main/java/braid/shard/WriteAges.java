package braid.shard;

import static java.util.Objects.requireNonNull;

import braid.history.History;
import braid.history.StoredFile;
import braid.peer.NodeContext;
import braid.replication.Replica;
import braid.shard.ShardProtocol.KnownAges;
import braid.shard.ShardProtocol.WriteAge;
import braid.wire.Bytes;
import braid.wire.Records;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Which of a shard's changes are surely within retention. Their stamps cannot tell: a shard that was out of reach while
 * another's clocks leapt goes on below stamps that are long past retention there.
 *
 * <p>The leader times a write by the monotonic clock, at most a hundred times in a retention, and the replicas share that.
 * That clock does not outlast a process. So a sample also goes into the log, ahead of its write, unless the stamps of all shards
 * were in step just before. After a restart it is as old as the log or its history file shows, which is never too old.
 */
public final class WriteAges {
    private static final int SAMPLES_PER_RETENTION = 100;
    private static final String KEY = "write-ages";
    /** Under a short retention, stamps are brought in step and samples are logged only this often. */
    private static final long SHORTEST_ROUND_MILLIS = 1_000;

    private static final long LONGEST_ROUND_MILLIS = Duration.ofDays(365).toMillis();
    private static final long TELL_AFTER_MICROS = 250_000;

    /** No change above a stamp was saved before a moment. */
    private record Sample(long after, long atMicros, long retentionMillis) {}

    private final NodeContext context;
    private final Replica replica;
    private final TreeMap<Long, Sample> samples = new TreeMap<>();
    private final long openedAtMicros;
    /** Where the log ended then. */
    private final long storedThrough;

    private long inStepUntilMicros = Long.MIN_VALUE;
    private long loggedInTerm;
    private long loggedAtMicros;
    private long toldTerm;
    private boolean isAboutToTell;

    WriteAges(NodeContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        this.storedThrough = replica.lastStamp();
        this.openedAtMicros = context.loop().nowMicros();
    }

    /** Returns a stamp above which all changes stay within retention for so much longer, or {@link Long#MAX_VALUE}. */
    public long retainedAfter(Shard shard, long forMillis) {
        logged(shard).forEach(this::merge);
        return samples.values().stream()
                .filter(sample -> remainingMillis(sample) > forMillis)
                .mapToLong(Sample::after)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Called before changes are proposed. Only their commit shows that no other leader had gone further by then. */
    void beforeWrite(Shard shard, CompletableFuture<?> applied) {
        long now = context.loop().nowMicros();
        if (isDue(now)) {
            Sample sample =
                    new Sample(replica.lastStamp(), now, context.catalog().retentionMillis());
            var unused = applied.thenRun(() -> add(sample));
            log(shard, sample);
        }
    }

    /** Until the next such round is overdue, a change's stamp says enough of its age. */
    public void onStampsInStep() {
        long roundMillis = Math.max(SHORTEST_ROUND_MILLIS, context.catalog().retentionMillis() / SAMPLES_PER_RETENTION);
        inStepUntilMicros = context.loop().nowMicros() + Math.min(roundMillis, LONGEST_ROUND_MILLIS) * 1500;
    }

    /** Takes another replica's samples. One that came late seems too young, so of two copies the older counts. */
    public void onTold(KnownAges told) {
        long now = context.loop().nowMicros();
        for (WriteAge age : told.ages()) {
            merge(new Sample(age.after(), now - age.micros(), age.retentionMillis()));
        }
        forgetOld();
    }

    /** Tells each new leader, which may have restarted. */
    void onStatusChanged() {
        if (replica.leader() != Replica.NO_LEADER && replica.term() != toldTerm) {
            toldTerm = replica.term();
            tell(replica.leader());
        }
    }

    private Sample merge(Sample copy) {
        return samples.merge(copy.after, copy, (own, other) -> own.atMicros <= other.atMicros ? own : other);
    }

    /** Also brings the ages of the samples that were logged before up to date, and drops those past retention. */
    private void log(Shard shard, Sample newest) {
        boolean isInStep = newest.atMicros <= inStepUntilMicros;
        boolean hasJustLogged =
                loggedInTerm == replica.term() && (newest.atMicros - loggedAtMicros) / 1000 < SHORTEST_ROUND_MILLIS;
        if (hasJustLogged || (isInStep && shard.registers().get(KEY) == null)) {
            return;
        }
        List<Sample> kept = Stream.concat(
                        logged(shard).stream().map(this::merge), isInStep ? Stream.empty() : Stream.of(newest))
                .filter(sample -> remainingMillis(sample) > 0)
                .toList();
        Bytes value = kept.isEmpty() ? null : Records.encode(KnownAges.class, agesOf(kept));
        loggedInTerm = replica.term();
        loggedAtMicros = newest.atMicros;
        var unused = shard.update(List.of(new Registers.Put(KEY, Registers.Put.ANY, value)));
    }

    private List<Sample> logged(Shard shard) {
        Registers.Register register = shard.registers().get(KEY);
        if (register == null) {
            return List.of();
        }
        long now = context.loop().nowMicros();
        long loggedBy = register.stamp() <= storedThrough ? openedAtMicros : now;
        History history = shard.logs().history();
        List<StoredFile> files = history.endedFiles();
        List<Sample> all = new ArrayList<>();
        for (WriteAge age : Records.decode(KnownAges.class, requireNonNull(register.value()))
                .ages()) {
            long fileMillis = files.stream()
                    .filter(file -> file.end() > age.after())
                    .mapToLong(file -> history.clock().millis() - file.endedAtMillis())
                    .findFirst()
                    .orElse(0);
            all.add(new Sample(
                    age.after(), Math.min(loggedBy - age.micros(), now - fileMillis * 1000), age.retentionMillis()));
        }
        return all;
    }

    private KnownAges agesOf(Collection<Sample> some) {
        long now = context.loop().nowMicros();
        return new KnownAges(
                replica.shard(),
                some.stream()
                        .map(sample -> new WriteAge(sample.after, now - sample.atMicros, sample.retentionMillis))
                        .toList());
    }

    private boolean isDue(long nowMicros) {
        return samples.isEmpty()
                || (nowMicros - samples.lastEntry().getValue().atMicros) / 1000
                        > context.catalog().retentionMillis() / SAMPLES_PER_RETENTION;
    }

    private void add(Sample sample) {
        if (!isDue(sample.atMicros)) {
            return;
        }
        samples.put(sample.after, sample);
        if (!isAboutToTell) {
            isAboutToTell = true;
            context.loop().schedule(TELL_AFTER_MICROS, () -> {
                isAboutToTell = false;
                replica.members().all().forEach(this::tell);
            });
        }
    }

    private void tell(int node) {
        forgetOld();
        if (node != context.self() && !samples.isEmpty()) {
            context.peers().send(node, agesOf(samples.values()));
        }
    }

    private void forgetOld() {
        samples.values().removeIf(sample -> remainingMillis(sample) <= 0);
    }

    /**
     * A raise of the retention does not bring back what had passed it. The last hundredth does not count, since the stamps of
     * healthy shards may be that far apart.
     */
    private long remainingMillis(Sample sample) {
        long retention = Math.min(sample.retentionMillis, context.catalog().retentionMillis());
        return retention - retention / SAMPLES_PER_RETENTION - (context.loop().nowMicros() - sample.atMicros) / 1000;
    }
}
