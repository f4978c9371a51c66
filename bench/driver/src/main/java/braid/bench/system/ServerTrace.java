package braid.bench.system;

import braid.model.TraceMark;
import java.util.List;

/** A server's marks, with their times by the caller's clock, which may be wrong by {@code errorMicros}. */
public record ServerTrace(List<TraceMark> marks, long errorMicros) {}
