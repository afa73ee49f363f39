# The default cluster had two copies if one holder lies

**Found by** a model reviewer who compared the documents with each other.

**How it showed.** `cluster up` started four holders, of which three signed custody. If one of those lied, two had the block.
`assemble-genesis` refuses that policy, so only development clusters have it.

**Fix.** The default is five holders, of which four sign. Four signers of four would stop at any failure.

**Failure domains.** Five holders in four domains put two in one, and no protocol can then lose that domain with four signers. So five holders
get five domains, in `cluster up` and `cluster add`, and the manual asks for five.

**Tests.** `test_default_policy.py`: the signer count, and a payment without each failure domain in turn.

**Cost.** One more process and copy of the data. `--producers 4` and existing clusters keep three signers.
