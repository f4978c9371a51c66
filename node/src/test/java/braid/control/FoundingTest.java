package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7, 30})
    void clusterOfAnySizeFormsAndCarriesChanges(int size) {
        TestCluster cluster = TestCluster.of(size);
        cluster.await(cluster.admin.createTable("orders", 100));
        List<String> keys = cluster.write("orders", "k", 200);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }
}
