import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.transforms.Transformation;

/**
 * Keeps a stop of Kafka Connect from cutting a change in two. Debezium gives a delete, its tombstone and the insert of a
 * changed key one position, and would go on after all three once the first is stored.
 *
 * <p>So a delete gets a position just before itself, where PostgreSQL's log has no record. From there Debezium sends the
 * whole transaction again. The tombstone shares that position, and the next record or heartbeat has its own.
 */
public final class WholeChanges implements Transformation<SourceRecord> {
    @Override
    @SuppressWarnings("unchecked")
    public SourceRecord apply(SourceRecord record) {
        if (record.value() instanceof Struct event && event.schema().field("op") != null && "d".equals(event.get("op"))) {
            // Connect stores the map of the record that it passed in, so a new record would not do.
            var position = (Map<String, Object>) record.sourceOffset();
            position.put("lsn_proc", (Long) position.get("lsn") - 1);
            position.remove("lsn_events_processed");
        }
        return record;
    }

    @Override
    public ConfigDef config() {
        return new ConfigDef();
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
