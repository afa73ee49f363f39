# The default cluster has two copies if one holder lies

**Found by** a model reviewer who compared the documents with each other.

**How it shows.** `cluster up` starts four holders, of which three sign custody. If one of those lies, two have the block.
`assemble-genesis` refuses that policy, so only development clusters have it.

**Open.** No fix was tried. Four signers would stop the default cluster at any failure, so it needs a fifth holder.
`test_default_cluster_keeps_three_copies_with_one_liar` is an expected failure.

**Failure domains.** The manual said that with four domains, one can fail. Five holders in four domains put two in one, and three copies with
one liar need four signers. No protocol can then lose that domain, so the manual now asks for five domains with five holders.
