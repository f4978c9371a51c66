package braid.control;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Fact;
import braid.catalog.Kind;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.model.Feed;
import braid.model.Stamps;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Tells what would be lost with a replica of the catalog that a recovery has left out, going by the present catalog's copy. */
record LeftOutCatalog(Shard leftOut, CatalogCopy catalog) {
    /** Returns the stamp of its last table, token or setting that the present one lacks. */
    long lastChangeOnlyHere() {
        return tablesOnlyHere().values().stream().reduce(lastSafeguardOnlyHere(), Math::max);
    }

    /** Returns the stamp of its last change of a token or the settings that the present one lacks, such as a revocation. */
    private long lastSafeguardOnlyHere() {
        long shared = safePoint();
        return Stream.of(Schema.TOKEN, Schema.SETTINGS, Schema.PURGED)
                .filter(kind -> !kind.equals(Schema.PURGED) || lacksAnOldToken())
                .flatMap(kind -> leftOut.loggedRegisters(kind.prefix()).stream())
                .filter(register -> register.stamp() > shared)
                .filter(register -> !catalog.factAt(register.key()).value().equals(register.value()))
                .mapToLong(Register::stamp)
                .reduce(Stamps.NONE, Math::max);
    }

    /** A revoked token's record is purged after some minutes, and the last purge then stands for the revocation. */
    private boolean lacksAnOldToken() {
        long recovered = catalog.factAt(Schema.CHARTER.key("")).stamp();
        return catalog.all(Schema.TOKEN, "").stream()
                .filter(token -> !token.revoked())
                .map(token -> Schema.TOKEN.key(token.hash()))
                .anyMatch(key -> catalog.factAt(key).stamp() <= recovered
                        && leftOut.registers().get(key) == null);
    }

    /** Returns the safe point of the recovery that left it out, which is the lowest of those that it has no record of. */
    private long safePoint() {
        List<Forced> unknown = new ArrayList<>(catalog.all(Schema.RECOVERY, ""));
        loggedFacts(Schema.RECOVERY).stream()
                .map(fact -> Records.decode(Schema.RECOVERY.type(), fact.value()))
                .distinct()
                .forEach(known -> unknown.stream()
                        .filter(each -> each.recovery().equals(known.recovery()) && each.survivor() == known.survivor())
                        .findFirst()
                        .ifPresent(unknown::remove));
        return unknown.stream()
                .map(Forced::recovery)
                .filter(recovery -> recovery.shard() == Catalog.SHARD)
                .mapToLong(Catalog.Recovery::stamp)
                .min()
                .orElse(Stamps.NONE);
    }

    /** Returns, by name, the stamps of its tables that the present one lacks. Their changes are lost with it, in every shard. */
    Map<String, Long> tablesOnlyHere() {
        Map<String, Long> stamps = new TreeMap<>();
        for (Fact fact : loggedFacts(Schema.FEED)) {
            Feed feed = Records.decode(Schema.FEED.type(), fact.value()).feed();
            Feed present = catalog.feed(feed.id());
            if (feed.isTable() && (present == null || present.identity() != feed.identity())) {
                stamps.merge(feed.name(), fact.stamp(), Math::max);
            }
        }
        return stamps;
    }

    private List<Fact> loggedFacts(Kind<?> kind) {
        return leftOut.loggedRegisters(kind.prefix()).stream()
                .map(register -> new Fact(register.key(), register.stamp(), requireNonNull(register.value())))
                .filter(fact -> !fact.isRemoved())
                .toList();
    }
}
