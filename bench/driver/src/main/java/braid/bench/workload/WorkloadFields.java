package braid.bench.workload;

import braid.model.BraidException;
import braid.model.ErrorCode;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** One value of a workload file, which knows its own place there, so that every complaint can name it. */
final class WorkloadFields {
    private final JsonNode node;
    private final String path;
    private final Set<String> asked = new LinkedHashSet<>();

    WorkloadFields(JsonNode node, String path) {
        this.node = node;
        this.path = path;
    }

    /** Reads an object, and refuses any field that the reader did not ask for. */
    <T> T object(Function<WorkloadFields, T> reader) {
        require(node.isObject(), "must be an object");
        T result = reader.apply(this);
        for (String name : names()) {
            child(name).require(asked.contains(name), "is not a field here; the fields are " + asked);
        }
        return result;
    }

    List<String> names() {
        List<String> names = new ArrayList<>();
        node.fieldNames().forEachRemaining(names::add);
        return names;
    }

    boolean has(String name) {
        asked.add(name);
        return node.has(name);
    }

    WorkloadFields get(String name) {
        child(name).require(has(name), "is missing");
        return child(name);
    }

    <T> List<T> list(Function<WorkloadFields, T> reader) {
        require(node.isArray(), "must be a list");
        List<T> items = new ArrayList<>();
        for (int i = 0; i < node.size(); i++) {
            items.add(reader.apply(new WorkloadFields(node.get(i), path + "[" + i + "]")));
        }
        return List.copyOf(items);
    }

    boolean isText() {
        return node.isTextual();
    }

    String text() {
        require(isText(), "must be text, but is " + node);
        return node.textValue();
    }

    boolean flag(String name) {
        if (!has(name)) {
            return false;
        }
        child(name).require(node.get(name).isBoolean(), "must be true or false");
        return node.get(name).booleanValue();
    }

    long whole() {
        require(node.canConvertToExactIntegral() && node.canConvertToLong(), "must be a whole number, but is " + node);
        return node.longValue();
    }

    int whole(int min, int max) {
        long value = whole();
        number(min, max);
        return (int) value;
    }

    double number(double min, double max) {
        require(node.isNumber(), "must be a number, but is " + node);
        double value = node.doubleValue();
        require(min <= value && value <= max, "must be from " + plain(min) + " to " + plain(max) + ", but is " + node);
        return value;
    }

    double number(String name, double min, double max, double otherwise) {
        return has(name) ? get(name).number(min, max) : otherwise;
    }

    void require(boolean condition, String complaint) {
        if (!condition) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    (path.isEmpty() ? "The workload" : "The workload's " + path) + " " + complaint + ".");
        }
    }

    private WorkloadFields child(String name) {
        return new WorkloadFields(node.path(name), path.isEmpty() ? name : path + "." + name);
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
