"""`tenure submit`, `tenure wait` and `tenure logs -f`. See docs/overnight.md.

A node starts an *agent* when it is first asked about a submission. The agents of a few nodes each have a
*supervisor* for it. One of those runs the script, and the others stand by. All that must last is kept with
the job's run, and the head has no part in it.

| Module | Runs in | Subject |
|---|---|---|
| `command` | The user's terminal | The three commands |
| `agents` | Both of these | Requests to the nodes' agents |
| `folders` | Both of these | The script's folder, and the files that the script leaves in it |
| `agent` | An agent | Its answers to those requests |
| `submission` | An agent | A submission's files: what to run, who runs it, its output and its outcome |
| `supervisor` | An agent | When to launch the script, and when the job has ended |
| `driver` | An agent | The script's process |
| `exit_note` | The script | Which runs it had, and whether its error was its own |
"""
