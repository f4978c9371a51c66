# A revoked token worked without limit on a node that was cut off from the catalog

**Found by.** A review.

**How it showed.** A node served every token in its copy of the catalog until the cut healed, also after a restart.

**Cause.** That was chosen, so that an outage of the catalog would lock nobody out.

**Fix.** A secured node holds a lease of 60 s, from when it last asked for the present catalog and got it. Without one it closes its
clients' links and refuses all but what operators need to see and end an outage.

**Cost.** A secured cluster stops serving clients when its catalog has been down for 40 to 60 s, and a node that starts during such an outage
serves none. Each secured node reads the catalog every 20 s, which adds an empty entry to its log.

**Left.** On such a node a revoked token with the right still gets status and metrics, and can force a recovery, since nothing can tell it
from the operator's. A restore still brings back the tokens that were revoked after its backup.

**Test.** `LaggingNodeTest`: `aNodeThatStaysCutOff...` and `aNodeThatStartsCutOff...`.
