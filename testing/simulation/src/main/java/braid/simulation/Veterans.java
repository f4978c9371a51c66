package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.client.BraidClient;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Partitioner;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Table;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Writers of each kind that begin at any point of a {@link LossSeries} and outlive the rest of it. They write seldom, so that several
 * losses can lie between two writes.
 *
 * <p>One that wrote a lost change must get an error before its next success in the shard that has its slot. The library must also get none while its
 * last write in the shard is kept; after moves, one for each shard with some of the same slots that may have lost a write of its own.
 * A Kafka producer that wrote one must never succeed again, and one that began after the last loss must never fail.
 */
final class Veterans {
    /** How long {@link SimHttp} may wait for a machine that is off, once for each. */
    private static final long DEAD_NODE_MICROS = 12_000_000;

    private enum Outcome {
        SAVED,
        TOLD_OF_LOSS,
        FAILED
    }

    private enum Kind {
        LIBRARY,
        HTTP,
        KAFKA
    }

    private record Place(ShardRange shard, long slot) {}

    private interface Way {
        Outcome write(Table table, String key);
    }

    private final SimCluster cluster;
    private final List<Table> tables;
    private final Table pinned;
    private final BiConsumer<String, Boolean> onAnswer;
    private final List<Veteran> all = new ArrayList<>();
    private int writes;

    /** The text of the last write's error, if the library gave one. */
    private String lastError = "";

    /** To be made before the first backup, as the tables must be. The listener hears each key, and whether it was acknowledged. */
    Veterans(SimCluster cluster, List<Table> tables, BiConsumer<String, Boolean> onAnswer) {
        this.cluster = cluster;
        this.tables = tables;
        this.pinned = cluster.remember(
                        cluster.world.await(cluster.operator.admin().createPinnedTable("clicks", 2, Partitioner.ANY)))
                .tables()
                .get(0);
        this.onAnswer = onAnswer;
    }

    /** Adds a writer of each kind, and has all write a few changes or none. */
    void work() {
        all.add(new Veteran(Kind.LIBRARY, library()));
        all.add(new Veteran(Kind.HTTP, http()));
        all.add(new Veteran(Kind.KAFKA, kafka()));
        for (Veteran veteran : all) {
            int left = cluster.random().nextInt(7);
            while (left-- > 0) {
                Table table =
                        veteran.kind == Kind.KAFKA && cluster.random().nextInt(3) == 0 ? pinned : cluster.pick(tables);
                if (veteran.write(table, table.name() + "/" + writes++) != Outcome.SAVED
                        && cluster.random().nextBoolean()) {
                    break;
                }
            }
        }
    }

    /** An operator's command has left only the changes with these keys. */
    void onLoss(Set<String> kept) {
        // A write that is sent twice to a shard which no longer exists has an unknown outcome, and gets the same error.
        ShardMap present = presentShards();
        List<ShardRange> gone = cluster.history.shards().ranges().stream()
                .filter(range -> present.range(range.shard()) == null)
                .toList();
        for (Veteran veteran : all) {
            veteran.hasSeenALoss = true;
            veteran.lost.clear();
            veteran.lost.putAll(veteran.acknowledged);
            veteran.lost.keySet().removeAll(kept);
            veteran.lost.values().forEach(place -> veteran.toldIn.put(place.shard, new ArrayList<>()));
            gone.forEach(shard -> veteran.toldIn.put(shard, new ArrayList<>()));
            veteran.doubtful.forEach(shard -> veteran.toldIn.put(shard, new ArrayList<>()));
        }
    }

    private ShardMap presentShards() {
        if (!cluster.history.hasMoves()) {
            return ShardMap.founding(cluster.plan.shards());
        }
        cluster.await(
                "the catalog's leader", () -> cluster.leaderOf(Catalog.SHARD).isPresent(), cluster::toString);
        return cluster.leaderOf(Catalog.SHARD)
                .orElseThrow()
                .node()
                .context()
                .catalog()
                .shardMap();
    }

    private Place placeOf(Table table, String key) {
        ShardMap map = presentShards();
        long slot = table.slotOf(table.partitionOf(Bytes.utf8(key)));
        return new Place(requireNonNull(map.range(map.now().shardAt(slot))), slot);
    }

    private Way library() {
        BraidClient client = cluster.client(cluster.newHost("veteran"));
        return (table, key) -> await(client.writer()
                .put(table.name(), key, "value")
                .whenComplete((saved, failure) -> lastError = String.valueOf(failure))
                .handle((saved, failure) -> failure == null
                        ? Outcome.SAVED
                        : Futures.isRefusal(failure, ErrorCode.WRITER_FORGOTTEN)
                                ? Outcome.TOLD_OF_LOSS
                                : Outcome.FAILED));
    }

