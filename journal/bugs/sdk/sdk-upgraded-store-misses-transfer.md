# An upgraded store paid again what `transfer` had paid

**Found by.** A model tester of the fixes to `payout` and the SDK. Version 0.2.0 has the bug too.

**Symptom.** An invoice was paid with `transfer` before the last payment of a 0.1.0 store. After the upgrade, an equal request was
applied.

**Cause.** Every transaction below the old store's next nonce counted as its own, because a store could not be searched by nonce.

**Fix.** The upgrade lists the old reservations once and records them by nonce. Only a transaction that equals its reservation is
the store's own.

**Test.** `old-stores.test.ts`: "another program's transfer below the store's next nonce".

**Cost.** One record for each old key. A custom store needs the new method `listReservations`; without it, a new key with the
fields of an old payment gets `possible_duplicate`.
