# One verified stream for Python and webhooks

## Problem

The integration engineer works in Python, and their systems expect events by HTTP. Only the TypeScript SDK had a verified stream; the C++ client returned one producer's pages.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Python | pybind11 over the C++ client, with a thin typed layer | A third implementation of receipts and attempts |
| Position-independent code | The client modules are compiled once, with `-fPIC`, at 0.1% more instructions. The package adds one source of 23 s. | A second build of about 220 objects |
| Where webhooks run | A client command | In the producers: each would hold customers' secrets and call their URLs, and one would have to be trusted not to omit |
| A wallet's completeness | The statement that two producers confirm, matched with receipts and proven balances | Receipts alone, which cannot show an omission |
| A lost block | The command stops | Going back to `--from-height` with a warning, which was written first: a supervisor's restart would have hidden that delivered events are void |

## Cost

One run each, on a machine with a load average of 45 to 85, so only CPU time and memory are compared.

| Operation | Small | 1 million | After the change below |
|---|---|---|---|
| Webhook, batches of 100 | 77 events: 0.2 s | 26 s, 10 of them in the kernel; 36 MiB | 20 s, 4.5 in the kernel |
| Webhook of the whole ledger, batches of 1,000 | | 12 s | |
| Python, `send_payments` | One payment: 0.01 s | 39 s, 2,286 MiB | 21 s, 852 MiB |
| Python, `stream_outcomes` | | 24 s, 34 MiB | |

- The webhook synced its cursor after every request. Within a page it now does so at most every 100 ms, and before any retry. A kill repeats at most those requests.
- Each Python result held its outcome three times: as a receipt, as JSON and as objects. The last two are now built on access.
- pybind11's guard for the interpreter's lock aborted 10 of 10 programs that exited while a daemon thread was in a call. The module has its own, which blocks such a thread.
- **Wrong guess:** that the acknowledged cursor suffices to detect a restore. An independent test lost a response and then its block, and the receiver got the repeated payment under a second id. The last event of each page is now stored before it is sent.
- **Wrong guess:** that a client must store the cursor only with an event. A quiet wallet's cursor would then fall behind the producers' retention.
