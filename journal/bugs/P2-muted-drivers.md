# P2: a driver that was muted, or cut off briefly, repeated finished work

## How it showed

A driver that could hear but not send rebuilt the results that it was reading. So did one that was cut off for 2 s while any other node was silent.
Most repeats in the audit's seeds 8846125 and 8846130 were of the first kind.

## Cause

A driver suspects nobody while it may be the one that is cut off. But any message counted as contact, and a muted driver still hears of the tasks that end.

After a short cut, TCP's back-off keeps some links silent for as long again. The driver allowed for that only if no peer at all had fallen silent before the cut.

## Fix

Only an answer counts as contact: a pong, or the head's answer to a heartbeat. Any message still does while the driver is behind with its messages. With no head, the
driver pings the member that it heard last, once it has waited for 0.3 s with no answer.

A short cut excuses each peer whose silence began with it, whatever has become of the others.

## Tests

`hear_but_not_send` and `cut_of_two_seconds` in `tests/bugs`. In the simulator's `cases/silences.rs`, each with a head and with none: three lengths of mute,
and a short cut beside a node that is suspected or about to be.

## Cost

Reasoned. A driver with no head sends about three pings a second while some peer is silent. If the head's answer is over 0.1 s late just as a node dies, the driver suspects
that node up to about a second later.

## Review

`check.py --theme absences --seed 27013` repeated 29 tasks before this fix and T14, and two after. [Those two](../leads-silence.md) had not finished.
