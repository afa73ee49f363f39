# A grand total passed if its id had a digit or its recipient was an address

**Found by** a model tester of the [checks of payout files](../../reviews/payout-file-checks.md).

**How it showed.** With control values from the file, dry runs accepted the sum of 30 rows under the id `Q1-Total`, under `refund-31`, and with an address of its own.

**Cause.** Only a row with a label was compared with sums. The [argument for that](misread-under-own-control-values.md) used files of three rows, where such a sum is an ordinary coincidence. Among many rows it is not.

**Fix.** The first or last row is refused if it has the sum of the others and they are eight or more, whatever its id and recipient.

**Test.** `FirstOrLastRowWithTheSumOfEightOthersIsRefusedWhateverItsId` fails without the fix.

**Cost.** A real payment of exactly half the total must be moved between two other rows, which changes no id.
