# known-47: a node answers nobody during one long step (open)

Found by the developer of [the bounded steps](../bounded-steps.md), and by a reviewer of the mend for known-2.

**How it showed.** A node returned while another was still carrying out its verdict. Each peer that announced the return then had all its messages wait, so the two could come to suspect each other.

**Fix.** Pings and pongs of such a peer now go ahead. A request for a lease cannot, since its answer shows the runner that all its earlier messages have been read. A lease lasts 25 s, and suspicion begins after 1.2 s.

**Test.** The simulator's `announces_a_return`, which failed without it.

**What is left.** The handles inside one value are still held and released in one step. Nothing was built for that. `a_driver_puts_a_list_of_them_all` is expected to panic. The returning node's own messages all still wait.
