# A dual-stack listener refused a local proxy

**Found by** a model tester of other ledgers' incidents. With `http_address = "[::]:PORT"`, a proxy on 127.0.0.1 got `tls_required`.

**Cause.** Such a listener sees the client as `::ffff:127.0.0.1`, which Asio does not count as loopback.

**Fix.** One function decides it for peers and for configured addresses, and unmaps the address first.

**Test.** `test_ipv6_listener_accepts_a_token_from_an_ipv4_loopback_client`.