    private Way http() {
        SimHttp http = new SimHttp(cluster, "veteran");
        Map<Table, String> ids = new HashMap<>();
        tables.forEach(table -> ids.put(
                table,
                call(http, "POST /v1/tables/" + table.name() + "/writers", "")
                        .required("writer")
                        .asText()));
        return (table, key) -> {
            ErrorCode error = SimHttp.errorIn(call(
                    http,
                    "POST /v1/tables/%s/changes?writer=%s&number=%d".formatted(table.name(), ids.get(table), writes),
                    "{\"key\":\"%s\",\"value\":\"value\"}".formatted(key)));
            return error == null
                    ? Outcome.SAVED
                    : error == ErrorCode.WRITER_FORGOTTEN ? Outcome.TOLD_OF_LOSS : Outcome.FAILED;
        };
    }

    private Way kafka() {
        SimKafkaProducer producer = new SimKafkaProducer(
                        cluster, true, cluster.pick(List.of(SimKafkaProducer.Library.values())))
                .avoidingDeadNodes()
                .mayBeRefused(error -> {});
        return (table, key) -> {
            var write = producer.write(table, key, "");
            cluster.await("a producer to be answered", producer::isDone, cluster::toString);
            return producer.saved.contains(write) ? Outcome.SAVED : Outcome.TOLD_OF_LOSS;
        };
    }

    private JsonNode call(SimHttp http, String request, String body) {
        CompletableFuture<JsonNode> answer = new CompletableFuture<>();
        http.call(request, body, answer::complete);
        cluster.world.tryRunUntil(
                answer::isDone,
                cluster.nodes.stream().filter(node -> !node.host.isUp()).count() * DEAD_NODE_MICROS);
        return await(answer);
    }

    private <T> T await(CompletableFuture<T> answer) {
        cluster.await("a writer to be answered", answer::isDone, cluster::toString);
        return answer.join();
    }

    private final class Veteran {
        /** The place of each acknowledged key of whose loss it has not been told, and of those among them that are lost. */
        final Map<String, Place> acknowledged = new TreeMap<>();

        final Map<String, Place> lost = new TreeMap<>();

        /** For each shard that may have lost a write of its own, the shards in which it has been told since. */
        final Map<ShardRange, List<ShardRange>> toldIn = new LinkedHashMap<>();

        /** The shards in which its last write failed, or of whose loss it was told. It knows no exact point in those. */
        final Set<ShardRange> doubtful = new LinkedHashSet<>();

        boolean hasSeenALoss;
        private final Kind kind;
        private final Way way;

        Veteran(Kind kind, Way way) {
            this.kind = kind;
            this.way = way;
        }

        Outcome write(Table table, String key) {
            Place place = kind == Kind.KAFKA ? new Place(ShardRange.founding(0), 0) : placeOf(table, key);
            List<String> untold = lost.entrySet().stream()
                    .filter(each -> place.shard.contains(each.getValue().slot))
                    .map(Map.Entry::getKey)
                    .toList();
            lastError = "";
            Outcome outcome = way.write(table, key);
            onAnswer.accept(key, outcome == Outcome.SAVED);
            if (outcome == Outcome.SAVED) {
                check(untold.isEmpty(), "A writer was not told that its write was lost", kind, untold, key);
                acknowledged.put(key, place);
                doubtful.remove(place.shard);
                toldIn.getOrDefault(place.shard, new ArrayList<>()).add(place.shard);
                return outcome;
            }
            if (kind == Kind.KAFKA) {
                check(hasSeenALoss, "A producer that began after the last loss was refused", key);
            } else if (outcome == Outcome.TOLD_OF_LOSS) {
                boolean hasMoves = cluster.history.hasMoves();
                check(
                        kind != Kind.LIBRARY
                                || (hasMoves ? takeCauseIn(place.shard) : !untold.isEmpty())
                                || doubtful.contains(place.shard),
                        "A writer that lost nothing was told of a loss",
                        key);
                untold.forEach(acknowledged::remove);
                untold.forEach(lost::remove);
                // The word may have come from a shard that is gone, and then is about all of that.
                lost.entrySet()
                        .removeIf(each -> hasMoves
                                && (each.getValue().shard.contains(place.slot)
                                        || lastError.contains(
                                                "Shard " + each.getValue().shard.shard() + " "))
                                && acknowledged.remove(each.getKey()) != null);
            }
            doubtful.add(place.shard);
            return outcome;
        }

        private boolean takeCauseIn(ShardRange present) {
            for (Map.Entry<ShardRange, List<ShardRange>> cause : toldIn.entrySet()) {
                if (cause.getKey().overlaps(present.from(), present.to())
                        && !cause.getValue().contains(present)) {
                    doubtful.add(cause.getKey());
                    return cause.getValue().add(present);
                }
            }
            return false;
        }
    }
}
