package braid.retention;

import static java.util.Objects.requireNonNull;

import braid.model.PartitionSet;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The starts that a shard has given to named readers. A reader that moves itself to the start can have skipped no further than
 * that. They are in the shard's log, since the next leader's own start may be an earlier one.
 */
final class GivenStarts {
    /** A shard has a fixed number of registers for them. Readers that share one are taken to know each other's starts. */
    private static final int PLACES = 4096;

    /** A start that passed over the changes up to one stamp, and was given with the entry of another. */
    private record Given(long through, long atStamp) {}

    /** Oldest first. A start replaces all that it reaches, so there are several only after the start has moved back. */
    private record Stored(List<Given> starts) {}

    private GivenStarts() {}

    /** Completes once the start may be given. */
    static CompletableFuture<?> note(Shard shard, long reader, PartitionSet partitions, long through) {
        String key = keyOf(reader, partitions);
        List<Register> logged = shard.loggedRegisters(key);
        List<Given> starts = new ArrayList<>(startsIn(logged.isEmpty() ? null : logged.get(logged.size() - 1)));
        starts.removeIf(earlier -> earlier.through <= through);
        starts.add(new Given(through, shard.nextStamp()));
        return shard.update(List.of(new Put(key, Put.ANY, Records.encode(Stored.class, new Stored(starts)))));
    }

    /** Returns the furthest start that a reader was given at or after a stamp. */
    static OptionalLong furthest(Shard shard, long reader, PartitionSet partitions, long sinceStamp) {
        return startsIn(shard.registers().get(keyOf(reader, partitions))).stream()
                .filter(start -> start.atStamp >= sinceStamp)
                .mapToLong(Given::through)
                .max();
    }

    private static List<Given> startsIn(@Nullable Register register) {
        return register == null ? List.of() : Records.decode(Stored.class, requireNonNull(register.value())).starts;
    }

    private static String keyOf(long reader, PartitionSet partitions) {
        return String.format(
                Locale.ROOT,
                "kafka/started/%04d",
                Math.floorMod(reader + Arrays.toString(partitions.bounds()).hashCode(), PLACES));
    }
}
