# A history's id is drawn, and its folders are known

## The problem

[Names](named-histories.md) left four ways between histories. Independent tests showed each on real nodes.

- `recover --restored` let every node that holds a replica take the new name, also a silent one. Its newer folder joined, and 66 of 769 acknowledged writes vanished.
- Two restores of one backup under one name were one history to the nodes.
- A folder could acknowledge writes before its copy of the catalog had the restore, and so pass for a backup.
- A rehearsed restore gave clients the live cluster's addresses, and they wrote there.

## Nodes

| Option | Outcome |
| --- | --- |
| `node restore` draws the id | It runs on each folder alone, so the operator would carry the id from one to the next, and could reuse it as a name. |
| The first leader draws it, and greetings spread it | If it dies first, the next draws another, and one restore splits. |
| Terms jump at random after a restore | Logs would no longer match, but a foreign log with the higher term would win an election. An era also has only 2^28 terms. |
| **The catalog draws it with the record, and lists the folders that ran** | Chosen. |

Before the record, each running node saves its process's random number as its folder's **mark**. No older or newer folder has that number.
A folder with the name from before an announcement joins only with a listed mark. A named backup that starts late joins unless its node is listed with another mark.

The id must be on a disk before any entry of its history. Closing links until then would fail every call under way, so a node drops the log's messages from a peer whose id it has not saved, which Raft
treats as loss. Its restored shards stay held for that time. That save skips the file's usual pause.

One guess was wrong. Nodes first greeted again after saving their mark, but a greeting can be slower than the record, and a random run refused a sound node. A greeting always has the process's number, so that counts as its mark.

## Clients

A client must outlive a real restore, so it cannot hold on to one history. The servers that the user named may be of any. At an address that it was given, it asks for the history of the
named server that it heard last. The Kafka frontend needs nothing: it lists only nodes that have answered in person.

## Cost

A node that misses an announcement by more than 5 s needs an empty folder, even if its own was sound. An announcement needs most of each shard's nodes, with room on their disks. After a restore a client must reach one of the servers that it was given.

## What is left

| Limit | Why |
| --- | --- |
| A newer folder that is given the restore's name, or that runs before the announcement, joins. | Nothing on a link tells it from a backup. Raft could compare the terms' random ids when it matches logs. That was not tried. |
| With a reused name, backups of nodes that did not run at the first record are taken for its latecomers. | They are the same bytes. |
| A greeting lists ended histories by name. | A reused name can so stop the wrong side. Both keep their data. |
