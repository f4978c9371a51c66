package braid.protocol;

import braid.model.Words;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * How much of a resource a tenant uses.
 *
 * @param heldBack whether it has lately wanted more than its share, and was made to wait or refused
 */
public record Use(Resource resource, Tenant tenant, long amount, boolean heldBack) {
    /** What tables, tokens and groups compete for. */
    public enum Resource {
        /** Bytes a second. */
        WRITES,
        /** Compressed bytes a second. */
        READS,
        CONNECTIONS,
        SUBSCRIPTIONS,
        /** Bytes of requests that are not answered and replies that are not sent. */
        MEMORY
    }

    /** One who uses a cluster. */
    public record Tenant(Kind kind, String name) {
        public enum Kind {
            TABLE,
            TOKEN,
            GROUP
        }

        public static Tenant table(String name) {
            return new Tenant(Kind.TABLE, name);
        }

        public static Tenant token(String name) {
            return new Tenant(Kind.TOKEN, name);
        }

        public static Tenant group(String name) {
            return new Tenant(Kind.GROUP, name);
        }

        @Override
        public String toString() {
            return kind.name().toLowerCase(Locale.ROOT) + " " + name;
        }
    }

    /** Adds up each tenant's uses, and keeps the heaviest of each kind for each resource. */
    public static List<Use> heaviest(List<Use> uses, int count) {
        Map<List<?>, Use> sums = new LinkedHashMap<>();
        uses.forEach(use -> sums.merge(List.of(use.resource, use.tenant), use, Use::plus));
        Map<List<?>, Integer> ranks = new HashMap<>();
        List<Use> ranked = new ArrayList<>(sums.values());
        ranked.sort(Comparator.comparing(Use::resource)
                .thenComparing(use -> use.tenant.kind)
                .thenComparing(use -> -use.amount)
                .thenComparing(use -> use.tenant.name));
        List<Use> kept = new ArrayList<>();
        for (Use use : ranked) {
            if (ranks.merge(List.of(use.resource, use.tenant.kind), 1, Integer::sum) <= count) {
                kept.add(use);
            }
        }
        return kept;
    }

    public Use plus(Use other) {
        return new Use(resource, tenant, amount + other.amount, heldBack || other.heldBack);
    }

    /** Says what the tenant does, as in "writes 410 MB a second". */
    public String describe() {
        String size = String.format(Locale.ROOT, "%,.1f MB", amount / 1e6);
        return switch (resource) {
            case WRITES -> "writes " + size + " a second";
            case READS -> "reads " + size + " a second";
            case CONNECTIONS -> "has " + Words.count(amount, "connection");
            case SUBSCRIPTIONS -> "has " + Words.count(amount, "subscription");
            case MEMORY -> "holds " + size + " of requests and replies";
        };
    }
}
