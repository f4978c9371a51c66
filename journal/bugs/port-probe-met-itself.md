# A free port was "in use" by its own probe

**Found by** CI: `DebeziumTest` could not start its cluster, once.

**Cause.** A drawn port is probed twice. If another thread starts a process during the first probe, the child holds that listening socket until it has closed its files.

**Fix.** The probe binds, and does not listen.

**Test.** `PortProbeTest`. **Cost:** none.
