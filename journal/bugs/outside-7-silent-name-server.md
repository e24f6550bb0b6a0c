# outside-7: no head leads while one name server is down

**Found by** a tester of what we assume of other tools.

**How it showed.** The first of two name servers went silent. The leader stood down within 3 s, and no head led for the 30 s that were watched, though etcd was well.

**Cause**, as the tester gave it. `post` in `crates/head/src/etcd/client.rs` has etcd's name looked up for each request, which may take 500 ms in all. The C library gives the first server 5 s.

**Test.** `tests/membership/test_name_servers.py` has `test_a_head_leads_while_the_first_of_two_name_servers_is_down`.

**The fix.** A head keeps the last addresses of each name, and looks it up again in the background. Only the first transaction waits for a lookup, which goes on after that has timed out.
