package braid.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.GroupOptions;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.json.ChangeWriter;
import braid.model.Stamps;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimHttp;
import braid.simulation.Story;
import braid.simulation.http.HttpCutTest;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever starts at the earliest learns whether changes had expired by then. */
class TrimNoticeTest extends Story {
    @Test
    void onlyReadersOfPartitionsThatLostAChangeAreTold() {
        Instant removed = expireAChangeOfTheLastStream();
        world.await(cluster.operator.admin().createTable("later", 20, "", 2));
        for (String table : new String[] {"billing", "quiet", "later"}) {
            world.await(cluster.operator.writer().put(table, keyIn(1), "kept"));
        }

        assertThat(notice(ReadOptions.feed("billing"))).contains(removed);
        assertThat(notice(ReadOptions.feed("billing").streams(0, 1))).contains(removed);
        assertThat(notice(ReadOptions.feed("billing").streams(0))).isEmpty();
        assertThat(notice(ReadOptions.feed("billing").from(Start.latest()))).isEmpty();
        assertThat(notice(ReadOptions.feed("quiet"))).isEmpty();
        assertThat(notice(ReadOptions.feed("later"))).isEmpty();
    }

    @Test
    void readerIsToldOfWhatItsStartPassesOverBeforeTheTrim() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(400)), SMALL), 20, 1);
        Instant saved = Stamps.toInstant(save(keyIn(1)).position().stamp());
        pass(400);
        while (notice(ReadOptions.feed("orders")).isEmpty()) {
            pass(1);
        }

        assertThat(trimmedThrough()).isZero();
        assertThat(notice(ReadOptions.feed("orders")).orElseThrow()).isAfterOrEqualTo(saved);
        assertThat(readToEnd(reader()).changes).isEmpty();
    }

    @Test
    void groupIsToldAtItsJoinInItsStatusAndBeforeASeek() {
        Instant removed = expireAChangeOfTheLastStream();
        var groups = cluster.operator.groups();
        world.await(groups.checkpoints("running", "billing", Start.latest()));

        var worker = world.await(
                cluster.operator.joinAsync(GroupOptions.of("late", "billing").startingAt(Start.earliest())));

        assertThat(worker.trimmedThrough()).contains(removed);
        assertThat(world.await(groups.show("late")).group().trimmedThrough()).contains(removed);
        assertThat(world.await(groups.previewSeek("running", Start.earliest()))
                        .group()
                        .trimmedThrough())
                .contains(removed);
        assertThat(world.await(groups.show("running")).group().trimmedThrough()).isEmpty();
    }

    @Test
    void kafkaGroupsSeekSaysItToo() {
        Instant removed = expireAChangeOfTheLastStream();
        var groups = cluster.operator.groups();
        world.await(groups.declare("kafka", "billing", Start.latest()));

        assertThat(world.await(groups.previewSeek("kafka", Start.earliest()))
                        .group()
                        .trimmedThrough())
                .contains(removed);
        assertThat(world.await(groups.previewSeek("kafka", Start.latest()))
                        .group()
                        .trimmedThrough())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"format=page", "format=lines&progress=true", "format=events", "group=plain"})
    void everyFormOfHttpReadHasTheHeaderAndTheField(String form) {
        String time = ChangeWriter.time(expireAChangeOfTheLastStream());

        assertThat(ask("GET /v1/tables/billing/changes?until_now=true&" + form, ""))
                .contains("Braid-Trimmed-Through: " + time, "\"trimmed_through\":\"" + time);
        assertThat(ask("GET /v1/tables/quiet/changes?until_now=true&" + form.replace("plain", "other"), ""))
                .contains("200 OK")
                .doesNotContainIgnoringCase("trimmed");
    }

    @Test
    void httpWorkerIsToldAtItsJoinAndInItsPage() {
        String field = "\"trimmed_through\":\"" + ChangeWriter.time(expireAChangeOfTheLastStream());

        String joined = ask("POST /v1/groups/team/workers", "{\"feed\":\"billing\"}");
        String worker = SimHttp.parse(joined.substring(joined.indexOf('{')))
                .required("worker")
                .asText();

        assertThat(joined).contains(field);
        assertThat(ask("GET /v1/tables/billing/changes?until_now=true&group=team&worker=" + worker, ""))
                .contains("\"commit\"", field);
    }

    /** Makes the tables "billing" and "quiet", and returns the time of the one change that has been and gone. */
    private Instant expireAChangeOfTheLastStream() {
        start(new Plan(3, 2, keeping(Duration.ofSeconds(20)), SMALL), 20, 1);
        world.await(cluster.operator.admin().createTable("billing", 20, "", 2));
        world.await(cluster.operator.admin().createTable("quiet", 20, "", 2));
        long stamp = world.await(cluster.operator.writer().put("billing", keyIn(1), "old"))
                .stamp();
        await(() -> trimmedThrough() >= stamp);
        return Stamps.toInstant(stamp);
    }

    private long trimmedThrough() {
        return SimCluster.shardOn(leaderOf(1), 1).logs().history().trimmedThrough();
    }

    private Optional<Instant> notice(ReadOptions options) {
        try (Reader reader = world.await(cluster.operator.openReader(options.untilNow()))) {
            return reader.trimmedThrough();
        }
    }

    private String ask(String request, String body) {
        StringBuilder heard = HttpCutTest.ask(cluster, 0, request, body);
        await(() -> heard.toString().contains("}\n"));
        return heard.toString();
    }
}
