package braid.cli;

import static java.util.stream.Collectors.joining;

import braid.json.Json;
import braid.model.BraidException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Prints a result for people, or with {@code --json} as one line for programs. */
final class Output {
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\u2028\\u2029]");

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
        out.println(
                json
                        ? Json.write(data)
                        : Stream.of(text.stripTrailing().split("\n", -1))
                                .map(Output::escaped)
                                .collect(joining("\n")));
    }

    void error(BraidException error) {
        String retry = error.isRetryable() ? " (Retry after " + error.retryAfterMillis() + " ms.)" : "";
        print(Json.ErrorReply.of(error), "error " + error.code() + ": " + error.getMessage() + retry);
    }

    /** Returns text as one line that cannot steer a terminal. Names and messages can come from other teams, and from databases. */
    static String escaped(Object text) {
        return CONTROL.matcher(String.valueOf(text)).replaceAll(control -> switch (control.group()) {
            case "\n" -> "\\\\n";
            case "\t" -> "\\\\t";
            default -> "\\\\u%04x".formatted((int) control.group().charAt(0));
        });
    }

    /** Lays out rows under headings, in columns as wide as their content. */
    static String table(List<String> headings, List<? extends List<?>> rows) {
        List<List<?>> lines = new ArrayList<>(rows);
        lines.add(0, headings);
        int[] widths = new int[headings.size()];
        for (List<?> line : lines) {
            for (int i = 0; i < widths.length; i++) {
                widths[i] = Math.max(widths[i], escaped(line.get(i)).length());
            }
        }
        StringBuilder text = new StringBuilder();
        for (List<?> line : lines) {
            StringBuilder row = new StringBuilder();
            for (int i = 0; i < widths.length; i++) {
                String cell = escaped(line.get(i));
                row.append(cell).append(" ".repeat(widths[i] - cell.length() + 2));
            }
            text.append(row.toString().stripTrailing()).append('\n');
        }
        return text.toString();
    }
}
