# A host of a replaced authority stayed a node

**Found by** an independent test on real processes.

**How it showed.** It went on replicating every change, and the cluster called itself healthy.

**Cause.** A certificate was judged only at the handshake, and links between nodes never close.

**Fix.** Every two seconds a node closes the links whose certificates have expired or fail its present authority.

**Cost.** The last step of replacing an authority makes each node's links anew, since they were made with the old certificates. That costs about as much as a short cut.

**Test.** `CertificateRenewalTest.aNodeThatIsLeftWithTheReplacedAuthorityLosesItsLinks`. Expiry was not run.
