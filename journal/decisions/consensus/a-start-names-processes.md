# A generation's start names the holders' processes

## Problem

Holders compared a start with their headers. That cannot tell a rehearsal from a chain with the same blocks, and a lagging holder has no headers to compare. One such holder became pending, and passed the start on.

## Rule

1. The start lists the process id of each surveyed holder. A holder adopts it from a client or from one peer only if it is named and the start fits its chain, and otherwise from f + 1 peers.
2. `apply` first sends the start without signatures. It fails with `recovery_outdated` if a holder refuses it, or if at most f are still named. That needs no second survey, and so no key.
   The first version required a named release quorum, which voided a draft after the restart of two of five holders; f + 1 suffice, because the others take the start from them.
3. Execution retires no account below the block's `certified_account_count`. Only those can have been paid, so a start that wins a race against the resumed chain retires no wallet that a payer relies on.

## What was kept

The comparison with the headers stays. A survey can reach a holder with a copy's disk, so a start can name live processes and keep a foreign block, as in `NoHolderAdoptsAStartThatKeepsABlockOfTheCopy`.

The design applied no height test to a peer's start, because holders at different heights disagree. Without it, one lagging holder that is named would give a late start to all, which now also suspends payments.
With it, at most f such holders stay pending until the next draft. Every start that validators require has a release quorum, and so f + 1 senders.

## The previous release

The packages install one command, weeks before an activation, so it must recover holders of release 0.3. Their reports keep their encoding, and a flag marks those of 0.4. The draft has the earlier format unless most reports have that flag.
Holders of 0.4 take a start of that format only from their own disk or from f + 1 peers, and the command of 0.3.0 cannot read their reports.

## Cost

32 bytes for each holder, once. A draft is void if too many holders restart before it is applied. A lying leader could still order a rehearsal's signed start, until [holders refused to attest it](../../bugs/consensus/leader-ordered-a-rehearsals-start.md).
