package braid.audit.drive;

import braid.audit.drive.FrontendProbe.Mark;
import braid.audit.record.Event;
import braid.audit.record.Event.Probed;
import braid.audit.record.Event.Probed.Subject;
import braid.local.LocalCluster;
import braid.protocol.AdminProtocol.NodeStatus;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Upgrades one node too early, and then all as the docs say: with one stop. It uses only HTTP on the old release. */
record Upgrade(Scene scene, LocalCluster cluster, Hosts hosts) {
    private static final String TABLE = "upgraded";
    private static final long MIXED_MILLIS = 4_000;

    /** Founds the cluster anew, at the same addresses. */
    void installOld(Path jar) throws IOException, InterruptedException {
        List<Integer> nodes = cluster.running();
        for (int node : nodes) {
            cluster.kill(node);
            cluster.wipeDisk(node);
            hosts.install(node, jar);
        }
        nodes.parallelStream().forEach(cluster::start);
        String java = ProcessHandle.current().info().command().orElseThrow();
        ProcessBuilder command =
                new ProcessBuilder(java, "-jar", jar.toString(), "cluster", "init", "--server", cluster.address(0));
        command.environment().putAll(scene.login.environment());
        Process init = command.inheritIO().start();
        HttpClients http = new HttpClients(scene);
        long deadline = scene.now() + AuditRun.PATIENCE.toMillis();
        while (init.waitFor() != 0
                || !http.get("/v1/status").required("healthy").asBoolean()) {
            if (init.exitValue() != 0 || scene.now() > deadline) {
                throw new IOException("The last release founded no healthy cluster.");
            }
            Scene.sleep(200);
        }
    }

    void run(ProcessFaults faults, Random random) throws IOException, InterruptedException {
        HttpClients http = new HttpClients(scene);
        String changes = "/v1/tables/" + TABLE + "/changes";
        http.post("/v1/tables", Map.of("name", TABLE, "partitions", 1, "streams", 1));
        http.post(changes, Map.of("key", "first", "value", ""));
        Mark mark = new Mark(
                TABLE, Event.UNKNOWN, http.get(changes).at("/changes/0/cursor").asText(), 1);
        http.post(changes, Map.of("key", "old", "value", ""));

        List<Integer> nodes = cluster.running();
        int early = nodes.get(random.nextInt(nodes.size()));
        scene.step("node " + early + " is upgraded alone");
        // Its cursors would rightly be refused by the others, so the HTTP clients keep away from it.
        List<NodeStatus> members = scene.nodes;
        scene.nodes = members.stream().filter(node -> node.id() != early).toList();
        faults.terminate(List.of(early));
        hosts.upgrade(early);
        cluster.start(early);
        Scene.sleep(MIXED_MILLIS);
        JsonNode status = http.get(cluster.httpAddress((early + 1) % nodes.size()), "/v1/status");
        expect(
                "whether old nodes count a new one as up",
                "false",
                status.at("/nodes/" + early + "/up").asText());

        scene.step("all nodes stop, and are upgraded");
        cluster.kill(early);
        faults.terminate(cluster.running());
        nodes.forEach(hosts::upgrade);
        nodes.parallelStream().forEach(cluster::start);
        scene.nodes = members;
        cluster.awaitReady();
        http.post(changes, Map.of("key", "new", "value", ""));
        for (FrontendProbe probe : FrontendProbe.everywhereIn(cluster)) {
            expect(probe.toString(), "[old, new]", probe.readAfter(mark, scene.login));
        }
    }

    private void expect(String request, String expected, String outcome) {
        scene.recorder.add(new Probed(Subject.UPGRADE, request, expected, outcome));
    }
}
