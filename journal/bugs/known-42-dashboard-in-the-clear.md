# known-42: the dashboard's key and tasks' output crossed the network in the clear

**Found by** a reader of our own documents, which called it a limit.

**How it showed.** `tenure dashboard` printed an HTTP address on the head, with the key in it, and the manual had Prometheus send that key too.

**Cause.** The head answered plain HTTP from anywhere.

**Test.** `test_the_dashboard_does_not_cross_a_network_in_the_clear` puts the head and the user in two network namespaces. It replaces a test that wanted a refusal on the loopback, where nothing crosses a network.

**The fix.** The pages are served only to callers on the same machine. Elsewhere the command, or the process that calls `dashboard_url`, serves them itself. A Prometheus on another machine needs an upgrade step.
