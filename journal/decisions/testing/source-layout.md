# Source layout and terms

## Problem

`src/` had 37 modules in one alphabetical list. Only a table in the docs told what a validator links or what a client needs.
`ingress` had three jobs in 54 files. "Lane" and "challenge" each had two meanings.

## Groups

The modules are in six groups, and each group is an include root. Putting the group into the include path would have renamed
every installed header. Separate roots also mean that a module of `light_node` cannot find a header of the ledger.

The groups are not named `validator`, `ledger` and `producer`, because modules have those names. `api` is in `state_machine`, since
both producers and clients use it; that leaves `clients` independent of `full_node`, which a test checks.

## Ingress

A cut into exactly three modules has a cycle: every part takes `ClientService::Dependencies`, and the service's implementation
owns admission and queries. The interface, sessions and quotas therefore became `sessions`, below the three, and the implementation
stayed in `ingress`. `admission` depends on `queries`, because a resubmitted transaction is answered with its stored receipt.

## Terms

| Before | After |
|---|---|
| Lane of a SIMD vector | Slot. The producer's lane kept the word, because a released header and a fault have it in their names. |
| Custody challenge | Custody check. The restart challenge kept the word, because certificates have a `challenge_root`. "Probe" and "audit" were taken. |
| Guest | Fallback subscriber |
| Attendance | Vote participation |
| Probation | Failback delay in the overlay, suspected producer in the client |

One setting, two metrics, an error code and the messages that go with them still say "challenge" for a custody check, because
they are released. The Ed25519 code keeps the signature scheme's own term for its hash scalar.
