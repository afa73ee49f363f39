# A sharding cluster that was restored with `--skip-old-blocks` served no old receipt

**Found by** a model tester of restores.

**Cause.** A sharding holder reads old blocks from its peers. They claimed their offloaded blocks, but `RemoteReadServer` read only the disk.

**Fix.** It fetches an offloaded block from the stores, as `BlockServer` does. That also covers sharding producers whose only sources are offloading archives.

**Test.** `ObjectCopyTest`.

**Cost.** Such a read fetches the whole block, on one of the two threads that serve parts.
