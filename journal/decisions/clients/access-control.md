# API tokens, and fairness under a flood of polls

> Later: [Salted accounts](../ledger/rules-version-2.md#the-sibling-hash) replaced the random nonce.

## Tokens

The client interfaces served payment data to anyone. A token has to work at every producer, so that clients fail over.

| Option | Issuing | Revoking | A wrong token costs |
|---|---|---|---|
| Signed claims | Valid everywhere at once | Needs a list at every producer. A producer that loses the list accepts revoked tokens. | A signature check on the protocol thread |
| Claims with a shared MAC key | The same | The same, and every producer can create tokens | A hash |
| A random secret, and a registry of hashes (chosen) | Copy the registry | Copy the registry. A producer that loses it admits nobody. | A hash |

Only the third was built. All three need a file at each producer, and only the third fails closed. The price is that the
operator copies the file after issuing too.

Scopes are checked in `RequestGate`, which both protocols pass. A query type without a declared scope does not compile.

The first idea was to admit every loopback peer without a token. A reverse proxy makes all its clients loopback peers, so
anonymous access became a setting that only a development cluster has, and that a producer refuses on any other address.
A development cluster gets no default token either: `transfer` and `bench` would then have one share between them.

HTTPS shares the port of HTTP, told apart by the first byte, so topologies and monitoring keep their addresses.

## The flood

Eight times the peak in polls and duplicates is 75,000 a second at each of 16 producers, beside 9,400 new transfers. By
the code, three things stood in the way:

- Each duplicate took a signature check, 80 µs then, in the queue of new transfers: three cores for 37,500 a second. Now a
  direct-mapped cache of verified and final hashes answers most, and the others have a queue of their own. Skipping the
  check for every used nonce was rejected, because a forged copy would get a receipt instead of `signature_invalid`.
- Shares belonged to connections, and each HTTP request was one. Now they belong to tokens.
- HTTP sockets and parsing ran on the protocol thread. They have their own threads now, and reach it 16 requests at a time.

The old code was not measured under the flood. These are the three runs of `bench/flood_benchmark.py --repeats 1
--seconds 8`, on successive commits, on 32 cores that other jobs were saturating. Every run finalized all 75,200 new
transfers with no refusal, and passed its audit.

| Run | Load average | Flood | Sent/s | Answered/s | p99 of new transfers, ms | Signature checks |
|---|---|---|---|---|---|---|
| 1 | 36 to 38 | None | | | 275 | 75,200 |
| | | Binary | 74,938 | 74,839 | 249 | 83,260 |
| | | HTTPS | 5,411 | 5,411 | 221 | 76,582 |
| 2 | 49 to 55 | None | | | 238 | 75,200 |
| | | Binary | 74,967 | 50,089 | 250 | 83,167 |
| | | HTTPS | 2,700 | 2,700 | 264 | 75,965 |
| 3 | 67 | None | | | 260 | 75,200 |
| | | Binary | 74,924 | 36,878 | 353 | 83,193 |
| | | HTTPS | 4,145 | 4,145 | 306 | 76,350 |

About 412,000 duplicates cost 8,000 signature checks. When the two look-up threads fall behind, the flood's own requests
wait or are refused, and new transfers do not. It is open how much of the fall in answers from run 1 to run 3 is due to
the machine, and how much to changes of the look-up path between those commits.

The HTTPS flood is closed-loop, with 64 connections and one key in each request, and stayed far below 75,000 a second. At
about 15 µs of the protocol thread and 70 µs of an HTTP thread for each request in run 3, that rate needs the bulk endpoints.
Before run 3, each HTTP look-up was a batch of its own with at most two running; now up to 64 run. The HTTP handlers were
rewritten at the same time, so that change's own gain is not known.

One later run, with `--seconds 5` at a load average of 21 to 27, added the bulk endpoints with 1,000 rows in each request:

| Flood | Answered rows/s | p99 of new transfers, ms | Busiest threads, in cores |
|---|---|---|---|
| None | | 188 | Protocol 0.18 |
| Binary | 67,597 | 237 | Look-up 1.79, protocol 0.23 |
| HTTPS, one key | 10,751 | 230 | HTTP 0.81, look-up 0.78, protocol 0.48 |
| HTTPS, bulk | 74,625, all that were sent | 241 | Look-up 1.0, query 0.97, protocol 0.34 |

## A recipient's receipts

Letting a recipient look up the sender's nonces, and hiding the answers that do not concern it, would still tell used nonces
from unused ones by errors such as `pruned`. So the stream carries the receipts instead: the producer chooses the keys.

A receipt shows the sender's public key. The proof of account `id` contains the hash of account `id ^ 1`, so an employee whose
id is next to the treasury's could then search for the treasury's balance, at one hash for each guess.

| Option | Cost |
|---|---|
| No proof without a token for both accounts | Scoped tokens could neither verify a balance nor run a payout |
| A salt in the leaf's 12 spare bytes, updated by the account's transaction hashes | Protects every account. Not built: it changes the state, witnesses, snapshots, the SDK and the checker. |
| **One random used nonce** | The leaf covers the nonce ranges, so this adds 62 bits with no change of format. Only the owner can add it; `payout` does, and the SDK and `transfer` do not. |
