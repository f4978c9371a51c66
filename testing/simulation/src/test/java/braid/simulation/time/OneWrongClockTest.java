package braid.simulation.time;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.Groups;
import braid.client.ReadOptions;
import braid.client.SeekOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.StreamChange;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimHttp;
import braid.simulation.SimNode;
import braid.simulation.Story;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node deletes, counts and answers does not rest on its own wall clock. */
class OneWrongClockTest extends Story {
    /** A leader whose clock is further behind takes its neighbours' time. */
    private static final Duration UNCORRECTED_LAG = Duration.ofMillis(950);

    @Test
    void aLeaderWhoseClockIsAheadEndsNoFilesEarly() {
        start(3, 2, 20, 1);
        leaderOf(0).setClockOffset(Duration.ofHours(8));
        for (int i = 0; i < 10; i++) {
            save(keyIn(0));
            pass(1);
        }

        assertThat(SimCluster.shardOn(followerOf(0), 0).logs().history().endedFiles())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePreviewOfAShorterRetentionCountsAllThatGoes(boolean allClocks) {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(80)), SMALL), 20, 1);
        save(120, i -> "key" + i);
        pass(24);
        leaderOf(Catalog.SHARD).setClockOffset(Duration.ofHours(-1));
        if (allClocks) {
            cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofHours(-1)));
        }

        var preview = world.await(cluster.operator.admin().previewSettings(Duration.ofSeconds(10), null, null));
        world.await(cluster.operator.admin().changeSettings(preview));
        pass(4);

        assertThat(read(ReadOptions.feed("changes").from(Start.earliest()).untilNow()))
                .isEmpty();
        assertThat(preview.changesTooOld()).isEqualTo(120);
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 10})
    void aRebalanceCountsTheChangesOfItsWindow(int minutesAhead) {
        start(3, 2, 20, 2);
        save(30, i -> "key" + i);
        pass(90);
        save(100, i -> "key" + i);
        leaderOf(Catalog.SHARD).setClockOffset(Duration.ofMinutes(minutesAhead));

        Reshaped done = world.await(cluster.operator.admin().reshape("changes", new Shape.Rebalance(60)));

        assertThat(done.streams().stream()
                        .mapToLong(StreamChange::changesBefore)
                        .sum())
                .isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 10})
    void lagIsTheAgeOfTheOldestChange(int minutesAhead) {
        start(3, 2, 20, 1);
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.latest()));
        save(keyIn(0));
        pass(30);

        for (SimNode wrong : cluster.nodes) {
            wrong.setClockOffset(Duration.ofMinutes(minutesAhead));
            var status = world.await(cluster.operator.groups().show("search"));
            assertThat(status.streams().get(0).lag().millis()).isBetween(29_000L, 40_000L);
            wrong.setClockOffset(Duration.ZERO);
            pass(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStartAtAPastTimeGivesAllThatASlowLeaderSavesLater(boolean askingThatLeader) {
        SimNode slow = startWithASlowLeader(UNCORRECTED_LAG, 15);
        String cursor = pageFrom(now().minusMillis(100), "100ms", askingThatLeader ? slow : followerOf(0))
                .get("cursor")
                .asText();
        save(keyIn(0));

        assertThat(pageFrom(cursor + "&until_now=true", slow).get("changes")).hasSize(1);
    }

    @Test
    void aNewGroupAndASeekAtAPastTimeGiveAllThatASlowLeaderSavesLater() {
        startWithASlowLeader(UNCORRECTED_LAG, 15);
        Groups groups = cluster.operator.groups();
        Start past = Start.at(now().minusMillis(100));
        Cursor made = world.await(groups.checkpoints("new", "changes", past)).get(0);
        world.await(groups.checkpoints("moved", "changes", Start.earliest()));
        Cursor moved = world.await(groups.seek("moved", SeekOptions.to(past)))
                .streams()
                .get(0)
                .cursor();

        long saved = save(keyIn(0)).position().stamp();

        assertThat(List.of(made, moved)).allMatch(cursor -> cursor.position().stamp() < saved);
    }

    @Test
    void aSlowNodeThatIsCutOffDoesNotTakeThePastForTheFuture() {
        SimNode slow = startWithASlowLeader(Duration.ofMinutes(5), 15);
        Locate past = new Locate(
                changes.id(), List.of(), Edge.TIME, false, now().minusSeconds(1).toEpochMilli());
        cutFromPeers(slow);

        assertRefused(
                ErrorCode.UNAVAILABLE,
                () -> world.await(slow.node().context().peers().call(slow.id(), past)));
    }

    @ParameterizedTest
    @ValueSource(ints = {-8, 8})
    void anAgeCountsBackFromTheClustersTime(int hoursAhead) {
        start(3, 1, 20, 1);
        save(keyIn(0));
        pass(90);
        SimNode wrong = followerOf(0);
        wrong.setClockOffset(Duration.ofHours(hoursAhead));
        save(3, i -> keyIn(0));

        assertThat(pageFrom("1m&until_now=true", wrong).get("changes")).hasSize(3);
    }

    @Test
    void aStartInTheFutureStaysThereThoughOneClockHasPassedIt() {
        start(3, 1, 20, 1);
        leaderOf(0).setClockOffset(Duration.ofHours(8));
        String cursor =
                pageFrom(now().plusSeconds(20), leaderOf(0)).get("cursor").asText();
        save(keyIn(0));
        pass(21);
        save(3, i -> keyIn(0));

        assertThat(pageFrom(cursor + "&until_now=true", leaderOf(0)).get("changes"))
                .hasSize(3);
    }

    @Test
    void noChangeComesAtATimeThatAPageHasCalledComplete() {
        SimNode slow = startWithASlowLeader(UNCORRECTED_LAG, 0); // Its stamps all have one millisecond.
        save(keyIn(0));
        JsonNode first = pageFrom("earliest&until_now=true", slow);
        save(keyIn(0));

        JsonNode next = pageFrom(first.get("cursor").asText() + "&until_now=true", slow);

        assertThat(Instant.parse(next.get("changes").get(0).get("time").asText()))
                .isEqualTo(Instant.parse(first.get("complete_through").asText()).plusMillis(1));
    }

    private SimNode startWithASlowLeader(Duration lag, int secondsSince) {
        start(3, 1, 20, 1);
        save(keyIn(0));
        leaderOf(0).setClockOffset(lag.negated());
        pass(secondsSince);
        return leaderOf(0);
    }

    private JsonNode pageFrom(Object start, SimNode node) {
        return pageFrom(start, "1s", node);
    }

    private JsonNode pageFrom(Object start, String wait, SimNode node) {
        CompletableFuture<JsonNode> page = new CompletableFuture<>();
        new SimHttp(cluster, "reader")
                .only(node)
                .call("GET /v1/feeds/changes/changes?wait=" + wait + "&from=" + start, "", page::complete);
        return world.await(page);
    }

    private Instant now() {
        return Instant.ofEpochMilli(cluster.newHost("watch").loop().wallMicros() / 1000);
    }
}
