# A restore revived a removed host's certificate (partly open)

**Found by** a tester of the operator's tools. A host was added and removed after a backup. After the restore its node joined again.
The tester also read that a node removed under 0.6.0 has no certificate on record.

**Cause.** Removals and certificates are in the catalog, which a restore takes back. `node remove` refused an id that the catalog lacked.

**Fix.** A step of the restore repeats the removals, and `node remove --force` takes an unknown id. If a removed node with no certificate
on record greets, the one that it shows is recorded, and so ended. That waits until every member has declared its own, which may be the same.

**Open.** Until that step the node can join, and a certificate that is never shown under the removed id works under another. The backup is the same
whether or not the host was removed later, so only an operator can know. Three stricter rules were considered, and not built:

- Refusing certificates that the backup lacks stops every restore onto new hosts, and that of a backup of 0.6.0.
- Admitting no unknown node while tokens are suspended hides from `recover` the logs of nodes that a recovered catalog has lost. And `*` would admit the host anyway.
- Refusing only older certificates under new ids would stop a host that was prepared before the backup and is added after the restore. Its nodes see just what they see of the removed host.

So a fix needs a new step by which an operator admits each unknown host after a restore. Nobody has tried to build that.

**Cost.** A node removed under 0.6.0 needs a new certificate to compare its logs, like any other.

**Test.** `ForgottenRemovalTest`, whose `itsCertificateMakesNoNodeUnderAnotherId` is expected to fail.
