package braid.postgres;

import java.util.List;

/** The columns of some rows, in the order of their values. */
record Layout(List<String> names, List<Long> typeOids) {}
