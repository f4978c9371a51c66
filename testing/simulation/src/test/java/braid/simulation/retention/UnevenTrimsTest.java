package braid.simulation.retention;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.client.GroupOptions;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.json.ChangeWriter;
import braid.model.Cursor;
import braid.model.Earliest;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.ReadProtocol.Describe;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaConsumer;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.simulation.http.HttpCutTest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards are trimmed to different stamps, and the earliest change of each is still read. */
class UnevenTrimsTest extends Story {
    @Test
    void trimmedChangesWithStampsFromTheFutureHideNothing() {
        trimAChangeFromTheFuture(2);
        Write retained = save(keyIn(0));

        SimReader reader = reader().open();
        await(reader::isOpen);
        Write later = save(keyIn(0));
        pass(2);

        assertThat(reader.changes).containsExactly(retained, later);
    }

    @Test
    void trimmedChangesFromTheFutureHideNothingFromAKafkaConsumerWhoseOffsetsCannotSkipThem() {
        trimAChangeFromTheFuture(1);
        save(5, i -> keyIn(0));

        assertThat(earliestOffset().beginning())
                .as("only the trimmed change lies before it")
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKafkaConsumerIsRefusedIfAShardThatWasOutOfReachHasSavedBelowThem(boolean allRestart) {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(40)), SMALL), 20, 1);
        List<SimNode> fast = cluster.replicasOf(0);
        List<SimNode> others = cluster.replicasOf(1);
        others.forEach(node -> fast.forEach(other -> network.cut(node.name(), other.name())));
        fast.forEach(node -> node.setClockOffset(Duration.ofHours(1)));
        pass(3);
        save(keyIn(0));
        pass(50);
        Write young = save(keyIn(1));
        assertThat(young.position().stamp()).isLessThan(trimmedThroughIn(0));
        network.heal();
        if (allRestart) {
            cluster.nodes.forEach(SimNode::restart);
        }
        awaitHealth();

        assertThat(earliestOffset().stranded()).isEqualTo(1);
    }

    @Test
    void aShorterRetentionHidesNothingThatASlowLeaderHasJustSaved() {
        start(3, 2, 20, 1);
        assertThat(leaderOf(0)).isNotSameAs(leaderOf(1));
        leaderOf(0).setClockOffset(Duration.ofMinutes(-5));
        flood();
        pass(40);
        List<Write> young = save(5, i -> keyIn(0));
        keep(Duration.ofSeconds(40), 0);
        await(() -> trimmedThroughIn(1) > 0);

        assertThat(earliestOffset().stranded()).isZero();
        assertThat(earliestOffset().stamp()).isLessThan(young.get(0).position().stamp());
    }

    @Test
    void aShortOutageAtTheEndOfAFileRefusesNoKafkaConsumerLater() {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(320)), SMALL), 20, 1);
        save(keyIn(0));
        pass(30);
        save(keyIn(1));
        save(keyIn(0));
        List<SimNode> away = cluster.replicasOf(1);
        away.forEach(node -> node.host.kill());
        pass(20);
        away.forEach(SimNode::restart);
        pass(300);

        while (trimmedThroughIn(1) == 0) {
            assertThat(earliestOffset().stranded()).isZero();
            pass(3);
        }
    }

    @Test
    void aFloodInOneShardHidesNothingOfAnother() {
        List<Write> quiet = floodOneShard();
        assertThat(readToEnd(reader()).changes).containsAll(quiet);
    }

    @Test
    void onlyReadersOfWhatAFloodHasPushedOutAreTold() {
        start(
                new Plan(3, 2, new Policy(Policy.DEFAULT.retention(), 40_000, Policy.DEFAULT.replaceAfter()), SMALL),
                20,
                1);
        for (String table : List.of("billing", "later")) {
            world.await(cluster.operator.admin().createTable(table, 20, "", 2));
        }
        Instant saved =
                Stamps.toInstant(world.await(cluster.operator.writer().put("billing", keyIn(1), moreThanTheLimit()))
                        .stamp());
        world.await(cluster.operator.writer().put("billing", keyIn(0), "in the quiet shard"));
        assertThat(trimmedThrough(ReadOptions.feed("billing"))).isEmpty();
        while (trimmedThroughIn(1) == 0) {
            flood();
        }
        world.await(cluster.operator.writer().put("later", keyIn(1), "kept"));

        assertThat(read(ReadOptions.feed("billing").untilNow())).hasSize(1);
        assertThat(trimmedThrough(ReadOptions.feed("billing"))).contains(saved);
        assertThat(trimmedThrough(ReadOptions.feed("billing").streams(0, 1))).contains(saved);
        assertThat(trimmedThrough(ReadOptions.feed("billing").streams(1))).contains(saved);
        assertThat(trimmedThrough(ReadOptions.feed("billing").streams(0))).isEmpty();
        assertThat(trimmedThrough(ReadOptions.feed("billing").from(Start.latest())))
                .isEmpty();
        assertThat(trimmedThrough(ReadOptions.feed("later"))).isEmpty();
        var worker = world.await(
                cluster.operator.joinAsync(GroupOptions.of("java", "billing").startingAt(Start.earliest())));
        assertThat(worker.trimmedThrough()).contains(saved);
        String header = "Braid-Trimmed-Through: " + ChangeWriter.time(saved);
        assertThat(ask("GET /v1/tables/billing/changes?until_now=true", "")).contains(header);
        assertThat(ask("GET /v1/tables/billing/changes?until_now=true&group=plain", ""))
                .contains(header);
        assertThat(ask("POST /v1/groups/team/workers", "{\"feed\":\"billing\"}"))
                .contains(header);
        assertThat(ask("GET /v1/tables/later/changes?until_now=true", ""))
                .contains("kept")
                .doesNotContain("Trimmed");

        keep(Policy.DEFAULT.retention(), 0);
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertThat(trimmedThrough(ReadOptions.feed("billing"))).contains(saved);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", \"stream\": 1"})
    void groupThatIsSoughtToTheEarliestIsToldOfAFloodUntilItHasCaughtUp(String stream) {
        start(
                new Plan(3, 2, new Policy(Policy.DEFAULT.retention(), 40_000, Policy.DEFAULT.replaceAfter()), SMALL),
                20,
                1);
        world.await(cluster.operator.admin().createTable("billing", 20, "", 2));
        Instant saved =
                Stamps.toInstant(world.await(cluster.operator.writer().put("billing", keyIn(1), moreThanTheLimit()))
                        .stamp());
        world.await(cluster.operator.groups().checkpoints("team", "billing", Start.latest()));
        while (trimmedThroughIn(1) == 0) {
            flood();
        }
        String read = "GET /v1/tables/billing/changes?until_now=true&stream=1&group=team";
        assertThat(ask(read, "")).contains("200 OK").doesNotContain("Trimmed");

        assertThat(ask("POST /v1/groups/team/seek", "{\"to\": \"earliest\"" + stream + "}"))
                .contains("\"trimmed_through\":\"" + ChangeWriter.time(saved));

        String header = "Braid-Trimmed-Through: " + ChangeWriter.time(saved);
        assertThat(ask(read, "")).contains(header);
        assertThat(ask("POST /v1/groups/team/workers", "{\"feed\":\"billing\", \"session\":\"2s\"}"))
                .contains(header);
        var second = world.await(cluster.operator.joinAsync(GroupOptions.of("team", "billing")));
        assertThat(second.trimmedThrough()).contains(saved);
        world.await(second.leave());
        pass(5);

        var ends = world.await(cluster.operator.openReader(
                ReadOptions.feed("billing").streams(0, 1).from(Start.latest())));
        world.await(cluster.operator.groups().commit("team", "billing", ends.start()));
        ends.close();
        assertThat(ask(read, "")).contains("200 OK").doesNotContain("Trimmed");
    }

    @Test
    void aKafkaConsumerThatCannotGetThoseChangesIsRefused() {
        floodOneShard();
        assertKafkaIsRefusedFromEarliest();
    }

    @Test
    void aKafkaConsumerThatIsOwedOnlyWhatIsKeptStartsWhereNothingIsMissing() {
        floodOneShard();
        assertThat(consume(owing(changes, Earliest.KEPT), 0, EARLIEST_TIMESTAMP))
                .isNotEmpty()
                .isEqualTo(readToEnd(reader()).changes.stream().skip(20).toList());
    }

    @ExpectedToFail
    void aKafkaConsumerFromEarliestGetsAllThatASizeLimitHasKept() {
        List<Write> quiet = floodOneShard();
        assertThat(consume(owing(changes, Earliest.KEPT), 0, EARLIEST_TIMESTAMP))
                .isNotEmpty()
                .as(ExpectedToFail.SYMPTOM)
                .containsAll(quiet);
    }

    /** With one stream the partition has two shards, and with two it has one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aKafkaConsumerWhoseRemovedChangesAllCameBeforeItsKeptOnesIsToldOfThem(int streams) {
        start(new Plan(3, 2, new Policy(Duration.ofMinutes(10), 40_000, Policy.DEFAULT.replaceAfter()), SMALL), 20, 1);
        int partition = streams - 1;
        world.await(cluster.operator.admin().createTable("billing", 20, "", streams));
        world.await(cluster.operator.writer().put("billing", keyIn(1), moreThanTheLimit()));
        Feed table = world.await(cluster.operator.call(new Describe("billing"))).feed();
        while (trimmedThroughIn(1) == 0) {
            flood();
        }
        var earliest = new FindOffset(table.id(), partition, Goal.EARLIEST, 0);

        Offset first = world.await(cluster.operator.call(earliest));
        assertThat(first.stranded()).isZero();
        assertThat(first.changes()).isPositive();
        assertThat(first.beginning()).as("an offset that has expired").isZero();

        save(keyIn(1));
        pass(720);
        assertThat(world.await(cluster.operator.call(earliest)).beginning())
                .as("once they would have expired anyway")
                .isPositive();
    }

    @Test
    void aKafkaConsumerOfAFeedWithAStreamForEachShardIsToldWhatTheLimitHasRemoved() {
        floodOneShard();
        Feed byShard = cluster.createFeed("by-shard", List.of("orders"), List.of(), 2);

        Offset first = world.await(cluster.operator.call(new FindOffset(byShard.id(), 1, Goal.EARLIEST, 0)));

        assertThat(first.changes()).isPositive();
        assertThat(first.beginning()).isZero();
    }

    @Test
    void theRefusalEndsWithTheRetentionThoughTheLimitLeavesNoFileToAge() {
        FindOffset earliest = loseAYoungChangeToTheLimit();

        floodFor(Duration.ofMinutes(11));

        assertThat(world.await(cluster.operator.call(earliest)).beginning()).isPositive();
    }

    @Test
    void theRefusalEndsWithTheRetentionThoughTheNodesRestartMeanwhile() {
        FindOffset earliest = loseAYoungChangeToTheLimit();

        floodFor(Duration.ofMinutes(5));
        cluster.nodes.forEach(SimNode::restart);
        pass(15);
        floodFor(Duration.ofMinutes(6));

        assertThat(world.await(cluster.operator.call(earliest)).beginning()).isPositive();
    }

    @Test
    void restartsDoNotEndTheRefusalEarly() {
        FindOffset earliest = loseAYoungChangeToTheLimit();

        for (int restart = 0; restart < 4; restart++) {
            floodFor(Duration.ofMinutes(2));
            cluster.nodes.forEach(SimNode::restart);
            awaitHealth();
        }

        assertThat(world.await(cluster.operator.call(earliest)).beginning()).isZero();
    }

    @Test
    void clocksThatJumpDoNotEndTheRefusalEarly() {
        FindOffset earliest = loseAYoungChangeToTheLimit();

        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofHours(1)));
        floodFor(Duration.ofMinutes(5));

        assertThat(world.await(cluster.operator.call(earliest)).beginning()).isZero();
    }

    private FindOffset loseAYoungChangeToTheLimit() {
        start(new Plan(3, 2, new Policy(Duration.ofMinutes(10), 40_000, Policy.DEFAULT.replaceAfter()), SMALL), 20, 1);
        world.await(cluster.operator.admin().createTable("billing", 20, "", 2));
        world.await(cluster.operator.writer().put("billing", keyIn(1), moreThanTheLimit()));
        while (trimmedThroughIn(1) == 0) {
            flood();
        }
        var earliest =
                new FindOffset(world.await(cluster.operator.describe("billing")).id(), 1, Goal.EARLIEST, 0);
        assertThat(world.await(cluster.operator.call(earliest)).isTrimmedBySize())
                .isTrue();
        return earliest;
    }

    private void floodFor(Duration time) {
        for (int minute = 0; minute < time.toMinutes(); minute++) {
            flood();
            pass(45);
        }
    }

    @Test
    void kafkaIsStillRefusedFromEarliestOnceTheLimitIsLiftedAndAllNodesHaveRestarted() {
        floodOneShard();
        keep(Policy.DEFAULT.retention(), 0);
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertKafkaIsRefusedFromEarliest();
    }

    @Test
    void itGetsTheRestFromTheOffsetThatTheRefusalNames() {
        floodOneShard();
        Offset first = earliestOffset();
        assertThat(first.stranded()).isEqualTo(20);
        assertThat(consume(changes, 0, first.changes()))
                .isEqualTo(readToEnd(reader()).changes.stream().skip(20).toList());
    }

    @Test
    void aTopicWithAPartitionForEachShardCanGiveAllThatIsKept() {
        floodOneShard();
        Feed byShard = owing(cluster.createFeed("by-shard", List.of("orders"), List.of(), 2), Earliest.KEPT);
        List<Write> got = new ArrayList<>(consume(byShard, 0, EARLIEST_TIMESTAMP));
        got.addAll(consume(byShard, 1, EARLIEST_TIMESTAMP));
        assertThat(got).isEqualTo(readToEnd(reader()).changes);
    }

    @Test
    void whatWasPastRetentionAtATrimStopsNoKafkaConsumerAfterARaise() {
        start(new Plan(3, 2, new Policy(Duration.ofSeconds(80), 1 << 30, Policy.DEFAULT.replaceAfter()), SMALL), 20, 1);
        save(keyIn(1));
        pass(5);
        Write older = save(keyIn(0));
        save(keyIn(1));
        for (int i = 0; i < 8; i++) {
            pass(1);
            save(keyIn(0));
        }
        pass(60);
        await(() -> trimmedThroughIn(1) > 0);
        keep(Duration.ofDays(1), 1 << 30);

        assertThat(readToEnd(reader()).changes).startsWith(older);
        assertThat(earliestOffset().beginning()).isEqualTo(3);

        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertThat(earliestOffset().beginning()).isEqualTo(3);
        assertThat(earliestOffset().isTrimmedBySize()).isFalse();
        assertThat(trimmedThrough(ReadOptions.feed("orders"))).isPresent();
    }

    @Test
    void aCursorFromBeforeTheFloodsOldestChangeResumesOnAnyNode() {
        List<Write> quiet = floodOneShard();
        Cursor early = readToEnd(reader().limit(1)).lastCursor();
        List<Write> all = readToEnd(reader()).changes;

        assertThat(all).startsWith(quiet.get(0));
        for (SimNode node : cluster.nodes) {
            assertThat(readToEnd(reader().after(early).via(node)).changes).isEqualTo(all.subList(1, all.size()));
        }
    }

    @Test
    void aWholeFeedsCursorFromTheFirstLayoutResumesWithoutThatOption() {
        floodOneShard();
        readToEnd(reader()); // The checker learns where changes are that the next flood has trimmed.
        flood();
        Cursor early = readToEnd(reader().firstLayout().limit(1)).lastCursor();
        List<Write> rest = readToEnd(reader().after(early)).changes;

        List<Write> all = readToEnd(reader()).changes;
        assertThat(rest).isEqualTo(all.subList(1, all.size()));
    }

    @Test
    void itExpiresOnceAChangeThatItWouldHaveGotIsTrimmed() {
        floodOneShard();
        Cursor early = readToEnd(reader().limit(1)).lastCursor();
        flood();
        assertThat(readToEnd(reader().after(early)).failure().code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void aNewGroupsLagCountsWhatItWillGet() {
        floodOneShard();
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.earliest()));
        long lag = world.await(cluster.operator.groups().show("search")).streams().stream()
                .mapToLong(stream -> stream.lag().changes())
                .sum();
        assertThat(lag).isEqualTo(readToEnd(reader()).changes.size()).isGreaterThan(20);
    }

    private void assertKafkaIsRefusedFromEarliest() {
        List<Write> got = new ArrayList<>();
        var consumer =
                new SimKafkaConsumer(cluster, cluster.newHost("consumer"), changes, 0, EARLIEST_TIMESTAMP, got::add);
        await(() -> consumer.isStopped() || !got.isEmpty());
        assertThat(got).isEmpty();
    }

    private Feed owing(Feed feed, Earliest earliest) {
        Feed changed = world.await(cluster.operator.admin().setEarliest(feed.name(), earliest));
        pass(1);
        return changed;
    }

    private List<Write> consume(Feed feed, int partition, long offset) {
        List<Write> got = new ArrayList<>();
        var consumer = new SimKafkaConsumer(cluster, cluster.newHost("consumer"), feed, partition, offset, got::add);
        await(() -> consumer.isStopped() || consumer.reading.isCaughtUp(feed, consumer.offset()));
        consumer.stop();
        return got;
    }

    private Offset earliestOffset() {
        return world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.EARLIEST, 0)));
    }

    private Optional<Instant> trimmedThrough(ReadOptions options) {
        try (Reader reader = world.await(cluster.operator.openReader(options.untilNow()))) {
            return reader.trimmedThrough();
        }
    }

    private String ask(String request, String body) {
        StringBuilder heard = HttpCutTest.ask(cluster, 0, request, body);
        await(() -> heard.toString().contains("}\n"));
        return heard.toString();
    }

    private void keep(Duration retention, long bytes) {
        Admin admin = cluster.operator.admin();
        world.await(admin.previewSettings(retention, bytes, null).thenCompose(admin::changeSettings));
    }

    private List<Write> floodOneShard() {
        start(
                new Plan(3, 2, new Policy(Policy.DEFAULT.retention(), 40_000, Policy.DEFAULT.replaceAfter()), SMALL),
                20,
                1);
        List<Write> quiet = save(20, i -> keyIn(0));
        while (trimmedThroughIn(1) == 0) {
            flood();
        }
        return quiet;
    }

    private long trimmedThroughIn(int shard) {
        return SimCluster.shardOn(leaderOf(shard), shard).logs().history().trimmedThrough();
    }

    /** No flood takes anything from a table that is within its share. */
    private String moreThanTheLimit() {
        return world.noise(80_000);
    }

    private void flood() {
        String key = keyIn(1);
        for (int round = 0; round < 100; round++) {
            save(200, i -> key);
        }
        pass(15);
    }

    private void trimAChangeFromTheFuture(int streams) {
        start(new Plan(6, 2, keeping(Duration.ofSeconds(8)), SMALL), 20, streams);
        List<SimNode> fast = cluster.replicasOf(1);
        fast.forEach(node -> node.setClockOffset(Duration.ofMinutes(10)));
        pass(1);
        save(keyIn(1));
        fast.forEach(node -> node.setClockOffset(Duration.ZERO));
        pass(30);
    }
}
