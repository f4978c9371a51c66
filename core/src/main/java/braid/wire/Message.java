package braid.wire;

/** A record with a {@link Tag} that can be sent on a connection. It is not changed once sent. */
public interface Message {}
