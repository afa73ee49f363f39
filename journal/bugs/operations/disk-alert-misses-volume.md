# `DiskLow` missed a volume that was over 90% full

**Found by** a model tester of the operator's tools.

**How it showed.** With `blocks/` 91% full and `headers/` on a small, empty volume, the metrics showed an empty disk.

**Cause.** Only the volume with the fewest free bytes was exported.

**Fix.** Each store, including `snapshots/`, has its own series, and the rule tests each. Exporting the lowest free share instead would hide another
volume's trend. The former metrics remain for existing rules.

**Test.** `test_small_volume_does_not_hide_an_almost_full_one` and `monitoring/alerts_test.yml`.
