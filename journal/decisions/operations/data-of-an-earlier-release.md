# A program runs the epoch of an earlier release that is missing

## Problem

0.4.0 is the first release after the switch of releases was built. Every chain and backup so far names release 0.3, and a program ran an epoch only if that was its own release.
So 0.4.0 alone would have opened no stored data: each node would have waited with `release_missing`. That includes every cluster of 0.2 or earlier, which never had the programs of 0.3.

## Options

| Option | Verdict |
|---|---|
| Keep the programs of every release for as long as a backup names it | A backup then depends on programs that nobody may have. Rejected. |
| Always run an earlier release's epoch | A node that restarts between the installation and the activation would lose its links. Rejected. |
| **Pass the node on if the earlier program is installed, and otherwise run the epoch** | Chosen. Packages keep each release, so their nodes behave as before. |

Members of different releases refuse each other's links, so a mixed cluster is a partition: it may halt, and stays safe. Once the later programs have ordered a block, the earlier ones cannot follow.
Such a node therefore logs a warning, and reports its own release as ready, so that governance can activate it. That activation needs no standby, and pauses the chain like a restart of all nodes.

## Tests

`test_previous_release.py` builds the real programs of 0.3.0 from git history, which took 11 s with a warm ccache. It covers the switch under load with every role, a stopped cluster with and without the earlier programs, and a backup.
The stored clusters of `test_stored_format.py` take the new path too.
