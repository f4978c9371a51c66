package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ErrorCode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class UnknownFormatTest {
    @Test
    void aLogThatNoReleaseWroteIsRefusedByName() throws IOException {
        TestCluster cluster = TestCluster.unstarted(1);
        cluster.loadDisks("0.4.0-unreleased");

        cluster.start(0);
        cluster.runFor(5_000);

        assertThat(cluster.refusals.values())
                .singleElement()
                .satisfies(why -> assertThat(why.code()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION));
    }
}
