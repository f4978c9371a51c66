/**
 * One node as a process: reads its configuration file, hands the node a real host, and opens its doors. Depends on the
 * node, the real host and the client library; the doors depend on this package and are found as services.
 */
@NullMarked
package braid.server;

import org.jspecify.annotations.NullMarked;
