package braid.model;

import braid.wire.Bytes;

/** A named value that travels with a change. Names may repeat. */
public record Header(String name, Bytes value) {}
