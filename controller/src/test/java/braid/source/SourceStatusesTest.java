package braid.source;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceState;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SourceStatusesTest {
    @Test
    void aRunningSourceIsLateOnlyWhenItIsOverThirtySecondsBehind() {
        assertThat(SourceStatuses.whyLate("shop", runningBehindBy(30_000))).isEmpty();
        assertThat(SourceStatuses.whyLate("shop", runningBehindBy(45_200)))
                .contains("Source 'shop' is 45 s behind its database.");
    }

    @Test
    void aSourceWhoseNodeIsSilentIsLateThoughItsLagIsUnknown() {
        assertThat(SourceStatuses.whyLate(
                        "shop", SourceProgress.of(SourceState.UNREACHABLE, "Node 2 does not answer.")))
                .contains("Source 'shop' has stopped. Node 2 does not answer.");
    }

    private static SourceProgress runningBehindBy(long millis) {
        return new SourceProgress(SourceState.RUNNING, "", 1, millis, 0, List.of());
    }
}
