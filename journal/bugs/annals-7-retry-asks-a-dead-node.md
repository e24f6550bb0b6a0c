# annals-7: Retry asks a dead node

A tester of the core under faults found it. Its kind is "hang" (model-labelled).

**How it showed.** A try raises with a call unfinished, and its node later dies while there is no head. The next attempt's calls to that actor wait until a head is back.

**The cause, from reading.** `ask_if_due` in `owner/actors/earlier_tries.rs` asks by way of the earlier caller's node, and stops only at its verdict. The task keeps those calls for all its later attempts, though they have long finished. 0.2.0 finishes.

**A proposed fix.** Ask the actor's node directly once the earlier caller has been silent for a lease.

**The test.** `pytest --runxfail -m "" tests -k though_an_earlier_trys_node_is_dead`.
