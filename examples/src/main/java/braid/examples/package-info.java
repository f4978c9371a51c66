/**
 * Programs to copy from, written as a user of the client library would.
 *
 * <p>May use: protocol, client.
 */
@NullMarked
package braid.examples;

import org.jspecify.annotations.NullMarked;
