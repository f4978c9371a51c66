# A MirrorMaker saved its token in clear

**Found by** an independent test of the connectors.

**How it showed.** The token was in `mm2-configs.kafka.internal`.

**Cause.** MirrorMaker writes its connectors' settings to a topic, and the manual did not say how to keep a secret out of them.

**Fix.** The manual's recipe names the token through Kafka's `FileConfigProvider`, so only the reference is saved. Braid does not look into values: a token that is written into the settings is still saved.

**Cost.** Three lines of settings. A mirror that ran with its token in them needs a new token.

**Test.** `MirrorMakerTest.withTheManualsLoginItSavesItsTokenNowhere` takes the lines from the manual, copies into a secured cluster, and reads the saved settings of both. One pass.
