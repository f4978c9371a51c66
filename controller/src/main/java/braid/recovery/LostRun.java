package braid.recovery;

import braid.model.Run;

/**
 * Changes that the cluster may lack, and where they were saved.
 *
 * @param termId the random id of the term that saved them, which tells them from another history's changes in the same place
 * @param keptThrough the stamp through which the cluster was proven to have their table's changes in this shard
 */
public record LostRun(int shard, int termId, long keptThrough, Run run) {}
