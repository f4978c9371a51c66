package braid.bench.workload;

import java.util.List;

/**
 * Changes to a workload that spare a copy of its file.
 *
 * @param fields each {@code name=JSON}, replacing a top-level field of the file
 * @param rateScale multiplies every load's rate and every slow team's limit
 * @param timeScale multiplies every time and duration of the file, but not those in {@code fields}
 */
public record Overrides(List<String> fields, double rateScale, double timeScale) {
    public static final Overrides NONE = new Overrides(List.of(), 1, 1);
}
