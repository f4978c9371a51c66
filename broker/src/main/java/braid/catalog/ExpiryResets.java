package braid.catalog;

import braid.protocol.Arguments;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Which of a feed's Kafka consumers may skip expired records, as they would on Kafka: all, or those of some groups. */
public record ExpiryResets(boolean all, List<String> groups) {
    /** By feed id, once an operator has said. */
    public static final Kind<ExpiryResets> KIND = new Kind<>("expiry-resets/", ExpiryResets.class);

    private static final ExpiryResets NONE = new ExpiryResets(false, List.of());

    public static ExpiryResets of(Catalog catalog, int feed) {
        return Objects.requireNonNullElse(catalog.get(KIND, feed), NONE);
    }

    public boolean include(String group) {
        return all || groups.contains(group);
    }

    /** An empty name stands for every consumer, and overrides what was said of groups. */
    public ExpiryResets with(String group, boolean resets) {
        if (group.isEmpty()) {
            return new ExpiryResets(resets, List.of());
        }
        Arguments.require(
                resets || !all, "All consumers of the feed may reset. Take that back first, with no group named.");
        Set<String> named = new TreeSet<>(groups);
        named.remove(group);
        if (resets) {
            named.add(group);
        }
        return new ExpiryResets(all, List.copyOf(named));
    }
}
