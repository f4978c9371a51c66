/**
 * The HTTP frontend: JSON over the client library, with no state that another node's frontend would miss. One loop owns
 * the sockets and the client, so a change crosses no thread here.
 *
 * <p>May use: protocol, client, host.real, json, server.
 */
@NullMarked
package braid.http;

import org.jspecify.annotations.NullMarked;
