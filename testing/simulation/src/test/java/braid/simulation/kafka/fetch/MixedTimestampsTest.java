package braid.simulation.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Saved;
import braid.client.Writer;
import braid.model.ChangeFormat;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A change with no timestamp of its own shows the time of its saving to Kafka consumers. */
final class MixedTimestampsTest extends Story {
    @Test
    void searchFindsAChangeThatWasSavedTogetherWithAnOlderKafkaRecord() {
        start(3, 1, 1, 1);
        ByteWriter encoded = new ByteWriter();
        ChangeFormat.writeRecord(encoded, Bytes.utf8("old"), 0, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, 1_000);
        ChangeFormat record = new ChangeFormat();
        record.read(encoded.view().reader());

        Writer mixed = cluster.operator.writer();
        CompletableFuture<Saved> plain = mixed.put("orders", "new", "");
        long stamp = world.await(mixed.write("orders", record)).stamp();
        assertThat(world.await(plain).stamp()).isEqualTo(stamp);

        var search = new FindOffset(changes.id(), 0, Goal.TIMESTAMP, Stamps.toMillis(stamp));
        assertThat(world.await(cluster.operator.call(search)).changes()).isZero();
    }
}
