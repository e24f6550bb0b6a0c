# leads-2: a short pause makes a task succeed with half a file

**Found by** a tester of known bugs and leads.

**How it showed.** A confined attempt found the first attempt's file, skipped it and won. The first was then killed.

**Cause.** An ordinary attempt was given up if the winner seemed to have children that waited for it, as any with very many finished children does. It was also given up for a rebuild.

**Fix.** It is never given up for either. The winner's children and a rebuild stay confined until it has ended, or its lease has. So those that write wait for as long as it runs.

**Test.** `test_a_paused_attempt_finishes_its_file_though_the_winner_had_many_children`.
