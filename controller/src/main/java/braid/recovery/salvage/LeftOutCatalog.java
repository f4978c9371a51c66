package braid.recovery.salvage;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Fact;
import braid.catalog.Kind;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.model.Feed;
import braid.model.Stamps;
import braid.model.Table;
import braid.model.Token;
import braid.model.Words;
import braid.recovery.Succession;
import braid.shard.Registers.Register;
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

    /** Returns a line for each table, feed, token, revocation and setting that the present catalog lacks. */
    List<String> onlyHere() {
        Set<Long> kept = feedsIn(present, Stamps.NONE).map(Feed::identity).collect(Collectors.toSet());
        Stream<String> feeds = Stream.concat(
                        tables().stream(), feedsIn(own, shared).filter(feed -> !feed.isTable()))
                .filter(feed -> !kept.contains(feed.identity()))
                .map(LeftOutCatalog::describe);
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
        List<String> inForce = settingsIn(present, Stamps.NONE).toList();
        Stream<String> settings =
                settingsIn(own, shared).filter(line -> !inForce.contains(line)).map(line -> "setting " + line);
        return Stream.of(feeds, tokens, revocations, settings)
                .flatMap(lines -> lines)
                .toList();
    }

    /** Returns the replica's tables. */
    List<Feed> tables() {
        return feedsIn(own, Stamps.NONE).filter(Feed::isTable).toList();
    }

    private static String describe(Feed feed) {
        String streams = Words.count(feed.homes().size(), "stream");
        if (feed.isTable()) {
            Table table = feed.tables().get(0);
            String byPrefix = table.delimiter().isEmpty() ? "" : " by prefix:" + table.delimiter();
            return "table %s (#%d): %s%s, %s"
                    .formatted(
                            table.name(),
                            table.id(),
                            Words.count(table.partitions(), "partition"),
                            table.pinned() ? " by producer" : byPrefix,
                            streams);
        }
        return "feed %s: tables %s%s, %s"
                .formatted(
                        feed.name(),
                        feed.tables().stream().map(Table::name).toList(),
                        feed.prefixes().isEmpty() ? "" : ", prefixes " + feed.prefixes(),
                        streams);
    }

    /** A revoked token's record is removed after some minutes, and then purged. A purge then stands for the revocation. */
    private boolean wasRevokedHere(Token token) {
        String key = Schema.TOKEN.key(token.hash());
        Fact here = own.get(key);
        if (here != null) {
            return here.isRemoved() || Records.decode(Token.class, here.value()).revoked();
        }
        return all(own, Schema.PURGED, shared).findAny().isPresent()
                && requireNonNull(present.get(key)).stamp()
                        <= requireNonNull(present.get(Schema.CHARTER.key(""))).stamp();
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

    private static Stream<String> settingsIn(Map<String, Fact> facts, long after) {
        return all(facts, Schema.SETTINGS, after).flatMap(adopted -> adopted.settings().lines().stream());
    }

    /** Decodes the records of a kind that were set after a stamp. */
    static <T> Stream<T> all(Map<String, Fact> facts, Kind<T> kind, long after) {
        return facts.values().stream()
                .filter(fact -> fact.key().startsWith(kind.prefix()) && fact.stamp() > after && !fact.isRemoved())
                .map(fact -> Records.decode(kind.type(), fact.value()));
    }
}
