# The simulator's checker could not read the blocks of detached disks

**Found by** a run of fresh simulator seeds at `bd38c9e0`: `--keys --replicas --seeds 931152` failed with "no disk has the final block at height 165".

**Cause.** The phase `roll_back_majority` swaps every holder's disk for an old image, and puts the newest ones back seconds later. A certificate that was in flight
made one more block final during the swap. The check of three copies passed, because the holders had synced that block. The checker then had no disk from which to replay it.

**Fix.** The phase gives the checker the blocks of the detached disks until they return. Every other phase still fails if no disk has a final block, and the count of copies is unchanged.

**Test.** That seed fails at `bd38c9e0`, and passes there with only this change. It has no directed test.

I first suspected the `BlockWriter`, which had just begun to skip dropped forks.
