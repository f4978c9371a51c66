package braid.model;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * In which Kafka partition a table takes a key. Until an operator declares another partitioner, the candidates only get fewer. So
 * a key that fits all the candidates of an old copy of the rule fits the present ones too.
 *
 * @param candidates the hashes that every key so far has fitted. With none, any partition is taken
 * @param isFirm whether keys that fit no candidate are refused. Until then they leave none
 * @param keys until then, the checksums of the keys so far
 */
public record KeyRule(Partitioner declared, List<Partitioner> candidates, boolean isFirm, List<Integer> keys) {
    /** Keys that are placed by another rule fit a hash half of the time at most, so this many rule out chance. */
    public static final int FIRST_KEYS = 24;

    public static KeyRule of(Partitioner declared) {
        return switch (declared) {
            case AUTO -> new KeyRule(declared, Partitioner.HASHES, false, List.of());
            case ANY -> new KeyRule(declared, List.of(), true, List.of());
            default -> new KeyRule(declared, List.of(declared), true, List.of());
        };
    }

    /** Returns the rule of a table whose keys have shown these candidates. */
    public static KeyRule learnt(List<Partitioner> candidates) {
        return new KeyRule(Partitioner.AUTO, candidates, true, List.of());
    }

    /** Returns whether keys that fit these hashes may be saved with no change of the rule. */
    public boolean takes(Collection<Partitioner> fitting) {
        return fitting.containsAll(candidates);
    }

    /** Returns whether they may never be. */
    public boolean refuses(Collection<Partitioner> fitting) {
        return isFirm && !candidates.isEmpty() && candidates.stream().noneMatch(fitting::contains);
    }

    /** Returns the rule once keys with these checksums have come, all of which fit these hashes. */
    public KeyRule after(Collection<Partitioner> fitting, Collection<Integer> checksums) {
        if (refuses(fitting)) {
            return this;
        }
        List<Partitioner> left = candidates.stream().filter(fitting::contains).toList();
        List<Integer> all =
                Stream.concat(keys.stream(), checksums.stream()).distinct().toList();
        boolean firm = isFirm || left.isEmpty() || all.size() >= FIRST_KEYS;
        return new KeyRule(declared, left, firm, firm ? List.of() : all);
    }

    /** Returns the partitioner that holds now, which is {@code AUTO} while keys can still change it. */
    public Partitioner inForce() {
        if (candidates.isEmpty()) {
            return Partitioner.ANY;
        }
        return isFirm && candidates.size() == 1 ? candidates.get(0) : Partitioner.AUTO;
    }
}
