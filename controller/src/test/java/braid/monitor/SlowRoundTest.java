package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Start;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Diagnosis;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Groups that take minutes to measure, as hundreds of wide ones do. */
class SlowRoundTest {
    private static final int GROUPS = 40;

    private final Ward ward = new Ward(3);

    @Test
    void whoeverKeepsAskingGetsAllGroups() {
        makeSlowGroups();
        Diagnosis diagnosis = ward.ask(new Diagnose());
        assertThat(diagnosis.isPending()).isTrue();

        for (int asked = 0; diagnosis.isPending() && asked < 300; asked++) {
            ward.runFor(1);
            diagnosis = ward.ask(new Diagnose());
        }
        assertThat(diagnosis.groups()).isEqualTo(GROUPS);
        assertThat(diagnosis.findings())
                .as("The round took minutes, so its first measurements are old.")
                .singleElement()
                .satisfies(finding -> assertThat(finding.cause()).endsWith("groups is old."));
    }

    @Test
    void aDeadNodeIsToldWithoutWaitingForThem() {
        makeSlowGroups();
        ward.host(2).kill();
        ward.runFor(5);

        Diagnosis diagnosis = ward.ask(new Diagnose());
        assertThat(diagnosis.measuring()).isTrue();
        assertThat(diagnosis.isPending()).isFalse();
    }

    private void makeSlowGroups() {
        ward.world.await(ward.client.admin().createFeed("wide", List.of("orders"), 256));
        IntStream.range(0, GROUPS)
                .forEach(i -> ward.world.await(ward.client.groups().checkpoints("g" + i, "wide", Start.earliest())));
        ward.world.network().intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof ProbeProtocol.AskAll all
                    && !all.counts().isEmpty()) {
                ward.world.schedule(2_000_000, () -> wire.accept(envelope, 0));
            } else {
                wire.accept(envelope, 0);
            }
        });
    }
}
