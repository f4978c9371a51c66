package braid.link;

import braid.wire.Message;

/** A message that is answered with an {@code R}, or with a {@link LinkProtocol.Failure}. */
public interface Request<R extends Message> extends Message {}
