# Drivers that nodes cannot reach

## The problem

A driver behind NAT or a firewall joined, and small tasks ran, because a control link carries messages both ways once the
driver has dialled it. But a download is dialled by its reader. So the first task that needed a large `put` was handed back
and sent out again for ever, and nothing was printed. `tests/test_firewalls.py` shows it with network namespaces.

## The options

These were reasoned about, and only the last was built.

**Make it work.** A node would ask over the control link for the driver to dial a bulk connection in reverse. But a node
that a worker's task was sent to has no link to the driver, and an idle link is closed. It would take a standing tunnel
through the head for every such driver, which puts the head on the path of a job's data.

**Have nodes report a failed download.** The report needs a link to the driver, so it fails in the very case above. And
`init` would still succeed.

**Have the driver ask to be called back.** Relays already exist, and every node reaches the head. So if the head, or a node on
another machine, can connect to the driver, everybody can. One question therefore covers the whole cluster, and asking it again
every 10 s covers a firewall that is raised later. The first runs while the head admits the driver, so `init` waits for
the slower of the two and not for their sum. A local cluster skips it.

We first meant to open a tunnel to the driver itself, which needs no new message. But a head refuses a tunnel when its
budget is spent, and to a caller that it has yet to admit. The first would fail a healthy `init` when 300 drivers start at once.
A call-back that cannot be made gets no answer, and no answer is no failure.

## Two gaps in "everybody can relay"

- **A firewall that rejects.** A refusal was taken for a dead process, and never sent a dial round. Now a refused *retry* does.
  The first refusal is reported as quickly as before, and a dead node has usually had its verdict before the second.
- **A loopback address.** A driver on the head's machine that is given `127.0.0.1:7411` advertises loopback. The head can call it,
  but rightly relays to it for no other machine. So such a driver also looks for a node whose address is not its machine's.

## Large packets

A handshake fits in small packets. So with every packet over 1,400 bytes dropped, as on a VPN with a wrong MTU, `init` succeeded and
the job hung in silence. Each end of the call-back now sends the other 12 KiB. A timeout alone would blame the network for a busy
machine, so the sender asks its kernel, and only repeated retransmissions count.
