import io.debezium.schema.SchemaTopicNamingStrategy;
import java.util.Properties;

/**
 * Writes a character that a topic's name cannot have as its code: "café" becomes caf_u00e9. Debezium's default makes each an
 * underscore, so that two tables can share a topic, and its own escaping renames every table that has an underscore.
 */
public final class DistinctNames extends SchemaTopicNamingStrategy {
    public DistinctNames(Properties settings) {
        super(settings);
        replacement = character -> "_u%04x".formatted((int) character);
    }
}
