package braid.raft;

/**
 * What the first entry of a term says of it.
 *
 * @param id random, and never 0. The term's number would repeat after all disks were restored from older copies.
 * @param cold whether no voter was trusted, so that only their disks vouch for the log before it
 * @param restored whether so many of those disks were copies that the log before it may lack committed entries
 * @param unsure if any flag is set, by how much the stamp before it lies above the last that every history from those disks shares
 * @param mostRestarted whether most voters were not trusted, so that all the disks of some commit may have gone back
 */
public record TermStart(int id, boolean cold, boolean restored, long unsure, boolean mostRestarted) {}
