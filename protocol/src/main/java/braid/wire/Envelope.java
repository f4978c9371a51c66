package braid.wire;

/**
 * A message as it travels.
 *
 * @param call 0 for a message that wants no reply, a positive number for a request, and its negative for the reply
 */
public record Envelope(long call, Message message) {}
