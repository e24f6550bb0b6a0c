"""`tenure submit`, `tenure wait` and `tenure logs -f`. See docs/overnight.md.

A node starts an *agent* when it is first asked about a submission. The agents of a few nodes each have a
*supervisor* for it. One of those runs the script, and the others stand by. All that must last is kept with
the job's run, and the head has no part in it.

| Module | Runs in | Subject |
|---|---|---|
| `command` | The user's terminal | The three commands |
| `agents` | Both of these | Requests to the nodes' agents |
| `folders` | Both of these | The script's folder |
| `agent` | An agent | Its answers to those requests |
| `callers` | An agent | Who may make each request |
| `to_node` | An agent | The lines that it writes to its node |
| `submission` | An agent | A submission's files: what to run, who runs it, its output and its outcome |
| `supervisor` | An agent | When to launch the script, and when the job has ended |
| `launch` | An agent | One launch: its lease, its script and its outcome |
| `written_files` | An agent | The files that the script writes in its folder |
| `outages` | An agent | Trying again while the storage fails |
| `driver` | An agent | The script's process |
| `unfinished_commands` | An agent | The commands that the script has left at work |
| `exit_note` | The script | Whether it was killed, and whether its error was its own |
"""
