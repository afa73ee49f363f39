# Packaging

## Problem

The programs ran only from a build tree, through `cluster up`, with every key in one directory and under one user. Safety
assumes that a producer cannot read a proving key, and that layout could not provide it. A C++ client had to build inside
this repository, with its warning flags and all of its dependencies, RocksDB included.

## CPack or debhelper

Only CPack was built. It packages the existing release build, so the tested programs are the shipped ones and nothing is
compiled again, and it runs `dpkg-shlibdeps`, as debhelper would. debhelper configures a second tree with Debian's flags: about
380 build steps that miss ccache. What CPack leaves to us is three maintainer scripts of under ten lines.

| Package | File | Installed |
|---|---|---|
| `proofledger-validator` | 1.3 MB | 3.1 MB |
| `proofledger-prover` | 1.1 MB | 2.6 MB |
| `proofledger-producer` | 2.4 MB | 5.3 MB |
| `proofledger` | 2.1 MB | 4.8 MB |
| `libproofledger-dev` | 12 MB | 62 MB; the archive keeps its line tables |

On a minimal Debian 12, the validator brings 18 other packages and 31 MB in all, systemd among them, and no RocksDB.

The first packages used zstd. `dpkg` installed them, but lintian reports that as an error; gzip costs 2% to 10% more bytes.
lintian now reports no error, and two warnings that stay: no manual pages, and a changelog in Markdown. The programs are
linked with full RELRO. `_FORTIFY_SOURCE` and the stack protector are not enabled: they change the hot paths, and their cost
has not been measured.

## Getting a node's files to its unit

| Option | Verdict |
|---|---|
| A list of `cp`, `chown` and `chmod` commands in the manual | A producer has six input files with three kinds of access. One mistake exposes a key. |
| A subcommand of `proofledger` | That program needs RocksDB, which a home validator should not have to install |
| `DynamicUser=` and `LoadCredential=` | Not tried. `--initialize`, `backup` and `restore` run outside the unit and need a fixed owner. |
| **`--install` in each daemon** | It reuses the daemon's parser and checks, and takes a configuration from any source |

The unit's instance was first the node's index. That failed once nodes found their index from their key: a validator that waits
for admission has none. The operator now names the instance. That made it possible to install one key under two names, with two
voting records, so `--install` compares the key with those already installed. For the same reason it refuses a node whose old
data directory is not empty, and never creates a voting record.

The genesis accounts are too large for `/etc`. They are beside the data directory, not in it: `restore` needs that directory
empty, and root must not write where the node's user could have put a symbolic link.

## Upgrades restart nothing

Debian packages usually restart their service. Unattended upgrades would then restart validators at times that nobody chose,
and a restart of a third of the stake stops finality. The operator restarts them in turn.

## The client library

Exporting the twelve module libraries would have exported their names, their order and `-Werror`. `proofledger::client` is one
archive made of their existing objects, plus blst and BLAKE3, which Debian does not provide in a usable form. The same target
serves `find_package` and `FetchContent`. Headers keep their paths, such as `client/client.hpp`, so a user's own `base/` or
`net/` directory can collide with them; a prefix would change every include line of the project.

## Tests

A real `FetchContent` build misses ccache, because its paths differ: 372 s of CPU time without optimization. The test therefore
clones the git URL itself, and points `FetchContent` at that clone with the release preset's flags and relative paths. With
the release build present, the whole stage took 48 s and 59 s of CPU time on a loaded 32-core machine.

These were checked once, in a `debootstrap --variant=minbase` root that `systemd-nspawn` booted with only a loopback network:

- The declared dependencies suffice for the programs, for the example, and for compiling every installed header.
- Eight nodes under the real units finalize a transfer and a benchmark, and pass the audit. `systemd-analyze security` gives an
  exposure of 1.4.
- The producer's user cannot read the prover's key. A killed producer restarts. A stopped leader hands over and exits with 0.
- A replaced token registry takes effect without a restart. `StateDirectory=` takes over a data directory that root owns.
- Reinstalling a package leaves its node running. A purge stops and disables the nodes, and keeps every key and data file.
- The example, built with a real `FetchContent` download, pays. With position-independent code it also links as a shared library.
