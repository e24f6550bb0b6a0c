# H51: a node whose own firewall dropped its large packets could not send values

[H17](H17-only-small-packets.md) had left this case.

## How it showed

A rule on a node's output dropped packets over 1,400 bytes. Reads of the values that it made waited.

## Cause

Such a packet never leaves, so the kernel counts no retransmissions, which was all that the search for black holes looked at.

## Fix

The kernel shows it in another way: bytes wait to be sent, none are in flight, and the peer's window is open (`held_back_at` in `link/delivery.rs`).
That now counts as retransmitting for control links and for the `Hello`. An upload connection is checked once, a second after its handshake. If
it is held back and no large packet has got through, the host is marked, and gets small packets.

A first attempt sampled that state whenever bytes arrived, as H17 does, and never fired. Acknowledgements ride on the dropped packets, so nothing new arrives.

## Tests

`own_firewall` in `tests/bugs/test_links.py`: a node's result, and values of three sizes from a node and from a driver.

## Cost

One timer and one `getsockopt` for each upload connection. A firewall that starts to drop everything just after a handshake may get a host
marked by mistake, which costs only speed. It needs Linux 5.4.

## Review

A node sent values of 5 kB to 3 MB through a sound link of 10 Mbit/s with a queue of 8 kB, and one of 20 Mbit/s with a queue of 400 ms.
All arrived, and the node logged no change to small packets. Random loss was not tried, since `netem` could not be set up.
