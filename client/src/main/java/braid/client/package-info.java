/**
 * The client library; start at {@link braid.client.BraidClient}. Its public classes may be used from any thread,
 * unless a method says otherwise. Behind them are state machines that one {@link braid.host.Loop} owns, and that
 * neither block nor read a system clock, so a simulation can run them.
 *
 * <p>May use: protocol, host.real, host.tls.
 */
@NullMarked
package braid.client;

import org.jspecify.annotations.NullMarked;
