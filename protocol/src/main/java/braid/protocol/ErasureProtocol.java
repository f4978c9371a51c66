package braid.protocol;

import braid.link.Request;
import braid.model.ErasedKey;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** Erasing a key. Tags 1910 to 1919, 2200, 2201, 2880 and 2881. Every request is safe to repeat, and to arrive late. */
public final class ErasureProtocol implements Vocabulary.Protocol {
    /** Asks how far each shard that may have a key has come. It changes nothing. */
    @Tag(1910)
    public record PlanErasure(String table, Bytes key) implements Request<ErasurePlan> {}

    /** The ends follow every write that was acknowledged before, and {@code recoveries} says in which history. */
    @Tag(1911)
    public record ErasurePlan(long identity, int recoveries, List<ShardEnd> ends) implements Message {}

    public record ShardEnd(int shard, long stamp) {}

    /** Erases a key's changes up to the ends of a plan. {@code FENCED} if that is out of date, which a new one mends. */
    @Tag(1912)
    public record Erase(String table, Bytes key, ErasurePlan plan) implements Request<ErasureStatus> {}

    @Tag(1913)
    public record ReadErasure(String table, Bytes key) implements Request<ErasureStatus> {}

    /**
     * How far a key's last erasure has come.
     *
     * @param askedAtMillis 0 if there is none on record
     * @param erasedAtMillis 0 unless it is {@link ErasureState#ERASED}
     * @param waitingFor what holds it up, as far as that is known
     */
    @Tag(1914)
    public record ErasureStatus(ErasureState state, long askedAtMillis, long erasedAtMillis, String waitingFor)
            implements Message {}

    /** Asks, as a user of a table, for its erasures that are on record. A put of salvaged changes must not undo them. */
    @Tag(2200)
    @Since(9)
    public record ListErasures(int table) implements Request<Erasures> {}

    @Tag(2201)
    @Since(9)
    public record Erasures(List<ErasedKey> keys) implements Message {}

    /** Asks which keys the erasure of one takes. There are several if a source writes the table. */
    @Tag(2880)
    @Since(9)
    public record ListSpellings(String table, Bytes key) implements Request<SpellingsListed> {}

    @Tag(2881)
    @Since(9)
    public record SpellingsListed(List<Bytes> keys) implements Message {}

    public enum ErasureState {
        /** None is on record. */
        NONE,
        /** Some disk may still have a value. */
        ERASING,
        /** No node of the cluster has one. */
        ERASED,
        /** A restore or a forced recovery came in its midst, so it must be asked for again. */
        INTERRUPTED
    }
}
