/**
 * Changes and errors as JSON, the same on the command line and over HTTP.
 *
 * <p>May use: protocol, client, server.
 */
@NullMarked
package braid.json;

import org.jspecify.annotations.NullMarked;
