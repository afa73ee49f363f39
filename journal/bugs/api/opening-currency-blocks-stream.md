# One opening with a currency that is not ASCII stopped the outcome stream

**Found by.** A model tester of the clients, on version 0.2.0.

**Symptom.** Any wallet could send `open_account` with the currency `€`, which is final as `not_registrar`. The SDK's unfiltered
stream and that wallet's statement then timed out on its page. With the bytes `ff fe fd`, `/v1/outcomes` was not UTF-8.

**Cause.** The ledger accepts any 3 bytes there. Producers copied them into JSON, and the SDK required ASCII.

**Fix.** JSON has such a currency as 6 hexadecimal digits. C++ and the SDK read that form, and the one in older receipts. A refusal at
admission would not suffice, since old blocks and a faulty producer's can have these bytes.

**Test.** `JsonTest.OpeningCurrencyThatIsNotAsciiIsHexadecimal`, and "streams and statements pass failed openings" in
`sdk/test/cluster/streams.test.ts`.

**Cost.** A second JSON form of one field, only in failed openings.
