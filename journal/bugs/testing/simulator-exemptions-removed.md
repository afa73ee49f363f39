# Exemptions in the simulator hid bugs

**Found by** a model that reviewed the history of the fault tests.

| Exemption | Hid | Now |
|---|---|---|
| A holder with a flipped bit counted as a copy of every block | Readiness with unread corruption | Removed from both counts of copies |
| A misleading leader was restarted as honest before readiness was required | A holder that stays unready | Removed |
| The load stopped while a removal was pending | [A starved change](../load/change-starved-under-overload.md) | Removed |
| A holder that lost a block counts as a copy at a vote, briefly or under a lying leader | Receipts with under three copies | Kept. Validators cannot learn of a loss after the attestation; only the receipt waits for three present copies. |
| The private forks are sent to one holder at a time | Nothing known | Kept: the fault's own burst trips the detector of message loops. |

400 fresh seeds passed without the first three.
