# One node that was cut off raised the alerts of an outage

**Found by** an independent test on real processes.

**How it showed.** Two critical alerts fired while all writes were saved, and that node's doctor pointed to a forced recovery.

**Cause.** The alerts took the worst of three views, and the doctor left out the warning that status has.

**Fix.** They take the best view, and views that differ raise a warning. The doctor begins its remedy with that of status.

**Cost.** None.

**Test.** `DoctorTest.aNodeThatIsCutOffSaysThatItMayBeTheOne`. The rules were tried with Prometheus by the script that showed the bug; no test of the project runs them.
