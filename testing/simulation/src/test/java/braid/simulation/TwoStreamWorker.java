package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimCluster.Plan;
import braid.simulation.check.Write;
import braid.simulation.http.HttpCutTest;
import braid.simulation.loss.LostGroupsTest;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;

/** Begins stories about shard 1, with an HTTP worker whose group, node and other stream are those of shard 0. */
public final class TwoStreamWorker {
    public final String group;
    private final Story story;
    private final int node;

    public TwoStreamWorker(Story story) {
        this(story, 0);
    }

    /** Makes one whose group and node are those of any shard. */
    public TwoStreamWorker(Story story, int shard) {
        this.story = story;
        this.group = LostGroupsTest.groupIn(shard, "team");
        this.node = 3 * shard;
    }

    /** Returns the request for a page, once the stream of shard 1 has expired. */
    public String joinBeforeAnExpiry() {
        story.start(new Plan(6, 2, Story.keeping(Duration.ofSeconds(10)), Story.SMALL), 20, 2);
        String read = join("1h");
        Write doomed = story.save(story.keyIn(1));
        story.pass(10);
        story.await(() ->
                story.readToEnd(story.reader().afterStamp(doomed.position().stamp() - 1))
                                .failure()
                        != null);
        story.pass(1);
        return read;
    }

    /** Asks for a page once the stream of shard 1 has expired, and the other has a change. */
    public JsonNode readBesideAnExpiry(int limit, int delayMillis) {
        String read = joinBeforeAnExpiry();
        story.save(story.keyIn(0));
        story.cluster.replicasOf(1).forEach(node -> story.network.delay(node.name(), Duration.ofMillis(delayMillis)));

        return call(read + "&limit=" + limit, "");
    }

    /** Returns a page. Shard 1 has since lost its majority, and the session has ended. */
    public JsonNode readBeforeAnOutage(boolean isLost) {
        story.start(6, 2, 20, 2);
        String read = join("10s") + "&until_now=true";
        put(1, "kept");
        JsonNode page = call(read, "");
        SimNode survivor = writeWhatWillBeLost();
        if (isLost) {
            page = call(read, "");
        }
        assertThat(page.required("changes")).hasSize(isLost ? 2 : 1);
        loseAllBut(survivor);
        story.pass(12);
        return page;
    }

    /** Returns the replica of shard 1 that lacks the change. */
    public SimNode writeWhatWillBeLost() {
        story.pass(1);
        SimNode survivor = story.followerOf(1);
        story.network.isolate(survivor.name());
        put(1, "lost");
        return survivor;
    }

    public void loseAllBut(SimNode survivor) {
        story.cluster.replicasOf(1).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        story.network.blackHoleConnections(survivor.name());
        story.network.heal();
        story.pass(3);
    }

    public void recover() {
        story.world.await(ForcedRecovery.ofShard(story.cluster.operator.admin(), 1));
        story.pass(1);
    }

    public void put(int shard, String value) {
        story.world.await(story.cluster
                .client(story.cluster.newHost("writer"))
                .writer()
                .put("orders", story.keyIn(shard), value));
    }

    /** Returns the new worker's request for a page. */
    public String join(String session) {
        String body = "{\"feed\": \"changes\", \"session\": \"" + session + "\"}";
        JsonNode joined = call("POST /v1/groups/" + group + "/workers", body);
        return "GET /v1/feeds/changes/changes?group=" + group + "&worker="
                + joined.required("worker").asText();
    }

    public JsonNode commit(JsonNode page) {
        return call(
                "POST /v1/groups/" + group + "/checkpoints",
                page.required("commit").toString());
    }

    public JsonNode call(String request, String body) {
        return callAt(node, request, body);
    }

    public JsonNode callAt(int asked, String request, String body) {
        StringBuilder heard = HttpCutTest.ask(story.cluster, asked, request, body);
        story.await(() -> heard.toString().contains("}\n"));
        return SimHttp.parse(heard.substring(heard.indexOf("{")));
    }
}
