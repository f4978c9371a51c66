package braid.simulation.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import braid.simulation.SimCluster;
import braid.simulation.SimNode;
import braid.simulation.SimSocket;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node that its HTTP clients can reach, but that cannot serve them. Nodes 3 to 5 are one replica set. */
public final class HttpCutTest extends Story {
    private static final String CHANGES = "/v1/tables/orders/changes";

    enum Cut {
        HEARS_NOBODY,
        NOBODY_HEARS_IT,
        FROM_ITS_REPLICA_SET
    }

    @ParameterizedTest
    @EnumSource
    void withinTwoSecondsItEndsWhatIsOpenAndRefusesWhatIsNewUntilTheCutHeals(Cut cut) {
        start(6, 12, 500, 4);
        cluster.createTable("quiet", 500, "");
        startLoad(i -> "key" + i);
        pass(8);
        List<StringBuilder> open = new ArrayList<>();
        open.add(ask("GET " + CHANGES + "?format=lines&from=latest", ""));
        open.add(ask("GET " + CHANGES + "?format=events&from=latest", ""));
        open.add(ask("GET /v1/tables/quiet/changes", ""));
        world.runFor(500_000);

        make(cut);
        open.add(ask("POST /v1/tables/orders/writers", ""));
        open.add(ask("POST /v1/groups/team/workers", "{\"feed\": \"orders\"}"));
        pass(2);
        open.add(ask("POST " + CHANGES, "{\"key\": \"a\", \"value\": \"refused\"}"));
        StringBuilder ready = ask("GET /ready", "");
        StringBuilder health = ask("GET /health", "");
        world.runFor(50_000);

        assertThat(open)
                .allSatisfy(heard -> assertThat(heard)
                        .contains("\"code\":\"UNAVAILABLE\"", "Node 4 cannot reach")
                        .endsWith("closed by the other side"));
        assertThat(ready).startsWith("HTTP/1.1 503");
        assertThat(health).startsWith("HTTP/1.1 200");

        network.heal();
        pass(3);
        StringBuilder served = ask("GET " + CHANGES + "?limit=1", "");
        stopLoad();
        pass(1);
        assertThat(served).startsWith("HTTP/1.1 200").contains("\"op\":\"put\"");
    }

    @Test
    void aWriteToAShardThatIsDownForAllTimesOutAndSaysThatItMayBeSaved() {
        start(6, 12, 500, 4);
        List.of(1, 2).forEach(id -> node(id).host.pause());
        StringBuilder heard = ask("POST " + CHANGES, "{\"key\": \"" + keyIn(0) + "\", \"value\": \"v\"}");

        pass(11);

        assertThat(heard)
                .startsWith("HTTP/1.1 503")
                .contains("TIMED_OUT", "may be saved")
                .doesNotContain("closed by");
        List.of(1, 2).forEach(id -> node(id).host.resume());
    }

    @Test
    void everyRequestToAShardThatIsDownForAllIsRefusedWithinTenSeconds() {
        start(6, 12, 500, 4);
        List.of(1, 2).forEach(id -> node(id).host.kill());
        pass(3);
        List<StringBuilder> heard = List.of(
                ask("GET " + CHANGES + "?wait=1s&from=earliest", ""),
                ask("GET " + CHANGES + "?wait=1s&from=latest", ""),
                ask("GET " + CHANGES + "?wait=1s&group=team", ""),
                ask("GET /v1/groups", ""),
                ask("POST /v1/groups/crew/workers", "{\"feed\": \"orders\"}"),
                ask("POST /v1/tables/orders/erase", "{\"key\": \"a\", \"force\": true}"));

        world.runFor(10_500_000);

        assertThat(heard)
                .allSatisfy(
                        answer -> assertThat(answer).startsWith("HTTP/1.1 503").containsIgnoringCase("Retry-After"));
        List.of(1, 2).forEach(id -> node(id).restart());
    }

    @ExpectedToFail
    void aNewWriterNeedsOnlyTheShardsThatItWritesTo() {
        start(6, 2, 500, 4);
        List<SimNode> dead = cluster.replicasOf(1).subList(0, 2);
        dead.forEach(node -> node.host.kill());
        pass(3);
        StringBuilder heard = ask(cluster, 0, "POST /v1/tables/orders/writers", "");

        pass(15);
        dead.forEach(SimNode::restart);

        assertThat(heard).as(ExpectedToFail.SYMPTOM).startsWith("HTTP/1.1 201");
    }

    private void make(Cut cut) {
        String victim = node(4).name();
        for (SimNode other : cluster.nodes) {
            switch (cut) {
                case HEARS_NOBODY -> network.cutOneWay(other.name(), victim);
                case NOBODY_HEARS_IT -> network.cutOneWay(victim, other.name());
                case FROM_ITS_REPLICA_SET -> {
                    if (other.id() == 3 || other.id() == 5) {
                        network.cut(victim, other.name());
                    }
                }
            }
        }
    }

    private StringBuilder ask(String request, String body) {
        return ask(cluster, 4, request, body);
    }

    /** Returns all that comes back, as it comes. */
    public static StringBuilder ask(SimCluster cluster, int node, String request, String body) {
        StringBuilder heard = new StringBuilder();
        String head = request + " HTTP/1.1\r\nHost: node" + node + "\r\nContent-Length: " + body.length() + "\r\n\r\n";
        SimSocket.dial(
                        cluster.newHost("client"),
                        SimNode.httpAddressOf(node),
                        bytes -> heard.append(bytes.text()),
                        heard::append)
                .send(Bytes.utf8(head + body));
        return heard;
    }
}
