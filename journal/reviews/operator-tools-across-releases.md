# The operator's tools across the switch of releases

By a model tester of the operator's tools, who wrote none of them. Real processes of 0.3.0 and of this version, MinIO and small `tmpfs` volumes, on three shared cores.

Four wallets paid random keys throughout. After each fault, a checker repeated every key, required the original height for each confirmed payment that the restored data covers, and compared the proven
balances with a model. It passed over 120 times, mostly after a recovery, and found no lost or repeated payment.

## What held

| Scenario | Runs |
|---|---|
| The switch from 0.3.0 with pruning, sharding, offloading, and pruning beside offloading archives, followed by erased holders or a restore | 1 each. The offloading run was stopped after its restore, for lack of CPU time. |
| The switch while nodes are killed, paused, stopped or erased; with full disks, after two restores by 0.3.0; with standbys whose page files were deleted | 12; 1; 2 |
| Backups and stores of 0.3.0, restored with and without its programs; a damaged `handovers` in each role after the switch | 6; 1 |
| `download --height` around an activation, a hand-over and a generation's start, each restored | 9 heights |
| Incremental backups at 2,000 random keys a second, restored on one holder and on all | 24 backups |
| Governance rotations with killed nodes, mixed with restores from backups and stores | 41 rotations, 24 restores |
| Full volumes and exhausted inodes of holders and validators; `backup`, `restore`, `download` and `audit` into a full volume | 39 rounds; 7 sizes |
| Two lost sites, rebuilt at other addresses from a backup of 0.3.0; a sealed token registry across the switch and four restores | 1; 1 |

## Found and fixed

[Restored holders did not import a replica's blocks if the validators had survived](../bugs/consensus/surviving-validators-prevented-replica-import.md). With the final fix, 15 restores of a
chain without provers, each with a random mix of surviving validators, replica, holder and stores, lost nothing. Of 5 under load, 3 first needed the validators erased, because those had a block that no disk had,
and 2 of those also another restore of the holders. None lost a confirmed payment.

## Not followed up

- Validators of 0.3.0 that have missed the activation, but reach each other, wait 15 s before they ask for hand-overs. After a restore, that takes most of a draft's 20 s.
- With a snapshot after every block, a standby can fail because its snapshot is deleted before it opens it. `submit` reports that.
- From reading: `backup` truncates unawaited blocks in its copy. If that is a hard link to a backup that 0.3.0 took of the same crashed and still stopped node, it would damage that backup.
- The packages were only read, because systemd does not run on this machine.
