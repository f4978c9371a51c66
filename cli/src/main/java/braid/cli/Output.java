package braid.cli;

import braid.model.BraidException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;

/** Prints a result for people, or with {@code --json} as one line for programs. */
final class Output {
    private final PrintStream out;
    private final boolean json;

    Output(PrintStream out, boolean json) {
        this.out = out;
        this.json = json;
    }

    boolean isJson() {
        return json;
    }

    /** Prints {@code text}, or else {@code data}: records, lists and maps, with their names in snake case. */
    void print(Object data, String text) {
        out.println(json ? toJson(data) : text.stripTrailing());
    }

    void error(BraidException error) {
        record Failure(String code, String message, boolean retryable, int retryAfterMs) {}
        record Reply(Failure error) {}
        String retry = error.isRetryable() ? " (Retry after " + error.retryAfterMillis() + " ms.)" : "";
        print(
                new Reply(new Failure(
                        error.code().name(), error.getMessage(), error.isRetryable(), error.retryAfterMillis())),
                "error " + error.code() + ": " + error.getMessage() + retry);
    }

    /** Lays out rows under headings, in columns as wide as their content. */
    static String table(List<String> headings, List<? extends List<?>> rows) {
        List<List<?>> lines = new ArrayList<>(rows);
        lines.add(0, headings);
        int[] widths = new int[headings.size()];
        for (List<?> line : lines) {
            for (int i = 0; i < widths.length; i++) {
                widths[i] = Math.max(widths[i], String.valueOf(line.get(i)).length());
            }
        }
        StringBuilder text = new StringBuilder();
        for (List<?> line : lines) {
            StringBuilder row = new StringBuilder();
            for (int i = 0; i < widths.length; i++) {
                String cell = String.valueOf(line.get(i));
                row.append(cell).append(" ".repeat(widths[i] - cell.length() + 2));
            }
            text.append(row.toString().stripTrailing()).append('\n');
        }
        return text.toString();
    }

    private static String toJson(Object data) {
        try {
            return new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .writeValueAsString(data);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(e);
        }
    }
}
