# Rights that must end when the catalog cannot say so

## A forced recovery

The operator and a revoked admin send the same request to the same cut-off node. Only something beside the token can tell them apart.

| Option | Verdict |
| --- | --- |
| Ask for the lease | Not built. A true recovery comes when there is none. |
| Ask for the first token, or a signature of the authority | Not built. The first token may be the revoked one, and the authority's key should be offline. |
| A file that names the token | Not built. Left lying, it would allow a recovery after a later revocation. |
| A file named by a hash of the token and the plan | Taken. It needs no clock and no deletion, and a retry works. Whoever can write it could destroy the data anyway. |

## A removed node's certificate

| Option | Verdict |
| --- | --- |
| Refuse the removed id | Not built. The holder picks its id. |
| Put ids into certificates | Not built. Every cluster would need new ones. |
| Accept only members' certificates | Not built. A new node is no member, and would need an operator's step. |
| Record each node's, and end them with the node | Taken. It needs no step but `node remove`. |

## A rollback that nobody names revives tokens: no fix exists

This argument has not been checked by anyone else.

Take two runs that are equal up to a moment T, at which token X is valid and all disks hold D.

- In A, the power fails at T. The nodes start from D at a later time U. The holder of X asks to read.
- In B, the disks are copied at T, and X is revoked. The disks are rolled back to D, below the file system, and the nodes start at U. The holder of X asks to read, before anyone who knows of the revocation has connected.

A node's answer depends only on its disk, its settings, its clock, its random numbers and its messages. All are equal in both runs, so the answers are.
In A, Braid promises to serve X without an operator. So it serves X in B.

Each way out gives up an assumption:

| Way | In Braid |
| --- | --- |
| An operator vouches after every full stop | `data.snapshots = true` |
| Somebody says that it was a rollback | `node restore`, or `cluster recover --restored`, which suspend all tokens |
| The files differ from D | A copy of files is noticed by their identity |
| A witness that is not rolled back | A node that kept its disk. A client that saw more may come after X. |
| Tokens that expire | None. It would bound the time, and stop clients after a long outage. |
