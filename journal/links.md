# Links: proving the secret, surviving reconnects, and going round a cut

Three choices in `crates/link` had a real alternative. The alternatives were reasoned about, not built.

**One key, derived from the secret.** rustls has no external pre-shared keys, so both ends derive the same
Ed25519 key and show it as a raw public key. That needs no certificates, authority or clock. It has two
costs. Anybody who can reach a port sees the public key and can test guesses offline, so a token must be
random, as the generated one is. And the `ring` provider, which builds with only a C compiler, has no
post-quantum key exchange; rustls marks it deprecated for that reason.

**A reset is checked before it is reported.** Dials that cross, and redials after a stall, both drop healthy
connections, and the other end sees that as a reset. Reporting each would make the core suspect live nodes.
So a broken connection causes one dial, and `LinkBroke` is sent if that dial is refused, reset or turned away.

**Only a failure to connect goes round.** A paused node and a cut path both stop acknowledgements. But a
paused node's kernel still completes a TCP handshake, so the two differ at the next dial. That dial waits
for a paused node, and troubles no relay. The price: a cut that falls between the TCP and TLS handshakes
takes one 5 s timeout to notice.

## A storm of dials

With 50 nodes on each of 20 machines, each reading from all the others (`fleet.py loans`), one machine's network clogged and
**had not recovered** when we stopped it, two minutes later. It had 24,000 connections being opened. Each link that could not get through tried five ways every few
seconds, which kept it clogged. Everybody else's tries ended at the head, which ran out of its 20,000 descriptors.

Now a node's redials go 32 at a time, and a relay dials at most 128 peers at once for others. First dials wait for nothing, so
that silent peers do not delay the first word to a live one. One run each:

| | Before | After |
|---|---|---|
| No fault | 50 live nodes declared dead, and none of them alive 100 s later | 50 declared dead and back; right answer |
| One machine cut off for 15 s | 162 verdicts on three other machines; unfinished 100 s later | 50 on one other; right answer 72 s later |
| The head out of descriptors | in both | not with the cut; not looked at in the other |

So the storm now ends, but it still begins. That machine made 29,000 tunnels in 50 s, which we take to be for downloads: they go
round after 0.3 s and are not bounded, though going round cannot help when the fault is at either end. That is the next thing to try. With
26 nodes a machine, on an earlier build, it did not happen. The relay's bound has no test of its own.
[dials](dials.md) has what replaced these rules.

## Measured

Two processes on loopback with no core, release build, 32 cores shared with other work (load 11 to 13).

| | |
|---|---|
| Control message there and back | p50 87 µs, p99 216 µs |
| One download of 1 KiB, and of 256 KiB | p50 237 µs, and 487 µs |
| 1 KiB downloads, 1,000 at a time | 161,000 a second |
| 200 MB into warm pages | about 2.6 GB/s over 39 runs; 3.7 at best |
| 200 MB into cold pages | 0.7 to 1.8 GB/s |

With three network namespaces and a silent `nft` cut between two of them, a control message got round
through the third in 1.3 s and a download in 2.3 s, with no error reported. After healing, the link was
back on the direct path within 5 s, and the download's connection within 10 s.

The 200 MB figure has not been profiled. Each byte is copied once more than TLS needs at each end, into and
out of a 128 KiB frame, which is the first thing to try removing.
