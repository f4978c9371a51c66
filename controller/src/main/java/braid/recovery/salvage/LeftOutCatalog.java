package braid.recovery.salvage;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Fact;
import braid.catalog.Kind;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.model.Feed;
import braid.model.Stamps;
import braid.model.Token;
import braid.recovery.Succession;
import braid.shard.Registers.Register;
import braid.source.Source;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells what would be lost with a replica of the catalog that a recovery has left out, going by a copy of the present catalog. */
final class LeftOutCatalog {
    private final Map<String, Fact> own = new TreeMap<>();
    private final Map<String, Fact> present = new TreeMap<>();

    /** The present catalog began with all that the replica had set up to this stamp, and may have changed it since. */
    private final long shared;

    LeftOutCatalog(List<Register> leftOut, List<Fact> copy) {
        leftOut.forEach(each -> own.put(each.key(), new Fact(each.key(), each.stamp(), requireNonNull(each.value()))));
        copy.forEach(fact -> present.put(fact.key(), fact));
        shared = Math.max(safePoint(), versionRecoveredFrom());
    }

    /** Returns a line for each command that the present catalog lacks. */
    List<String> onlyHere() {
        Set<Long> kept = feedsIn(present, Stamps.NONE).map(Feed::identity).collect(Collectors.toSet());
        Stream<String> feeds = Stream.concat(
                        tables().stream(), feedsIn(own, shared).filter(feed -> !feed.isTable()))
                .filter(feed -> !kept.contains(feed.identity()))
                .map(CatalogLines::making);
        Stream<String> tokens = all(own, Schema.TOKEN, shared)
                .filter(token -> !token.revoked() && !present.containsKey(Schema.TOKEN.key(token.hash())))
                .map(token -> "token " + token.name());
        Stream<Token> first = all(own, Schema.TOKEN, Stamps.NONE)
                .filter(token ->
                        token.name().equals(Token.FIRST) && !present.containsKey(Schema.TOKEN.key(token.hash())));
        Stream<String> revocations = Stream.concat(
                        first, all(present, Schema.TOKEN, Stamps.NONE).filter(token -> !token.revoked()))
                .filter(this::wasRevokedHere)
                .map(token -> "revocation of token " + token.name());
        return Stream.of(feeds, drops(), tokens, revocations, otherCommands())
                .flatMap(lines -> lines)
                .distinct()
                .toList();
    }

    /** Only what was made before the histories parted is the same in both, whatever its name and its id. */
    private Stream<String> drops() {
        Stream<String> feeds = all(present, Schema.FEED, Stamps.NONE)
                .filter(made -> made.ticket() < shared
                        && isGoneHere(Schema.FEED.key(made.feed().id())))
                .map(made -> CatalogLines.dropOf(made.feed()));
        Stream<String> sources = all(present, Source.KIND, Stamps.NONE)
                .filter(added -> added.identity() < shared && isGoneHere(Source.KIND.key(added.name())))
                .map(CatalogLines::dropOf);
        return Stream.concat(feeds, sources);
    }

    private Stream<String> otherCommands() {
        CatalogLines ownLines = new CatalogLines(tables());
        CatalogLines presentLines = new CatalogLines(
                feedsIn(present, Stamps.NONE).filter(Feed::isTable).toList());
        Set<String> inForce = present.values().stream()
                .filter(fact -> !fact.isRemoved())
                .flatMap(presentLines::of)
                .collect(Collectors.toSet());
        Stream<String> made = own.values().stream()
                .filter(fact -> fact.stamp() > shared && !fact.isRemoved())
                .flatMap(ownLines::of)
                .filter(line -> !inForce.contains(line));
        Stream<String> reset = tables().stream()
                .filter(table -> wasResetHere(table, RetentionRules.OF_TABLE.key(table.id())))
                .map(table -> "the cluster's retention for table " + table.name());
        return Stream.concat(made, reset);
    }

    private boolean wasResetHere(Feed table, String key) {
        Fact rule = present.get(key);
        Fact definition = present.get(Schema.FEED.key(table.id()));
        return rule != null
                && !rule.isRemoved()
                && isFromBeforeTheRecovery(key)
                && isGoneHere(key)
                && definition != null
                && !definition.isRemoved()
                && Records.decode(Schema.Definition.class, definition.value())
                                .feed()
                                .identity()
                        == table.identity();
    }

    /** Returns whether the replica has removed a record since the histories parted. After some minutes only a purge shows that. */
    private boolean isGoneHere(String key) {
        Fact here = own.get(key);
        return here == null
                ? all(own, Schema.PURGED, shared).findAny().isPresent()
                : here.isRemoved() && here.stamp() > shared;
    }

    private boolean isFromBeforeTheRecovery(String key) {
        return requireNonNull(present.get(key)).stamp()
                <= requireNonNull(present.get(Schema.CHARTER.key(""))).stamp();
    }

    /** Returns the replica's tables. */
    List<Feed> tables() {
        return feedsIn(own, Stamps.NONE).filter(Feed::isTable).toList();
    }

    /** A revoked token's record is removed after some minutes, and then purged. A purge then stands for the revocation. */
    private boolean wasRevokedHere(Token token) {
        String key = Schema.TOKEN.key(token.hash());
        Fact here = own.get(key);
        if (here != null) {
            return here.isRemoved() || Records.decode(Token.class, here.value()).revoked();
        }
        return isGoneHere(key) && isFromBeforeTheRecovery(key);
    }

    /** Returns the safe point of the recovery that left the replica out, which is the lowest of those that it has no record of. */
    private long safePoint() {
        List<Forced> unknown =
                new ArrayList<>(all(present, Schema.RECOVERY, Stamps.NONE).toList());
        all(own, Schema.RECOVERY, Stamps.NONE)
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

    /** The catalog is recovered from the newest copy, which may be ahead of every surviving log. */
    private long versionRecoveredFrom() {
        long epoch = all(own, Schema.CHARTER, Stamps.NONE)
                .mapToLong(Schema.Charter::epoch)
                .findAny()
                .orElse(0);
        Fact record = present.get(Succession.KIND.key(Catalog.SHARD));
        return record == null
                ? Stamps.NONE
                : Records.decode(Succession.class, record.value()).versionKeptOf(epoch);
    }

    private static Stream<Feed> feedsIn(Map<String, Fact> facts, long after) {
        return all(facts, Schema.FEED, after).map(Schema.Definition::feed);
    }

    /** Decodes the records of a kind that were set after a stamp. */
    static <T> Stream<T> all(Map<String, Fact> facts, Kind<T> kind, long after) {
        return facts.values().stream()
                .filter(fact -> fact.key().startsWith(kind.prefix()) && fact.stamp() > after && !fact.isRemoved())
                .map(fact -> Records.decode(kind.type(), fact.value()));
    }
}
