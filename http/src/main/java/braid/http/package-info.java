/**
 * The HTTP door: JSON over the client library, with no state that another node's door would miss. One loop owns the
 * sockets and the client, so a change crosses no thread here. Depends on {@code braid.json}, {@code braid.server}, the
 * client library and Netty.
 */
@NullMarked
package braid.http;

import org.jspecify.annotations.NullMarked;
