package braid.shard.loss;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.model.Stamps;
import braid.raft.Eras;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A shard's own copy of the catalog's list of recoveries and restores. It is a register.
 * Kafka offsets follow from that list, and clients count it, so a recovered catalog must get back what it has lost of it.
 *
 * @param term of the leader that made the note. The recovery that began its era is in the list.
 */
public record RecoveryNote(long term, List<Forced> records) {
    private static final String KEY = "recoveries";
    private static final RecoveryNote NONE = new RecoveryNote(0, List.of());

    public static RecoveryNote in(Registers registers) {
        Registers.Register register = registers.get(KEY);
        return register == null ? NONE : decode(register);
    }

    /** Returns whether a replica has a note of a recovery, also in an entry that is not yet applied. */
    public static boolean isLoggedIn(Shard shard, Catalog.Recovery recovery) {
        return shard.loggedRegisters(KEY).stream()
                .filter(register -> register.key().equals(KEY))
                .flatMap(register -> decode(register).records().stream())
                .anyMatch(record -> record.recovery().equals(recovery));
    }

    private static RecoveryNote decode(Registers.Register register) {
        return register.value() == null ? NONE : Records.decode(RecoveryNote.class, register.value());
    }

    /** Returns a number that changes with the note. */
    public static long versionIn(Registers registers) {
        Registers.Register register = registers.get(KEY);
        return register == null ? Stamps.NONE : register.stamp();
    }

    /** Returns the note that a shard's leader makes of a catalog. */
    public static RecoveryNote of(Shard shard, Catalog catalog) {
        return new RecoveryNote(shard.replica().term(), recordsOf(catalog));
    }

    public boolean isOfEra(long otherTerm) {
        return !records.isEmpty() && Eras.of(term) == Eras.of(otherTerm);
    }

    /** Returns whether a catalog has all of these, in this order. */
    public boolean isKnownTo(Catalog catalog) {
        return knownTo(catalog) == records.size();
    }

    /** Returns whether a catalog lacks any of these up to the last that concerns a shard. */
    public boolean holdsUp(int shard, Catalog catalog) {
        return records.stream()
                .skip(knownTo(catalog))
                .anyMatch(record -> record.recovery().concerns(shard));
    }

    private int knownTo(Catalog catalog) {
        int matched = 0;
        for (Catalog.Recovery recovery : catalog.recoveries()) {
            if (matched < records.size() && records.get(matched).recovery().equals(recovery)) {
                matched++;
            }
        }
        return matched;
    }

    /**
     * Returns a catalog's records with those that it lacks. Each goes right after the one that it followed, so that eras
     * keep their numbers, and a client that has counted it still learns of all later ones.
     */
    public List<Forced> mergedInto(Catalog catalog) {
        List<Forced> merged = new ArrayList<>();
        List<Forced> own = recordsOf(catalog);
        int next = 0;
        for (Forced noted : records) {
            int passed = catalog.recoveries().subList(next, own.size()).indexOf(noted.recovery()) + 1;
            merged.addAll(passed == 0 ? List.of(noted) : own.subList(next, next + passed));
            next += passed;
        }
        merged.addAll(own.subList(next, own.size()));
        return merged;
    }

    public Registers.Put put() {
        return new Registers.Put(KEY, Registers.Put.ANY, Records.encode(RecoveryNote.class, this));
    }

    private static List<Forced> recordsOf(Catalog catalog) {
        return catalog.all(Schema.RECOVERY, "").stream()
                .sorted(Comparator.comparingInt(Forced::number))
                .toList();
    }
}
