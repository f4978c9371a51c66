package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.BraidException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.junit.jupiter.api.Test;

/**
 * A field that no handler sets is sent with its default, which clients take for a fact. So every field of every answer
 * that is offered must have a row in the journal's table, which says why its value is true.
 */
class AnswerFieldsTest {
    private static final Path TABLE = Path.of("../../journal/kafka-answer-fields.md");
    private static final Pattern ROW = Pattern.compile("\\| (\\w+) \\| ([0-9-]+) \\| (`[^|]+`) \\| \\S.* \\|");

    @Test
    void tableHasExactlyTheFieldsOfTheOfferedVersions() throws IOException {
        List<String> accounted = new ArrayList<>();
        for (String line : Files.readAllLines(TABLE)) {
            Matcher row = ROW.matcher(line);
            if (row.matches()) {
                for (String field : row.group(3).replace("`", "").split(", ", -1)) {
                    accounted.add(row.group(1) + " " + row.group(2) + " " + field);
                }
            }
        }

        assertThat(accounted).isNotEmpty().containsExactlyInAnyOrderElementsOf(offeredFields());
    }

    private static List<String> offeredFields() {
        Apis apis = new Apis(true);
        List<String> offered = new ArrayList<>();
        for (ApiKeys api : ApiKeys.values()) {
            Map<String, SortedSet<Short>> fields = new LinkedHashMap<>();
            for (short version : api.allVersions()) {
                if (isAnswered(apis, api, version)) {
                    visit(
                            "",
                            api.messageType.responseSchemas()[version],
                            field -> fields.computeIfAbsent(field, first -> new TreeSet<>())
                                    .add(version));
                }
            }
            fields.forEach((field, versions) -> offered.add(api.name + " " + versions.first()
                    + (versions.size() > 1 ? "-" + versions.last() : "") + " " + field));
        }
        return offered;
    }

    private static boolean isAnswered(Apis apis, ApiKeys api, short version) {
        try {
            return apis.readHead(ByteBuffer.allocate(11).putShort(0, api.id).putShort(2, version))
                    .isKnown();
        } catch (BraidException refused) {
            return false;
        }
    }

    /** Names each field that holds a value, by its path. Tagged fields count too. */
    private static void visit(String path, Type type, Consumer<String> onField) {
        Type element = type.arrayElementType().orElse(type);
        String prefix = path.isEmpty() ? "" : path + ".";
        if (element instanceof Schema schema) {
            for (BoundField field : schema.fields()) {
                visit(field.def.type instanceof TaggedFields ? path : prefix + field.def.name, field.def.type, onField);
            }
        } else if (element instanceof TaggedFields tagged) {
            tagged.fields().values().forEach(field -> visit(prefix + field.name, field.type, onField));
        } else {
            onField.accept(path);
        }
    }
}
