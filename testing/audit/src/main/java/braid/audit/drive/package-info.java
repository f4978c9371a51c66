/**
 * Clients and faults that make a record. They use Braid as its docs describe, and leave judging to the checks.
 *
 * <p>May use: protocol, audit.record, authority, client, host.faults, host.tls, local.
 */
@NullMarked
package braid.audit.drive;

import org.jspecify.annotations.NullMarked;
