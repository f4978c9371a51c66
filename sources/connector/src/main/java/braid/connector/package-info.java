/**
 * Runs the sources that the catalog gives to a node. Each {@link braid.connector.SourceRun} has a thread, on which a
 * capture of PostgreSQL hands its changes to a {@link braid.connector.TableSink}. That saves them through a named writer,
 * so each is saved once however often the source moves.
 *
 * <p>May use: protocol, catalog, client, host.tls, postgres, server, source.
 */
@NullMarked
package braid.connector;

import org.jspecify.annotations.NullMarked;
