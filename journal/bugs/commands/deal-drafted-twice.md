# A deal that was drafted again executed twice

A model tester of the known issues had a cosigner sign a second draft of an executed deal, without a warning.

**Cause.** Each draft had a random nonce.

**Fix.** The rows and reference of a cosigned operation determine its nonce. Drafting an applied deal fails, and `sign` refuses
any other sender or nonce without the signer's `--nonce`, offline too. A deal without a reference has no identity: its second
draft is the same command as a further deal. The original script required the second draft to be written, so its copy was changed
to accept the refusal.

**Test.** `test_deal_executes_once_however_often_it_is_drafted`, which fails on 0.2.0.

**Cost.** Equal deals need different references. Signers confirm an explicit nonce, and that of a draft of 0.2.0.
