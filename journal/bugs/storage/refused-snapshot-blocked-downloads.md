# A store that refused its snapshots was `healthy`, and no `download` worked

**Found by** a model tester of the fixes to object stores. The [fix of the timeouts](object-request-timeouts.md) caused the failed download; no release has that.

**Symptom.** A store answered reads of `snapshots/` with 403 `InvalidObjectState`, as S3 does for archived objects. `diagnose` had no finding. Each `download` failed with
`object_store_failed`, although the store had every block. 0.3.0 skipped the snapshot.

**Cause.** A failed check of the snapshot was only logged, and the next check went on to other parts. `download` took every failure for one that a repetition can overcome.

**Fix.** A read with status 403 fails with `object_refused`, and `download` skips such a snapshot with a warning. A store is not current while it does not deliver the checked part, which the
holder requests until it does. The checks also run between the uploads of later snapshots.

**Test.** `ObjectTransferTest.test_refused_snapshot_is_reported_and_does_not_prevent_a_download`.

**Cost.** A refused read of another object ends `download` with `object_refused` instead of `object_store_failed`. The checks share a thread with the upload of snapshots.
A snapshot that fails with a server error still ends every `download`, but now raises `shipping_behind`.
