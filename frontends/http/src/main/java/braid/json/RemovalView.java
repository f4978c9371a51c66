package braid.json;

import java.util.List;

/**
 * What a shorter retention or a drop takes from a table.
 *
 * @param uncountedShards those that did not answer, and whose changes are left out
 * @param groups those that can then read no further
 */
public record RemovalView(long changes, List<Integer> uncountedShards, List<String> groups) {}
