package braid.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.model.Stamps;
import braid.shard.Registers.Register;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The registers that follow their partitions from ended shards to a successor. {@link Fences} sees to its own. */
public final class Inheritance {
    /** Sees to the registers of one job, once it {@linkplain Shards#observe observes} the shards. */
    public interface Part extends Shards.Observer {
        /** Returns whether a key that several predecessors have left is this part's. */
        boolean joins(String key);

        /** Returns what an ended shard leaves to the successor for some of its slots. The stamps are not kept. */
        List<Register> bequest(Shard ended, long from, long to);

        /** Returns the value of a register that several predecessors have left. */
        Bytes join(String key, List<Bytes> values);

        /** Throws if a move of an open shard must not be decided. */
        default void requireMovable(Shard shard) {}

        /** Completes once a shard's leader may propose its end, which it then does at once. After a retryable failure it is asked again. */
        default CompletableFuture<?> beforeEnd(Shard shard) {
            return completedFuture(null);
        }
    }

    private final List<Part> parts =
            new ArrayList<>(List.of(new InheritedSessions(), new DropNotes(), new InheritedMarks(), new LogVersion()));

    Inheritance(Shards shards) {
        shards.tell(observer -> {
            if (observer instanceof Part part) {
                parts.add(part);
            }
        });
    }

    List<Register> bequest(Shard ended, long from, long to) {
        return parts.stream()
                .flatMap(part -> part.bequest(ended, from, to).stream())
                .toList();
    }

    void requireMovable(Shard shard) {
        parts.forEach(part -> part.requireMovable(shard));
    }

    CompletableFuture<?> beforeEnd(Shard shard) {
        return CompletableFuture.allOf(
                parts.stream().map(part -> part.beforeEnd(shard)).toArray(CompletableFuture<?>[]::new));
    }

    /** Leaves out the sessions, which take no more room for being joined. */
    long bytesOf(Shard shard, long from, long to) {
        return bequest(shard, from, to).stream()
                .filter(register -> !register.key().equals(InheritedSessions.KEY))
                .mapToLong(register -> register.key().length()
                        + requireNonNull(register.value()).length())
                .sum();
    }

    /** Returns the registers with which a successor begins, from the bequest of each predecessor. */
    List<Register> registers(List<List<Register>> bequests) {
        Map<String, List<Bytes>> byKey = new TreeMap<>();
        bequests.stream()
                .flatMap(List::stream)
                .forEach(left -> byKey.computeIfAbsent(left.key(), first -> new ArrayList<>())
                        .add(requireNonNull(left.value())));
        List<Register> all = new ArrayList<>();
        byKey.forEach((key, values) -> all.add(new Register(
                key,
                Stamps.NONE,
                values.size() == 1
                        ? values.get(0)
                        : parts.stream()
                                .filter(part -> part.joins(key))
                                .findAny()
                                .orElseThrow()
                                .join(key, values))));
        return all;
    }
}
