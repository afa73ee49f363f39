# The first `transfer --nonce` said that it had no effect

- **Found by:** a model tester.
- **How it showed:** The command paid, and printed "this is a repeat and had no effect". `send_payment` set `is_repeat` likewise.
- **Cause:** `send_operation_once` compared the receipt with its unsigned copy of the transaction, which never matches.
- **Fix:** It keeps the verdict of `sign_and_submit`, which has the signed one.
- **Test:** `PaymentTest.OnlyTheSecondPaymentWithAGivenNonceIsARepeat`; `test_only_the_second_command_with_a_nonce_is_called_a_repeat`.
- **Cost:** None.
