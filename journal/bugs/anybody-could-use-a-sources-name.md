# Anybody could open or drop a source's writer name

**Found by** two independent tests.

**How it showed.** After `DELETE /v1/writers/shop.shop` the source replaced its slot without a word, and the changes in it were gone. One write under that name left marks above all of the source's positions, and it then dropped every change while it reported progress.

**Cause.** A source wrote under a name like any other, for which `--write` was enough.

**Fix.** The name of a source in the catalog can be opened, resumed, checkpointed and dropped only with the token of that source's present run. A run now shows its token without security too. `source add` refuses a name that is in use, and `source drop --leave-slot` drops the name. Other names for sources were rejected, since a name decides its home shard and its marks.

**Cost.** A name that `--leave-slot` left behind under 0.7.0 must be dropped before the source is added again. Without security, clients of 0.7.0 are kept out only after `braid cluster upgrade`, since that release's sources look like them.

**Test.** `SourceOwnershipTest`.
